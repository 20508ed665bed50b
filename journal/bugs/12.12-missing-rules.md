# 12.12: no rule of the audit said that a move drops nothing

**Found by** a model reading the audit's checker.

**How it showed.** By reading. There was none for a stop's count either, nor for lost forwards, call keys, logs, files or restores.

**Cause.** Its rule for lost one-way messages passed over every saved object, and every object whose tenant may move. It also judged nothing in an audit that was cut short. Its load had no call keys, logs, files or restores.

**Fix.**

| Promise | Load | Tests that plant a violation |
|---|---|---|
| A move or a hand-back drops nothing. | The full audit moves tenants for 25 s before its storm, in which some fault nearly always excuses a loss. | `a_move_drops_none`, `a_hand_back_drops_none` |
| A stop counts what it drops. | Short-lived hosts stop under a stream of sends. Every third has more to do than its grace allows. | `a_stop_counts_what_it_drops` |
| Call keys, logs and files | Each process uses two saved objects for its whole life, one of which moves. | `check::tests::archives` |
| A restored node loses and revives nothing. | The full audit restores one from a backup that is older than its storm. | Those of the rules for tickets and saves |

The rule for a stop asks only that its count is not zero, since a sender that has not answered counts as one.
Lost forwards have a rule in the simulator, which CI runs, so the audit has none. A restore with no keepers, and one tenant's, are left to the ordinary tests.

A message that only passes a moving tenant's gate is not owed, which is [too lenient](12.11-wide-excuses.md).

**What it found.** In its first full run, a hand-back lost a one-way message. Its sender had been shut, and accepted one more 4 ms before her reference broke. That was 4.76.
