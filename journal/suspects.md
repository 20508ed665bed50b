# Suspected faults of 0.4.0

Two models read the journal and the manual of 0.4.0 for faults that the README did not list. Other models gave these verdicts. One that names no bug rests on reading alone.

## Forwards and refusals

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

## Restores, access and the fleet

| Suspect | Verdict |
|---|---|
| Forcing a half-moved tenant beside a silent home gives it two | Real: 2.79. |
| A rollback refuses its tenant's tickets as ended, and a sweep meanwhile ends neighbours' re-shares | Real: 2.81. |
| A forced, retired node serves its old tenant | Real: 2.80. |
| A dead spare blocks a start | Real: 2.77. |
| A salvage gives up sound objects if a table's list of keys is lost too | True. The lost keys are then unknowable, so keeping that range could show older values. |
| A host that is away for 30 days never hears that a saved reference was dropped | Real: 3.41. |
| What a revoked holder's listener returns outlasts her revocation | Breaks no promise. It does not come from the revoked grant. |
| A removal can wait 81 s | True, and the manual says so. |

## Stops and moves

| Suspect | Verdict |
|---|---|
| A one-way message on a plain task's promise is lost | Real: part of 4.63. |
| A moved tenant's outgoing messages are dropped after a cut of 8 s | Real: 4.72. |
| A drain that gives up has ended an object's loop | Real: 4.73. |
| A neighbour's one-way method has its call fail at the cut | True, and breaks no promise. The message has started, and its method gets the error. |
| A stop's count includes all since the last flush | Not a wrong answer. That number is `unconfirmed`, apart from the count of drops. |
| One promise that never settles blocks every drain | True, and the manual allows a drain to give up. |

## Saved state

| Suspect | Verdict |
|---|---|
| A holder with no ticket can spell another's call key | Real: fixed with 5.44. |
| The derive misses a generic type's own `Deserialize` | Real: 5.58. |
| An async method passes on what a panic has undone | Real: 3.37. |
| Two instances of an object live at once | Real: 6.65. |
| An infinite `f32` beside an ignored number is refused | Real: 5.59. |
| One holder can take all of an object's alarms, or delay its replies by 5 s | The delay went with 3.30. The rest is true: no promise is for each holder. |
| The list of failed posts has no bound but its 90 days | True, and breaks no promise. Saved state has no quota either. |
| A clean stop cuts an async method between two steps | True, and the manual says so. Each step is whole. |

## Clients and OCapN

| Suspect | Verdict |
|---|---|
| A slow OCapN reader's large results are thrown away | True. Each call fails as `Failed`, as a native one does with no room for its reply. |
| Calls beyond 192 MiB behind a refused one are refused | True. That is the limit `session_bytes`, and nothing hangs. |
| A hello with a largest message is not understood | True. Neither dialect that grano promises sends it. |

## Load and the network

| Suspect | Verdict |
|---|---|
| A tenant's running methods queue calls past the memory budget | Real, and neighbours are refused: [9.42](bugs/9.42-running-methods-fill-budget.md). |
| A burst of saves is refused once 16 s of work waits | True, as `a_slow_ledger_gets_no_burst_of_saves_refused` shows, and "fails nobody" says more than that. It takes a sender who awaits neither replies nor `ready()`, and whose backlog keeps growing. Nothing can slow her, and no queue is endless. |
| A crowd of new peers with a few calls each escapes the rations | True, and breaks no promise. Their tenant has eight senders' turns at most, and a quarter of the budget. |
| A caller's promise holds the manual's `subscribe` for 30 s | True, and breaks no promise. That method awaits while it has its object, and the manual says so there, and how not to. |
| A dead reference keeps its object if the host's own tenant holds it | True, and breaks no promise, which is about other nodes. No other tenant can cause it. |
| A node that reads its socket late is taken for a congested path | That costs speed. In four overloaded runs of `rush-hour`, each sampled refusal blamed the host, and none the path. |
