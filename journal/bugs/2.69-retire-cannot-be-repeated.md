# 2.69: an interrupted retirement cannot be repeated

**Found by** a model testing the operator's tools.

**How it showed.** The command was interrupted, and the node finished by itself. Repeats said that another node could not do without it, and then exited with 69.

**Cause.** `retire` needs the lease and the fleet that the node has given up, and does not first look whether it has retired.

**It is open.** Its expected failure is `grano-known-issues/scripts/retire_cannot_be_repeated.py`.
