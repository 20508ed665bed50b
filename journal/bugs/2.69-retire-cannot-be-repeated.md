# 2.69: an interrupted retirement cannot be repeated

**Found by** a model testing the operator's tools.

**How it showed.** The command was interrupted, and the node finished by itself. Repeats said that another node could not do without it, and then exited with 69.

**Cause.** `retire` needs the lease and the fleet that the node has given up, and does not first look whether it has retired.

**Fix.** It first reads that mark from its own disk, and then only tells the others again. One that no longer lists it counts as told.
That was not enough after a restart, since a ledger without its keepers does not apply its last writes. So it then asks the others, who record each retirement.

**Test.** `a_new_nodes_keeper_retires_only_once_it_is_replaced_and_the_command_can_be_repeated`, in the command's `retiring.rs`.
