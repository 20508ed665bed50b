# A stop counts its work

## The problem

A stop and a planned move each had to know whether one-way messages were unfinished, since nobody hears of their loss. Both inferred that, from scans of mailboxes, reference counts and the time since the last start.
Forty-five bugs came from it, and they kept coming, because each place where a message could wait needed a rule of its own in both:

| Bug | What was missed |
|---|---|
| 4.46 | A move looked only at messages whose own target moved. It lost 50 of 50 at a facet behind no ticket. It also held other nodes' one-way messages like calls, and ran 11 of 100. |
| 4.19 | A neighbour's send on a promise got 4 s, though it could settle on an object that moves. |
| 4.31, 4.41, 4.44, 10.19 | Calls were held first and the work was done afterwards. So a stop held the call that it was waiting for, and one tenant shut out all others for 40 s at a time. |

## The design

Each one-way message takes a token when it is accepted, and so does each message that its method sends. A token is a copy of an `Arc`, and there is one `Arc` for each tenant, round and reach.
A *round* begins with each step of a drain, so a drain can wait for old work while new work goes on. The *reach* says whose moves the work concerns besides its own tenant's: one ledger's, by a gate, or anybody's, on a promise.
One `Drain` serves while it waits for the old rounds, holds calls until all is zero, cuts and commits. [The manual](../docs/stopping.md) has its rules.

A one-way message costs an uncontended lock and two atomic operations for its token. A plain call costs none, and no longer copies its ledger's counter. Neither was timed.

## Options

Those marked *run* were built and tested. The rest were set against the existing tests on paper.

| Option | Outcome |
|---|---|
| One deadline of 4 s, and never put a move off | It drops a backlog of 20 s, which is delivered today. |
| A plain count, with no rounds | A tenant whose calls each leave 0.3 s of work is never at zero while it serves, so the hold would never begin. |
| Rounds that caused work does not inherit | A chain of short messages looks caught up, and then spoils a hold for everybody. |
| Rounds that are always inherited | A chain that never ends keeps its round, so a hand-back would never try again. They are inherited only during a drain. |
| Park other nodes' one-way messages in the hold, like calls | A long poll makes the hold last 4 s, and all that came meanwhile is lost at the cut. They run instead, and their senders are warned off. |
| Warn a sender off when its message arrives in the hold (*run*) | 1 of 251 messages of a steady sender was on its way at the cut. Now recent senders are warned first, and the cut waits for 0.1 s of silence: 0 lost. On a path longer than that, some can still be lost with their reference. |
| Hold everybody at an object behind a parked call, and delete `order.rs` | A credit must run behind the parked payments, which cause more credits. That is [4.22](bugs/4.22-held-calls-let-in-more.md) again, so the file stays. |
| End long polls by `caller_gone()` | That drops every `Reply::later`, also one that would have ended in 3 s. A poll asks for `host_leaving()` instead. |
| Give a stranger's promise a limited time | Any limit is 4.19 with another number. A move now waits or gives up, which costs little since it serves meanwhile. |
| Break a guest's sessions at a keeper's cut | It drops what is delivered when a whole cluster stops. |
| Call a home ready after some time in step | It would hide every other reason for which a ledger does not return. The keeper says that it has put the hand-back off, and why. |

## What failed

- **The first build passed 62 of the 68 existing tests of stops.** None of the six had lost a counted message. They asserted the old timers, or that a call was held. Two other tests had asserted bug 4.19 itself, that a neighbour gets 4 s.
- **Calls can make work that nobody can refuse.** A saved method's call counts as one-way once its reply is dropped, which is known only after the save. With 150 ms of such work every 100 ms, each round was half as long again as the last, and a stop dropped 177 of 550.
  The first cure refused calls to a tenant that had spoiled two holds, but no hold ever began. The second watched for new tokens at a tenant that was behind, and on reading would have refused calls because an old send on a promise had landed.
  Now the release of such a call marks its sender, whose own calls are refused. All are delivered, also after a head start of 60 s.
- **Loops were ended too early.** A method that had sent 16 messages over a third of the grace was refused. A job of 350 calls in 35 s lost 200, and the stop reported nothing, since the method had been told. Loops and circles are now ended only in the last tenth.
- **Clearing the mark of lent gates broke a revocation.** A ledger's count of loans falls when it has *sent* the Close. With the holder cut off, the mark went and the successor acknowledged a revocation while the gate was open. An existing test caught it.
  The mark now goes only when the link has dropped each loan, which is when its holder can start nothing.
- **Less code was a wrong guess.** The vat's seven files for this had 1,013 lines, besides about 150 in others. The new ones have 1,328. They have 6 durations where they had 9, and one machine where there were two. Most of what stayed is not counting, but keeping the work finite and in order.

## What a second tester found

A model that had not written this ran three node processes and a client, with one-way messages through nine kinds of facet, and compared what was accepted with what ended.

| Fault | Measured | Cure |
|---|---|---|
| The cut waited for silence, but a node sends what it has accepted on a promise whatever the host says. | 40 such messages a second made every drain give up, and it named nobody. `d110e4e` took 0.1 s. | The wait for silence ends 1 s into the hold. The drain takes 1.1 s. A backlog that is still at its sender, for a host that is idle between its parts, is then lost with its reference, as in `d110e4e`. |
| A tenant that passed messages on to a slow neighbour was never behind itself. | A stop dropped 472 of 962. | It is refused with that neighbour. To refuse its method's send instead would lose a message that had been accepted. |
| While a stop waited for a stuck tenant, only older work made anybody a laggard. | A tenant at 1.5 times its capacity lost 39 of 365. | A long stop begins a round each second. A move does not, since it drops nothing. |
| When a whole cluster stopped, idle keepers left at once and the home's lease lapsed. | 1,505 of 3,493 were lost, and the stop reported none. `d110e4e` lost them too. | A member stays while another is finishing: 0 lost. One that has work and is not stopping is watched for 0.5 s, since signals are never simultaneous. To wait for all its work would let a stuck tenant hold up another node's stop. |
| Work that failed with its ledger gave up its tokens, and so looked done. | The same run. | It is counted where it fails. A token for each unsaved change was rejected on paper: a steady stream would never be at zero. |

## What remains

- A guest's send on a promise that never settles keeps its ledger at the keeper, until the guest is removed or the keeper stops. Nothing tells it from one that settles after 100 s on the guest's own object.
- A one-way method that never ends is behind for ever.
- A stop's count of unconfirmed sends is all that a session has sent since its last Flush was answered, which can be far more than was lost.
- On slow disks a hand-over still takes about 18 syncs (2.42). An open now waits for it.
