# 3.53: posts stay listed as lost after a later backup has brought them back (open)

**Found by** the random programs that found [3.52](3.52-losses-hidden-after-an-undone-revocation.md), on seeds 4, 307, 604, 631 and 751.

**How it shows.** A receiver is restored from an old backup, and its sender lists the posts since then as lost. It is then restored from a newer backup, which has them. The list stays, so an operator who repays from it pays twice.

**Test.** The expected failure `later_restore_leaves_loss_listed.rs`.
