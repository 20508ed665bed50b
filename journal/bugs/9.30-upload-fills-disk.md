# 9.30: an upload within its quota fills a disk

**Found by** a model reviewing release 0.4.0.

**How it showed.** The README's limits admitted that an upload could end its node. An upload of 200 MB ends a keeper that has a disk of 150 MB.

**Cause.** A tenant's quota for files can be larger than the disk. An upload looked only at the serving node's disk, and not at what was on its way there.

**Fix.** Every write of a file reserves its bytes in the ledger's term. That asks each member for its room and for how much of the log it has applied, and takes off all that the member has yet to write, twice over.
It asks again after 16 MiB or 10 s, and sooner as room runs out. Each ledger takes only its share of what is left, since several write to one disk.
Files of 28 kB still ended nodes with 150 or 300 MB, in 5 of a tester's 8 runs, because the store copies small values into its tables later. So small writes keep up to 128 MiB more free.
A keeper that was never asked may lack the room when it returns, or when a tenant moves in. So once half of the spare room has gone, a member refuses the ledger's messages that hold a file's bytes, and stays behind.

**Rejected.** Refusing uploads while a keeper is silent would turn one dead keeper into an outage. Its last answer stands instead.

**Cost.** A round trip to the keepers for each 16 MiB, and before the first upload in 10 s. A keeper that has just died delays one such asking by up to 5 s.

**Tests.** `many_large_uploads_do_not_fill_a_keepers_disk`, `a_keeper_that_has_missed_an_upload_waits_for_room`, `small_uploads_leave_room_for_the_copies_that_the_store_will_make`.
