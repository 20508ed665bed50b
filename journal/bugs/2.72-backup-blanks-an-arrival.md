# 2.72 A backup that was taken while a tenant arrived emptied her records

**Found by** a model testing the operator's tools. A node was backed up during a `tenant move` to it, and later restored beside two healthy keepers. It served the tenant, but each record that had been
copied before the backup was empty. A further move carried those along, and deleted the keepers' good ones.

**Cause.** A backup leaves out the values of trash ([2.5](2.5-backup-holds-too-much.md)), which assumes that trash never comes back. An incoming copy is marked as trash until it is whole.
The restored member replayed the log, which took the marks off and wrote none of those rows again. A `tenant restore` under way did the same. No other code takes a mark off before its rows are gone.

**Fix.** An incoming copy's marks have a value, and a backup leaves out only what lies under an empty mark. So it is the true state at its place in the log, but for rows that nothing will read.

Backups that 0.4.0 made cannot be mended, and the ledger cannot tell which have such holes. A member that is restored from one takes a full copy wherever another vouches for all of its log.
A full copy after every restore was not enough as the only fix: a backup also holds the unapplied log, so a node with no keepers could replay the arrival too.

**Cost.** That full copy, and a `ledger.superseded` file for each group, after restoring a backup of 0.4.0. A backup holds the values of an abandoned copy until they are swept.
A member that 0.4.0 has already restored in this way is not noticed: empty it, and let it refill.

**Tests.** `a_backup_has_the_values_of_a_tenant_that_is_arriving`, in `grano/tests/durable/keepers.rs`, and `a_value_that_a_backup_of_format_5_left_out_comes_back_from_the_keepers`, in `grano-ledger/tests/disk/group.rs`.
