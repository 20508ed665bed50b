# 2.75: a tenant's restore says that it did nothing, though the tenant is back

**Found by** a model testing the operator's tools.

**How it showed.** A node was drained as `tenant restore` finished. It exited with 69, and a keeper served the tenant.

**Cause.** The end of the term, after the commit, was reported as `NotDelivered`.

**Fix.** From that write on, every error is one of work that has begun.

**Test.** `a_restore_whose_term_ends_after_its_commit_does_not_say_that_it_did_nothing`, in `moves/tests.rs`.
