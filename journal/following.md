# References follow a planned move

**The problem.** Each restart broke every live reference twice: once as its tenant left, and once as it came back. At a round trip of 60 ms, a caller who sent 200 messages a second had over a hundred calls fail and more one-way messages refused, even with `keep_open`. Whoever had his reference by a hand-off had no ticket, and lost the object for good.

**The design.** A saved type follows if it cannot have listeners, which its shape and its methods' types tell. Others opt in. At first only parameters counted. But a holder who subscribes through a *returned* reference each time that `keep_open` reopens would have gone deaf. Its holders keep each message until it has started. After the cut has committed, the host sends Moved with a sealed pass for each export. The holder shows that at the next home, and sends what she kept. [The protocol](../docs/protocol.md#following-a-move) has the rules.

## What it gives

Three node processes keep each other's ledgers. A fourth calls one saved object 200 times a second in each of several ways. It is a `dev` build on 14 cores of its own, and each row is one run.

The program was built at 7feda1d8, and run with and without `follows`. Without it, three of the callers use `keep_open`. With it, all have a plain `Ref`.

| Operation, round trip | Failed calls, plain `Ref` | The same, `keep_open` | Refused one-way | Failed shares | Longest pauses of calls, s |
|---|---|---|---|---|---|
| Move, 60 ms, before | 722, and for good | 89 | 115 | 89 | 0.95 |
| The same, following | 0 of 3,179 | | 0 of 1,570 | 0 of 1,558 | 1.10 |
| Rolling restart, 60 ms, before | 3,719, and for good | 109 | 151 | 109 | 1.30, then 0.62 |
| The same, following | 0 of 8,569 | | 0 of 4,266 | 0 of 4,253 | 1.51, then 1.25 |
| Move, 0 ms, following | 0 | | 0 | 0 | under 0.04 |
| The same, with a dead holder | 0 | | 0 | 0 | 0.15 |
| The same, with a holder of 50,000 | 0 | | 0 | 0 | 0.58 |

Each message ran once. Shares paused longer than calls: up to 1.66 s in the restart, and 0.57 s with the dead holder. That move took 0.54 s, where a dead holder used to add a lease.
In twelve more runs one of the two homes was killed 1.0 to 2.5 s into a move. No call ran twice, and none that was acknowledged was lost, by their counts. The machine was busy, so most kills probably came before the cut. The test network has them at every 40 ms of a move.

## What it costs

Instructions for each operation, by `grano-instructions` in a `release` build, one run each. Its objects do nothing, so a saved one's share of the cost is smaller.

| | Before (af80a9d0) | No following (e8d83827) | Behind a ledger's gate | The same, following | With a copy of each message (946c74c0) |
|---|---|---|---|---|---|
| Call | 13,229 | 13,320 (+0.7%) | 13,333 | 13,709 (+2.8%) | 14,052 |
| One-way | 8,758 | 8,867 (+1.2%) | 9,088 | 9,719 (+6.9%) | 9,825 |
| Share | 79,913 | 81,195 (+1.6%) | 77,465 | 82,073 (+5.9%) | 81,992 |
| Local call | 6,094 | 6,165 (+1.2%) | 6,210 | 6,256 (+0.7%) | 6,256 |

The aim was 5%, which one-way messages and shares on references that follow miss. I guessed that the copy was most of it, and it was for calls only. A train of one-way messages keeps hundreds of boxes and bodies, which overflows the allocator's cache. Keeping them in one ring for each link is the next thing to try. The share was not profiled: it adds an entry to a tree at each end, and an allocation.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who has an unstarted message | Its sender | The old home could forward it, but new messages would overtake those. Or senders could park at Shut and keep nothing, which is free on a calm day. But the host must then hear from each of them before it cuts, so a holder who is paused for 3 s either stops the move or breaks. |
| What a moved import leads to | A promise, in a slot that all its handles share | A queue of its own would repeat what promises do for guards, deadlines, cancelling and piping. The path for declined messages did all of that unchanged. |
| Certificates that are on their way at the cut | None is made once the giver is shut: the reference goes as a promise | The first plan had the old home honour them after the cut, once the giver had reported that her earlier messages had started. That needs a removed peer to answer, a stop to stay for 4 s, and a further frame. The price of not doing so is that shares pause from the Shut, a round trip or two before calls do, and that a silent giver's recipient can get an error. |
| How a pass is shown | Get a *binder*, and then call it | One call to the root would save a round trip. But the search for a host repeats its question, also to one node twice at once, and a pass works once. |
| What a pass is | AES-GCM under a key from the tenant's secret and the cut | It must be secret, since it can hold a voucher for another ledger. A table in the ledger would write megabytes during the pause. The record has one bit for each pass. |
| Holders on the host's own node | Parked when the hold begins | Keeping their messages in the mailbox needs a barrier for every local pass. A parked reference is a promise, which has that order already. |

## The order of a write and a share

Alice writes, and hands the object to Bob, who writes too. If both messages are left for the next home, Bob's can get there first. A model of the design found three ways to that, and each is closed by a rule:

| Way | Rule | Its test fails without |
|---|---|---|
| His barrier opened while her write was only queued | The hold finishes what was queued before it. If it cannot, no reference to that object follows. | `FinishUnderBarrier` |
| He redeems during the hold | That is refused while she has messages that have not started. | `RefuseLateHandOff` |
| She shares while her write waits for the next home | The reference goes as a promise, which settles behind her messages. | `HandOffAwaitsMove` |

Its other two findings were that one mark for a session loses messages, since lanes pass each other, and that a holder who is put back to a snapshot uses her pass twice. Started names each message, and `PassWorksOnce` covers the second.
These are staged on the test network, with real ledgers and a paused clock. `grano-sim` has no move with a successor yet, so no random world has tried them.

## What the model did not show

- **A failure can pass Moved.** Fail, Lost and Gone are unordered, and in one batch they take effect first. So the holder would hear of a break just before her pass. They are ordered until Moved is acknowledged. This was found by reading, and no test fails without it, since the test network reorders nothing.
- **A reply that waits to leave looks like a call that never started.** Moved waits for a session's uploads and certificates, and for word that other workers have left in the link's tray.
- **An offer would lose its gates.** It holds an import, and describes that with the membrane's gates added. Once the import led to a promise, the code for a broken import would have sent the promise bare. Such an offer now breaks.
- **A promise may be put off only once.** One that settled on a leaving import twice would have been a violation, and ended the link. The exporter now goes on waiting in place.
- **Two references to one object share their order,** which two promises do not. Their successors share one queue.
- **Each expiry is an export of its own.** One object's passes had to fit 16 KiB, or they all broke, which 160 expiring references reached once those could follow. They now have 512 KiB, and only the excess breaks.
- **A pass could drop a gate.** Only grants, an object's own gates, roles and expiries fit one. An expiry goes as a date, so it moves by the difference between the two nodes' clocks, as a ticket's does. Anything else keeps the reference from following, and a new field of `GateSpec` does not compile until it has been judged.
- **`keep_open` took a planned stop for a takeover,** since the old node fell silent. Only real processes showed that. A saved reference would have been opened afresh, and could have overtaken its own messages.

## What stands in the way

- **The pause is longer than it was,** 1.0 to 1.7 s at a round trip of 60 ms. Moved names the old address, so the holder asks the old home, is turned away, and searches in steps of 250 ms. It then gets a binder, shows its pass and sends. Naming the successor in Moved is the next thing to try.
- **A reference that came through another node's share breaks.** The giver's note is sealed over the object's old identity, so a document that was put back after a move would stay tied to its editor's access.
- **Each move adds about 400 bytes to a reference** (by the sizes of its parts), because other threads may be borrowing the steps in between. A shortcut keeps sends from walking them, and the old import is released at once.
- **A tenant that stays behind for a second still refuses one-way messages,** also on references that follow. The hold must finish all that came before it, and only that keeps it finite. Finishing just what is under a barrier would need the host to remember each one.
