# 11.1: an OCapN subscriber went deaf after a drain

**Found by** a model testing OCapN clients.

**How it showed.** After `drain` and `undrain` a subscriber heard no more lines, and its session stayed open.

**Cause.** A native holder sees its reference break. OCapN can only say that a whole session has.

**Fix.** A session watches the tickets that it has opened, and is aborted when one breaks. A revocation does not abort it. Watching every export was rejected: one client could then end another's session by handing it an object and leaving. The watch outlasts the export, since JavaScript may collect the document and keep listening. The cost: the client's other references break too.

**Tests.** `a_session_ends_when_a_ticket_s_object_breaks_but_not_when_it_is_revoked` in `crates/grano-ocapn/tests/callers.rs`.
