# 11.1: an OCapN subscriber went deaf after a drain

**Found by** a model testing OCapN clients.

**How it showed.** After `drain` and `undrain` a subscriber heard no more lines, and its session stayed open.

**Cause.** A native holder sees its reference break. OCapN can only say that a whole session has.

**Fix.** A session watches the tickets that it has opened, and is aborted when one breaks. A revocation does not abort it. Watching every export was rejected: one client could then end another's session by handing it an object and leaving. The watch outlasts the export, since JavaScript may collect the document and keep listening. The cost: the client's other references break too.

Two more models found holes. A subscriber that got another node's document from a method was not watched at all, and nor was any ticket after a session's first 4,096.

A session now watches each object to which its peer has given one of its own, once that message has worked, for as long as anything holds the listener. Those watches outlast the export, so a ticket's need not, and has no cap. The cost is the one that was rejected above, in a smaller form: whoever keeps a client's object can end her session by leaving. A subscriber that is deaf without knowing it is worse.

A watch does not keep its object, so once the client had released another node's, a drain there went unseen. The relay now asks that object for a *witness*: a reference behind the same gates that leads to nothing, which it keeps and watches.
Keeping the object itself would leak whatever holds a listener, and a watch that outlasts its export would need its own frame and accounts. The cost is one call and one export for each subscription on another node.

**Tests.** Those in `crates/grano-ocapn/tests/subscribers.rs`, and `a_session_ends_when_a_ticket_s_object_breaks_but_not_when_it_is_revoked` in `crates/grano-ocapn/tests/callers.rs`.
