# 6.14: one tenant claimed a neighbour's gate

**Found by** a model that checked a record of clients' requests, and by another testing the guards around grants.

**How it showed.** In Dave's method, `grano::grant()` named Carol's grant to Bob, in 345 of 74,345 starts. After a restart, removing Dave ended a ticket of Carol's.

**Cause.** A gate learnt its peer only when some peer first let another's object out through it, and then only if it was innermost. So an ancestor had none, and passed for anyone's, and whoever came first owned the rest.

**Fix.** A grant's gate is made with its host, and no other peer can answer for it.

**Tests.** `a_method_is_never_told_a_neighbours_grant` and `a_tenants_removal_ends_no_neighbours_grant`, in `crates/grano/tests/durable/endings.rs`.
