# 2.1160: a force deposed keepers that the home's old fleet file did not list

**Found by** a model testing the operator's tools.

**How it showed.** A fleet of three added two nodes and retired two. The third was rolled back, said that it waited for the retired ones, and was forced. It served its old records, without a confirmed line, though both real keepers were serving.

**Cause.** [2.830](2.830-force-deposes-newer-keepers.md)'s question went only to the nodes of the old file, and all of those were members that need not answer.

**Fix.** [Keepers claim their ledger](../keepers-claim-their-ledger.md), so the force is refused and names them.

**Cost.** A force ends no sooner than 3 s after its home's start. Keepers that cannot reach the home stay in [2.987](2.987-empty-home-founds-again.md).

**Test.** `no_force_deposes_keepers_that_the_homes_old_folder_does_not_list`.

Such a home still waits until its `keepers` are corrected, as the refusal says, which is [2.901](2.901-rebuilt-home-waits-for-retired-keepers.md). Until then a ticket that names only it and retired nodes does not open.
