# 6.1: a deletion let revoked tickets write again

**Found by** a model testing the guards around grants.

**How it showed.** A was revoked. B, for a folder, and C, for a document, descended from it and were refused. While the folder, with 1,000 grants, was deleted, C opened for some milliseconds, and 7 to 84 of its writes were saved.

**Cause.** For a grant with no gate in use, `Tenant::revoke` made a stand-in, so that no open could make a gate from the record that was about to go. The stand-in was open, had no parents, and was closed only after a whole page of grants had been read. An open trusts a gate that it finds.

**Fix.** The tenant's lock on its grants is held from the first read until every gate is closed, so no open sees a stand-in open.

**Cost.** A tenant's opens wait while a page of 1,024 of its grants is read.

**Test.** `a_deletion_revives_no_descendant_of_a_revoked_grant`, in `crates/grano/tests/durable/endings.rs`.
