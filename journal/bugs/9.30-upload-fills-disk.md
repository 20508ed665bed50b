# 9.30: an upload within its quota fills a disk

**Found by** a model reviewing release 0.4.0.

**How it showed.** The README's limits admitted that an upload could end its node. An upload of 200 MB ends a keeper that has a disk of 150 MB.

**Cause.** A tenant's quota for files can be larger than the disk. An upload now leaves room on the serving node's disk, which `an_endless_upload_does_not_fill_the_disk` shows. But it reserves none, and nothing looks at the keepers' disks.

**It is open.** Its expected failure is `grano-known-issues/scripts/upload_fills_keepers_disk.py`. That shows the keeper's end. The lack of a reservation is known only by reading.
