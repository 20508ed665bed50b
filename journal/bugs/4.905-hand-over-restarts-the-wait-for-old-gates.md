# 4.905: a planned hand-over made its successor wait 18.4 s (partly fixed)

**Found by** the outside check, as slow hand-backs, and traced by a model timing `revocable-peak`.

**How it showed.** After a takeover a keeper acknowledges no revocation for 18.4 s, until the dead home's gates must have closed. If it handed back meanwhile, the home waited another 18.4 s. In a scaled `revocable-peak` the kill came at 10 s and the home served at 31 s, and revocations were still waiting at 49 s.
That hand-back's hold also took its whole 4 s, in which 5 to 36% of the tenants' operations worked. It was waiting for methods that were waiting for those revocations, and then it interrupted them.

**Cause.** A term cleared the ledger's marks only if its own wait was over. A mark says only that a whole wait is needed.

**Fix.** Once its own gates are closed, a term replaces the marks with what is left of its wait (`Remainder` in `durable/leadership/loans.rs`). Its successor counts that from its own start, and deletes it when it is over. A crash in between repeats the remainder, which is safe.
A method's `revoke` that has more than 4 s of that wait ahead fails as `OutcomeUnknown` when a hold begins, as a long poll should.

**Tests.** The last two in `durable/loans.rs`.

**Cost.** One more kind of record. Such a hand-over now waits up to 0.5 s for its gates' holders, as any other does. If the hold goes back, those revocations have failed in vain, and must be repeated.

**What is left.** If a holder takes over 0.5 s to confirm, the successor still waits the whole 18.4 s. The old server could tell it when the last has confirmed, which needs a call that names its term. That is not built.
