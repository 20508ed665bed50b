# 12.11: the audit's excuses were wider than the manual

**Found by** a model reading the audit's checker.

**How it showed.** By reading. It excused refusals while anybody moved, late posts while any process was paused, and every break after any try at a move.

**Cause.** None of the three asked whether that event could have had this effect.

**Fix.**

| Excuse | Now | Test |
|---|---|---|
| A post after its revocation | Only its own process's pause, for the tray's first letter, within a second of waking. Each tray records where its method ran. | `a_pause_excuses_only_its_own_processes_first_letter_as_it_wakes` |
| A break behind a tenant's gate | Only a move that succeeded, has an unknown outcome, or met a fault of either ledger. | `a_move_that_gives_up_explains_no_break_and_only_the_refusal_of_a_one_way_message` |
| A refusal in a try that gave up | Only of a one-way message behind that tenant's gate, until a lease after the try. | The same |

**It is still open.** [The audit's page](../../crates/grano-audit/README.md) lists the excuses that remain. Another model compared them with the manual, and found five that are wider. The first step has none of them.

- Any fault excuses its nodes' breaks for 25 s, however short it was, and so does one keeper's.
- A reference may fail, or lose a message in a move, if it has yet to work.
- Holders who can move are not judged.
- A stop that has counted anything may have lost any number.
- The move of another tenant's gate excuses a lost message, wherever its holder and its host are.

Its expected failure is `grano-known-issues/scripts/audit_excuses_short_outage.py`, which shows the first.
