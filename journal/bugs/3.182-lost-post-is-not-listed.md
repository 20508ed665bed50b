# 3.182: a lost post is not listed after several restores

**Found by** a model reading its fix of [3.53](3.53-later-restore-leaves-loss-listed.md). Another model staged it.

**How it shows.** A receiver loses a post in a restore, and it is listed. The next post runs, but its verdict cannot reach the sender, and a backup is taken. The receiver is restored from a backup that has the first post, which takes it off the list, and then from that last one. It has one post of two, and nothing is listed.

**Cause.** The sender infers what a backup has from its count and from the gaps that verdicts have told of. This verdict never came.

| Option | Verdict |
|---|---|
| Record a gap whenever a tally shows a loss | If a newer backup is restored before the next post, that post runs behind no gap. The first would then be listed at each later restore, and repaid. Not built. |
| **The receiver records its gaps, and tells them in the tally** | Chosen. |

**Fix.** A stream's receipts list the letters that were skipped, in the same write as the turn behind them. So each backup says by itself what it has. The sender's inference is deleted, with its wait of 2 s for verdicts and its rule for a restored sender.
An earlier release's receipts get the gaps of the verdicts that they still hold. Its sender has listed the others.

**Cost.** One byte in each stream's receipts, and a few for each restore that lost any of its letters. Past 256 of those the two oldest are joined, which lists too much.

**What no fix can reach.** An entry that 0.5.0 or earlier made stays. It holds only a number of posts, and neither end recorded which entry stands for which letters. Nor do that release's backups hold their gaps: one that has letters 0 to 9, and one that has only letter 9, have the same receipts once the verdict is saved.
So taking such an entry off could hide a real loss. The changelog says so.

**Tests.** `a_backup_shows_a_loss_whose_verdict_its_sender_has_never_heard`, `an_entry_goes_with_a_later_backup_though_its_sender_has_been_restored_since`, and `the_gap_behind_an_earlier_release_s_unsaved_verdict_is_kept`.
