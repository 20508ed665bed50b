# 5.56 A migration that dropped many files passed its trial, and then no release could serve the object

**Found by** a model testing the operator's tools. Release 2 made a table of 200,000 files `Removed`. The trial passed and version 2 was recorded, but each load failed for the size of its save, and release 1 no longer started. `clear()` on that table was undone too.

**Cause.** Every change to the index of uses went into the one batch that makes a save take effect, which holds 8 MiB. And the trial made a lesser save, without that index.

**Fix.** The trial makes the same save as a load. Entries that a save removes go through its redo log, as rows do, if that batch would pass 4 MiB with them.

**Not done.** Entries that a save adds cannot go that way: after a crash the sweep would find no use of a file that the object holds, and delete it. So a method that adds over 8 MiB of entries is still undone, and its caller told. That is about 140,000 files with a short key, or 8,000 with the longest. Posts share that batch too (3.36).

**Cost.** If a crash cuts such a save short, the dropped files are kept until the object has saved again and a later term has begun.

**Tests.** The two in `grano/src/durable/files/tests/migrations.rs`.
