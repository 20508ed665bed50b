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
| A break or a loss after a pause or a cut | Only if it, and the outages within 4 s of it, add up to over 4 s. A stop or a move that gives up is still excused by any fault. | `an_outage_of_up_to_four_seconds_excuses_no_break`, `nor_does_it_excuse_a_loss`, `outages_that_come_close_together_add_up` |
| A break after a keeper's fault | Only if that keeper served the ledger, or another member had a fault too. | `one_keepers_fault_ends_no_grants_gate_unless_it_serves` |
| A failure of a reference that has yet to work | Only after some node's fault, a move or a hand-back, or a failure of the reference that it came from. The manual lets any node's fault break it. | `a_reference_that_has_yet_to_work_breaks_only_after_some_node_s_fault` |

Outages add up whichever nodes they strike. A held gate depends on a link between its maker and its host, so counting each node's by itself would call 6 s of silence on that link brief.

**It is still open.** [The audit's page](../../crates/grano-audit/README.md) lists the excuses that remain. Another model compared them with the manual, and these are wider. The first step has none of them.

- A reference may lose a message in a move if it has yet to work. It may also fail then, while any tenant or ledger changes places.
- Holders who can move are not judged.
- A stop that has counted anything may have lost any number.
- The move of another tenant's gate excuses a lost message, wherever its holder and its host are.
- A one-way message may be refused whenever a keeper serves its ledger, since no try at a hand-back is recorded.

Its expected failure is `grano-known-issues/scripts/audit_excuses_movable_holder.py`, which shows the second. To end the others, the record must name each holder's tenant and each try at a hand-back.

**The narrower excuses found nothing new** in four records of each short audit, judged both ways, or in a storm of 60 s on six nodes (seed 5, with kills, pauses and mutes). All were short of cores.
Nor did the excuse for new references, in one run of each short audit, which were short of cores too. The full audit has not been run with it.
