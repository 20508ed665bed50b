# 3.35: posts that a restored receiver has lost are not listed

**Found by** a model testing the operator's tools.

**How it showed.** A payee was restored from a backup that lacked three payments. `tenant posts` stayed empty on both nodes for 75 s. With the payer restored too, further payments did not reveal the gap.

**Cause.** Only the next post of the same stream notices a gap. A restored sender starts a new stream, and overwrites the old one's record.

**It is open.** Its expected failure is `grano-known-issues/scripts/restore_hides_lost_posts.py`.
