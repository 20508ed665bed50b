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

Both sides keep a dropped reference's counts for 30 days, a few hundred bytes. At first they forgot them at once, which hid the loss of a payment to a payee who was used only once.

**Still open.** Posts that are over 29 days old when the backup is restored are not listed, if their saved reference is newer than that backup or has been dropped for 30. Listing them would take a record of every reference for ever.
Nor are posts to a tenant that is itself newer than its node's backup, since nobody answers for it. And a post that came back after three panics, or with its alarm's access, counts as lost.

**Tests.** `a_gap_is_listed_once_with_no_further_post_and_though_its_sender_is_restored_too`, `so_is_that_of_a_saved_reference_which_is_newer_than_the_backup`, `so_is_that_of_one_which_has_been_dropped_and_no_more`.
