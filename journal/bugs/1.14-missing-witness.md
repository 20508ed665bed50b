# An old `data` passed for the latest when the witness was missing

**Found by** a model testing the operator's tools.

**How it showed.** A new machine with an old disk served revoked tickets.

**Cause.** An original seal with no witness counted as the latest.

**Fix.** The seal says whether it had a witness, and a folder whose witness has gone is doubted. So deleting `admin.witness`, or changing `admin_file`, now closes the grants of a node with no keepers.

**Test.** `grano-cli/tests/cli/copies.rs`, `an_old_disk_in_a_machine_with_no_witness_revives_no_ticket`.
