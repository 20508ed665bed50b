# 3.53: posts stay listed as lost after a later backup has brought them back

**Found by** the random programs that found [3.52](3.52-losses-hidden-after-an-undone-revocation.md), on seeds 4, 307, 604, 631 and 751.

**How it shows.** A receiver is restored from an old backup, and its sender lists the posts since then as lost. It is then restored from a newer backup, which has them. The list stays, so an operator who repays from it pays twice.

**Cause.** The list only grew, and a stream remembered only the last range that it had listed.

| Option | Verdict |
|---|---|
| Take an entry off when the receiver's count has passed it | Wrong. A letter that runs behind a gap carries the count past it too, so real losses would be hidden. |
| The receiver records its gaps, and tells them | Exact, but it changes the receipts and the tally, and its backups from earlier releases have none. Not built. |
| A second entry that says "found again" | A program that adds up the list would then pay three times. Not built. |
| **The sender records each gap that a verdict tells of** | Chosen. |

**Fix.** A count names the last letter that the receiver has, and the recorded gaps lead from that letter back through all the others that it has. So each tally gives the exact set that it lacks, in whatever order backups are tried. Entries shrink or go, with a warning in the log, and what is lost once more is listed anew.

**Cost.** One more read for each stream of a receiver that has been restored, once in each of its terms. A busy stream that has had a loss waits 2 s for its verdicts.

**Limits.** An entry is left as it is if an earlier release made it, or if its sender has been restored since, as that may have lost a gap. So are the oldest beyond 256 for one stream. Each errs towards listing.
One case errs the other way, and was found by reading: a backup that is taken between a letter's run behind a gap and its verdict, if another restore then comes before that verdict does. The sender never hears of that gap. That was [3.182](3.182-lost-post-is-not-listed.md), whose fix has replaced this one.

**Tests.** `posts_that_a_later_backup_brings_back_are_no_longer_listed` and `the_list_of_lost_posts_follows_the_receiver_from_one_backup_to_another`.
