# 3.35: posts that a restored receiver had lost were not listed

**Found by** a model testing the operator's tools.

**How it showed.** A payee was restored from a backup that lacked three payments. `tenant posts` stayed empty on both nodes for 75 s. With the payer restored too, further payments did not reveal the gap.

**Cause.** Only the next post of the same stream noticed a gap. A restored sender started a new stream, and overwrote the old one's record.

**Fix.** A sender keeps its earlier streams' records, and asks each receiving tenant in every round whether it has ever been restored. If so, it compares all its streams, once in each of that tenant's terms.
A saved reference that such a tenant does not know has lost all its posts, if one was delivered in the 30 days for which an ended one is kept. A stream records what has been listed, so a later post's verdict does not list it again.

**Rejected.**

| Option | Why not |
|---|---|
| The restored receiver tells its holders | It does not know those who came after the backup. |
| Compare when its generation changes | One backup that is restored twice has the same generation twice. |
| Send an empty post as a probe | It needs a turn of each sending object, and two writes. |

**Cost.** One question to each receiving tenant in a round. Rounds are 30 s apart, and 10 ms more for each saved reference with posts, so a ledger asks at most 100 a second.

At first both sides forgot a dropped reference's counts at once, which hid the loss of a payment to a payee who was used only once.

**Old backups.** The 30 days were a guess at why a receiver did not know a reference, so older posts were never listed. A receiver now records the time of the latest letter whose receipt it has deleted, and any later one that it does not know was lost. That time is the sender's own, so no clock can list a post wrongly.
A sender keeps dropped references' counts past the 30 days, as many as its quota of saved references, and asks about those each hour. Each takes a few hundred bytes.

**Refunds.** A stream records the letters that were withdrawn, as after three panics, and leaves the latest 1,024 runs of them out of the number.

**A tenant that is newer than the backup.** Nobody answered for it. Now a sender who finds no receiver asks the ledger's members, and the one that serves says whether it was restored and has no trace of that tenant. Silence lists nothing.
That tenant may yet be restored by itself, so the entry says so.

**Past the quota** the oldest dropped references were forgotten. Now each receiver's latest is spared, since a restore that loses any letter loses the latest. The entry then says "at least". One exact total for each pair of tenants would need the receiver to keep it too, and was not built.
At first the latest of the surplus was spared, even where a later one was within the quota. The test of the quota failed for that, and now expects the latest to stay with a quota of 0 too.
So the quota no longer bounds these records: one stays for each tenant that was ever posted to, and is asked about each hour.

**Tests.** `a_gap_is_listed_once_with_no_further_post_and_though_its_sender_is_restored_too`, `so_is_that_of_a_saved_reference_which_is_newer_than_the_backup`, `so_is_that_of_one_which_has_been_dropped_and_no_more`, `however_old_that_is_and_without_a_post_that_came_back`, `receipts_that_a_receiver_had_forgotten_before_its_backup_are_no_gap`.
Also `a_gap_is_listed_once_if_the_backup_is_older_than_the_receivers_tenant`, `so_it_is_if_its_saved_reference_is_old_and_past_the_quota`.
