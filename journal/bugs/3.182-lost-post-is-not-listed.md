# 3.182: a lost post is not listed after several restores (open)

**Found by** a model reading its fix of [3.53](3.53-later-restore-leaves-loss-listed.md). Another model staged it.

**How it shows.** A receiver loses a post in a restore, and it is listed. The next post runs, but its verdict cannot reach the sender, and a backup is taken. The receiver is restored from a backup that has the first post, which takes it off the list, and then from that last one. It has one post of two, and nothing is listed.

**Cause.** The sender infers what a backup has from its count and from the gaps that verdicts have told of. This verdict never came.

| Option | Verdict |
|---|---|
| Record a gap whenever a tally shows a loss | If a newer backup is restored before the next post, that post runs behind no gap. The first would then be listed at each later restore, and repaid. Not built. |
| The receiver records its gaps, and tells them in the tally | Exact, and it also ends the cases of 3.53 that list too much, except for old backups. It changes the receipts and the tally. Not built yet. |

**Expected failure.** `lost_post_is_not_listed.rs`.
