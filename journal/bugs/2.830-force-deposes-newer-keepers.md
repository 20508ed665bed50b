# 2.830: a force put an old folder in place of a ledger that was being served

**Found by** a model that followed the manual. It retired both keepers of a node, and then rolled that node's volume back.

**How it showed.** The node said `starting, waiting for` its two retired keepers, while the new ones served its tenants. The manual's cure for that is a force, which was accepted. The new keepers stopped serving, and the node served its old records with closed grants. A tenant that had moved there since had no home.
A node that is rebuilt from the folder that `init` wrote waits in the same way. In a container that is what a lost volume leaves, since the configuration is read-only.

**Cause.** A force is refused while the ledger has a leader, but it asked only the members that its own copy names.

**Fix.** A force first asks the fleet who serves that ledger. If it is a keeper that this copy does not know, the force is refused, and prints the `keepers` to give the home. With those the home catches up, from an old folder or an empty one. A force takes up to 2 s longer while a node is silent.
Refusing whenever any node serves was the other option. But members of different histories are forced while one of them serves.

**Test.** `no_force_puts_an_old_folder_in_place_of_a_ledger_that_new_keepers_serve`.

## Beside silent keepers

That fix took silence for "nobody serves". A model checking the journal's leftovers paused the new keepers for 3 s, and the force went ahead. The old records were served, without a confirmed line. The keepers' records stayed where they were, so there was no superseded copy to find.

**Fix.** A force needs an answer from all but one of the nodes that its copy does not name, and asks whether each takes part with later records, not whether it serves. [Former keepers](../former-keepers.md) says why one may be silent.

**Cost.** With two such nodes down, the operator must start them or delete them from the fleet files first.

**Test.** `no_force_goes_ahead_while_nodes_that_may_be_later_keepers_are_silent`.
