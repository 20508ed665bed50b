# 1.32 Two clean stops beside a dead keeper need a force

**Found by** a model testing the operator's tools.

**How it showed.** With one keeper dead, the home was restarted with SIGTERM, and again before it was ready. It then waited for the dead keeper, and `/readyz` said that the other one served.

**Cause.** The first start uses up the farewell that lets one keeper vouch for the home, by asking for it. A member that stopped while it was starting or behind left no new one.

**Fix.** A run that a farewell has vouched for has forgotten nothing, so it leaves its own even while it is behind. A stop during a start waits for that answer, and then leaves word with the member that gave it.
It makes no call of its own to ask, since a copy made for a drill must not call the real keepers. A start that nobody vouched for still leaves nothing.

**Cost.** A stop during a start that gets no answer takes 0.5 s. If the question and the new farewell together take longer, the next start needs both others.

**Tests.** In `grano-ledger/src/sim/outages.rs`: `beside_a_dead_keeper_a_member_comes_back_however_early_it_is_stopped_again` and `…_from_a_stop_while_it_was_behind`.
`a_stop_during_a_start_does_not_vouch_for_an_old_disk` guards the other side.
