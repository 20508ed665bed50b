# 7.10: OCapN refused a good ticket just after a restart

**Found by** a model testing OCapN clients.

**How it showed.** While a restarted node waited for its tenants, a fetch said "no object here has that Swiss number".

**Cause.** An absent tenant was taken for another node's ticket.

**Fix.** A ticket that names this node is opened here whether or not its tenant is, and fails as not delivered, as on the native wire. Nothing is dialled.

**Tests.** `a_ticket_whose_tenant_is_not_there_yet_is_not_refused` in `crates/grano-ocapn/tests/callers.rs`.
