# 12.21: a borrowed reference works for an instant after its call's reply

**Found by** `short_audit` on a machine that was far short of cores, in one run of five.

**How it showed.** `Authority: Forged, message 0 reached` its object. The handle was the audit's misplaced document, which must fail once the call that brought it has ended. Holder and host were on one node.
The caller had the reply, and called the object that had kept the document. That ran on a second worker, and its message arrived. The reference broke as "only borrowed" 0.4 ms later.

**Cause.** A borrowing ends when the call's tally is dropped, so that it lasts through every late part of the call. The reply is sent before that. The code is the same in 0.5.0.

**Effect.** The reference has all its gates throughout, so a revocation still ends it. Only the early warning is missed.

**It is open.** The borrowing has to end before the reply leaves, but after the references in that reply have crossed, and for late answers too. The audit's rule is right, and is unchanged, so it can fail so again.
The expected failure is `grano-known-issues/examples/case/cases/borrowed_outlives_reply.rs`, which looks from the reply's callback.
