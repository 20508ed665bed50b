# 4.24 A stop or a move lost a saved method's calls whose replies were dropped

**Found by** a model testing the fixes of stops and moves.

**How it showed.** A saved method debited an account, called the payee and dropped the reply. The debit stayed and the call never ran, if it was piped on a third node's object or was behind the node's own gate.

**Cause.** Each wait of a stop or a move asked whether a message was one-way, and took any call to have a caller who would hear. [4.17](4.17-hand-back-drops-calls.md) had mended one of those places.
The same mistake lost such a call behind a method of over 4 s on its own node, or of over 5 s on another.

**Fix.** When a saved object's output leaves, a call that nothing waits for is marked. Every wait now asks one question, `is_unheard`. On the wire the call has the flag of a relayed one, so it is not shed, and a host waits on for those when their sender leaves.

Sending it as a one-way message would have taken less code. But a long poll would never hear that its caller had gone, a mint would lose its share, and a full quota would break the session.

**Tests.** `durable/payments.rs`, and `a_saved_call_whose_reply_was_dropped_outlasts_a_long_method`.

**Cost.** A stop waits for such calls as for one-way messages. Its last step also waits for a stuck call that it has relayed, for up to its 60 s. A call with a deadline is not marked. A host that runs 0.2.0 still gives up after 5 s.
