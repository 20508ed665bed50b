# 2.928: `tenant find` named a deposed home

**Found by** a model testing the operator's tools.

**How it showed.** A home that was cut off from its keepers was listed as serving, even after the tenant's removal. `fleet status` counted her twice. Once, a tenant between two homes was said not to exist.

**Cause.** Both went by the peers that a node hosts, and it hosts them after its lease has ended.

**Fix.** Both count only ledgers that the node serves. A search that finds only an arriving copy says so, and exits with 69.

**Test.** `a_home_that_has_lost_its_lease_is_not_said_to_serve`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** None.
