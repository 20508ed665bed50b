# Ten suspected faults of forwards and refusals

Two models read the journal and the manual of 0.4.0 for faults that the README did not list. These are the verdicts on forwards. Only the first three were run.

| Suspect | Verdict |
|---|---|
| A forward starts after its caller's `OutcomeUnknown` | Real: [7.55](bugs/7.55-forward-starts-after-break.md). |
| A target calls its facet along the held sender's own queue | Real: [9.36](bugs/9.36-call-back-waits-behind-forwards.md). |
| A tenant's sends to its own facet fail for good after one loss | Real, and worse: [7.56](bugs/7.56-own-facet-stays-broken.md). |
| A one-way method's calls after its 16th can be refused | True, and breaks no promise. The message has arrived, and its method gets the error. |
| A recipient runs past his giver's call that was refused as it started | True, and breaks no promise. She misses the refusal only if her reference breaks, and promise 2 then owes him nothing. |
| A cancelled or late call is skipped, and a break then leaves its sender only `OutcomeUnknown` | Breaks no promise. She knows of her own cancellations and deadlines. |
| Several senders fill an inbox, and a refused call for a one-way message breaks a whole session | True. The limits allow a break past a quota, but it ends more references than it needs to. |
| A long poll that a method passes on by its own call is not told that the first caller has gone | Breaks no promise. That method is its caller, can await `caller_gone()` itself, and can cancel. |
| A call that is pipelined on one that timed out gets `TimedOut`, and a reply beyond the budget is lost | Breaks no promise. `TimedOut` and `Failed` both allow for that. |
| A facet's saved reference did not reopen for 3 s after a drain, while the old home was unreachable | Not reproduced. It reopens once it is known to have broken, which may take a lease of silence. |
