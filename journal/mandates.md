# A forward starts under its caller's mandate

## The problem

A forward outlasted its caller's session. So it could start after her `OutcomeUnknown` ([7.55](bugs/7.55-forward-starts-after-break.md)), or past a refusal that she never heard of ([7.46](bugs/7.46-refused-forward-is-hidden.md)). Both need the target's node to know whose message it has.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Tell her `TimedOut`, which allows a later start | It gives up the promise. |
| Cancel each forward at her break | It leaves gaps, and a Cancel can be late or lost. |
| Lend her session as a held gate | A gate outlasts its maker's silence by a lease. She would wait a lease more for each facet, and does not know how many there are. |
| Ask the facet before each start | A round trip for each message. |
| Lend the end of her link's lease, as a time | Chosen. A further facet lends the earlier of that and its own lease's end, so nothing adds up. Beyond it her messages only wait, so a late renewal breaks nothing. |

She is a [party](parties-at-far-hosts.md) at the target's node, which already gave a hold after a refusal, and a cut with no gap.

## Breaks that do not wait for the lease

There are four: Break, Broken, Goodbye and a restart's hello. The first three now wait for the targets' word.

A dead process can say nothing, so she must know beforehand. Guessing at her node from a mark on each facet fails for messages that are piped on an open. A mark in the data folder would slow the restart for every holder. So a peer's first forward to another node waits a round trip, once for each caller's link, until her node has heard of it.

A stop or a move must drop no one-way message. Making Flushed wait for forwards would have changed what every drain waits for. Waiting for the forwards' answers would wait for a long poll's end. So the break itself waits, until the targets' nodes say that her messages have started.

At first a forward that left a promise after the withdrawal was still given a term. The simulator showed that in 5 of 6,000 seeds.

Dropping her one-way forward at a second facet must not count as a loss there, or the first facet's reference would break for all its callers.

## Costs

- Each forward of another node's message takes one more lock of her link, one allocation, and 5 bytes on the wire. A caller with unanswered forwards costs a frame of about 12 bytes every 0.5 s at most.
- A break with unanswered forwards on other nodes is told up to 0.3 s later for each facet. If the target's node is silent, that is up to a lease.
- If a node is killed and restarted, callers wait out the lease for those of its tenants that have forwarded their link's messages to other nodes.
- A caller's `shutdown()` waits for her forwards to start.
- One-way forwards that are waiting when her link breaks are dropped, as her direct messages are. They used to start.
