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

Another model then compared the rest with the manual, and found five more. Since then the manual has come to allow a lost message wherever its sender's count has it.

| Excuse | Now | Test |
|---|---|---|
| Holders and hosts that can move were not judged | The record names each one's tenant and ledger. It is excused only if that tenant was moved or removed, or its keeper's term can have ended. | `a_holder_who_can_move_is_excused_a_break_only_if_she_has`, `and_so_a_loss` |
| A new reference could fail while any tenant or ledger changed places | Only one on its own way | `a_strangers_move_breaks_no_new_reference` |
| A refusal whenever a keeper served | A node logs each try at a hand-over, and only those count. | `a_keeper_refuses_a_one_way_message_only_in_a_try_at_handing_back` |
| The move of any other tenant's gate excused a loss | Not that of a grant, for which a move waits | `nor_does_the_move_of_a_tenant_whose_grant_it_passes` |
| A stop that counted anything, or a move beside a new reference, excused any loss | The manual allows both, since a silent sender counts as one. But each holder records the count that came with her break, and it must include all that never came. | `no_fault_excuses_a_loss_that_its_sender_was_not_told_of` |
| A saved object's reference could break at any time in the storm, which that list had missed | Once it has worked, only if its ledger's term or its tenant's stay can have ended | `a_saved_objects_reference_breaks_only_after_a_fault_too` |

The first run with these found [4.601](4.601-guarded-count-is-short.md), and nothing else (seed 55001). After that fix seeds 55002 to 55005 were clean, and so were two short audits.
The seeded runs had four nodes on four busy cores, storms of 25 to 50 s, and 8 to 12 new references a second. Seed 55002 and the short audits came before the last row. The full audit has not been run with them.

The expected failure planted a break of an unsettled holder's reference. Its control planted that break too, so it showed the bug either way. The first row's tests replace it, each with an honest record beside the planted one.

**The first narrower excuses found nothing new** in four records of each short audit, judged both ways, or in a storm of 60 s on six nodes (seed 5, with kills, pauses and mutes). All were short of cores.
Nor did the excuse for new references, in one run of each short audit, which were short of cores too. The full audit has not been run with it.
