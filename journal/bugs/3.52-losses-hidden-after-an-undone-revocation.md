# 3.52: a receiver's losses were not listed once a revocation had been undone

**Found by** a model that ran random programs of posts, backups, restores and revocations, and required each post to have run, come back or be listed. One of 777 programs broke that, in 72 of 125 runs.

**How it showed.** Carol's post came back, as a folder had revoked her share. The folder was restored, so her next post ran. Then its receiver was restored and lost that post, and nothing was listed.
In the random program the receiver itself was restored, between refusing a letter and taking its withdrawal.

**Cause.** A stream records the first letter that it has given up, and counts no later one as lost. That record was closed only by a letter that found a gap, in the belief that whatever undoes a revocation leaves one. In both cases the receiver had taken the withdrawal, so there was none.

**Fix.** Any letter that arrives closes it.

**Cost.** One read for each round of letters.

**Not changed.** Four of those programs restored a receiver from one backup and then from a later one. What the first restore lost stays listed, though the second has brought it back.

**Test.** `a_gap_is_listed_after_a_third_nodes_restore_has_undone_a_revocation`.
