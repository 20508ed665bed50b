# 6.15: a late answer took a remote caller for a local one

**Found by** a model testing the guards around grants.

**How it showed.** Inside a `Reply::later`, `grano::caller()` gave `None`, which means "on this node". A method that trusts local callers trusted everyone there.

**Cause.** The context of a call's remainder kept its gates and object, but not its origin.

**Fix.** It keeps the caller too.

**Test.** `crates/grano/tests/cases/late_caller.rs`.
