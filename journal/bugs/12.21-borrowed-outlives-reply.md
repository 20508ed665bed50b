# 12.21: a borrowed reference works for an instant after its call's reply

**Found by** `short_audit` on a machine that was far short of cores, in one run of five.

**How it showed.** `Authority: Forged, message 0 reached` its object. The handle was the audit's misplaced document, which must fail once the call that brought it has ended. Holder and host were on one node.
The caller had the reply, and called the object that had kept the document. That ran on a second worker, and its message arrived. The reference broke as "only borrowed" 0.4 ms later.

**Cause.** A borrowing ends when the call's tally is dropped, so that it lasts through every late part of the call. The reply is sent before that. The code is the same in 0.5.0.

**Effect.** The reference has all its gates throughout, so a revocation still ends it. Only the early warning is missed.

**Fix.** The call's exit shares its borrowings, and ends them once the references in the result have crossed, before it passes that on. Every late answer has an exit already. An answer in the turn now gets one if the call has borrowed anything.
The tally still ends them for a one-way message. The audit's rule is unchanged.

**Cost.** One more test of a pointer for each answer that could need an exit.

**Test.** `a_borrowing_is_over_by_the_time_its_caller_has_the_reply`, which looks from the reply's callback.
