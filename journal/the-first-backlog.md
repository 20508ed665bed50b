# The backlog of an overload's first moments

## The problem

With [rations](rations.md), three goals [were missed](the-port-measured.md). At 5 times what fits, accepted calls had a p99 of 13 s, and 66% were answered within 1 s. After 1.2 times, the host took 2.6 s to be normal again.

All three come from what is accepted before the first refusal. At 5 times, 0.7 s of load is 2.8 s of work. The busiest of 20 tenants has 28% of that, and 5% of the turns, since the others' rations keep filling theirs.
At 1.2 times nobody was refused for 5.4 s, because a backlog that grows so slowly might come from a lack of CPU.

## What each change gains

These are on virtual time, from one seed: 20 tenants, 20 peers, and 4,000 calls a second that fit. The `row` tests of `3711456f` and `57cb1445` print them. Each line adds to the one above, but for the last.

| | 5 times for 45 s: p99 | For 8 s: p99 | Within 1 s | Normal after | 1.2 times: normal after |
|---|---|---|---|---|---|
| Before | 10.1 s | 8.4 s | 83% | 1.2 s | 0.9 s |
| 1. Tell a mild overload from a dip | | 8.4 | 83 | 1.2 | 0.1 |
| 2. Refuse a tick sooner | 7.9 | 8.2 | 85 | 1.0 | 0.1 |
| 3. Floods give way to floods' backlog | 3.5 | 3.8 | 89 | 0.6 | 0.1 |
| **4. Count growth across a tick without a peak** | **3.2** | **3.6** | **96** | **0.5** | **0.1** |
| 1 and 2, and shed the backlog | 0.8 | 1.2 | 99 | 0.5 | 0.1 |

1. A node that lacks CPU falls below its best pace, and an overloaded one does not. So it sums that shortfall, and judges the rest of its backlog. With no further delay, 1.5 times for 2 s had 2,520 calls refused, where it had none. So a mild surge gets 3 s.
2. The meters read the node's verdict a tick late, so it took 0.1 s more than `queue_delay`.
3. A sender who asks for over twice her share gets nothing while such senders' backlog is over 0.25 s of work, for 5 s at most. Their turns go to the longest queues. Others are served as before.
4. With a message or two in a tick, even a steady excess often sets no new peak, so such senders were refused late. This also brought the steady p99 at twice what fits back under 600 ms.

**Shedding** refuses a sender's waiting calls when her ration turns firm. It shows that the first backlog is the whole cause. But the host cannot tell which of them had awaited `ready()`, and those must never be refused. It also refuses a burst after the fact. It is only in the history.

## On real nodes

`bench micro overload` ran three times each way, in turn, on a loaded machine. Only about three quarters of what should fit did, so 1.2 times was nearer 1.6, and 85% within 1 s was out of reach. In a further run the host never idled under the load.

| | `36f22108` | With 1 to 4 |
|---|---|---|
| 5 times: p99, s | 9.2, 9.2, 8.9 | 4.5, 4.5, 4.1, but 7.9 and 7.8 in two other runs |
| Within 1 s | 63%, 66%, 66% | **59%, 54%, 68%**, and 52% and 58% |
| Normal after, s | 2.0, 2.0, 1.7 | 0.5, 0.7, 0.6 |
| 1.2 times: normal after, s | 2.4, 0.3, 2.9 | 0.5, 0.4, 1.1 |

The part within 1 s is of seconds 4 to 8. So slow a host may still be clearing then, which we did not confirm.

`rush-hour` ran once at 13% of its rates and with no fault, while its busiest node was stopped for 70% of the time. Nothing between other nodes was refused.
At the largest tenant, remote senders of under 10 messages a second had 9% refused, and heavier ones 54 to 66%. That node's other tenants refused no such light sender, and 2% of the others' messages. Their shares did not fail, but had a p99 of 1.2 to 1.4 s, which is not traced.
`storm` with 1% loss, at 13% of its messages and a tenth of its objects, had no bystander error. Its times on that machine say nothing.

## A wrong guess

At first floods gave way until the node's whole backlog had gone. At one flooded root, the flooder's queue then ran dry while her bystanders' was still long, so they were refused. With nothing in flight she also lost her ration, and began afresh.

## Costs, and what is left

- A p99 of 0.5 s is out of reach while a burst may take 0.5 s to make and nothing accepted is dropped: at 5 times that is 2 s of work, and over 4% of 45 s.
- 1.2 times for 8 s now has 6,178 calls refused, and had 4,314. 5 times for 1 s has 10,284, and had 8,175.
- A task that awaits `ready()` in a session that also floods can wait up to 5 s.
- The short audit had 91 needless failures in one run on four crowded cores, and seven of the eight shown were a ration's. It failed so before too, and we have no control to say whether this made it worse.

## A neighbour's wait on a slow path (9.13)

It is still open. `eb88e215` has three switches, each of which ran the expected failure six times on a loaded machine. The case allows 2 s, at 1 Mbit/s.

| Switch | Over 2 s |
|---|---|
| None | 6, at 2.2 to 3.2 s |
| A light session waits for no turn at the link | 4 |
| Only 8 KiB of messages may wait in unsealed batches | 0 |
| The congestion window never grows | 0 |

So the call waits behind the unsealed batches and the window together, and little for its turn. Either cap as tried would slow a fast path. The room in unsealed batches is four ticks of what was *sealed*, and at least 64 KiB. Sizing it by what was acknowledged is untried.
