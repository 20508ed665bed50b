# Packets on quiet links

It was first built and measured in commit 832e36d. The last section is about bringing it onto protocol 6.

## The problem

Among 1,000 one-core machines the main job failed with no fault at all, while grano itself used 0.08 of the median core. A packet cost about 70 µs outside the process at each end, and
a link carried two messages a second, so waiting merged almost nothing. `quiet-links.toml` has the same shape on one machine. Counting its packets by cause gave this, for `c7a24b3`:

| A second | Hand-offs | Calls, replies and one-way | Parity | Bare acknowledgements | Upkeep | Repairs and handshakes | All |
|---|---|---|---|---|---|---|---|
| `c7a24b3` | 302 | 2,777 | 3,052 | 1,833 | 733 | 110 | 8,807 |
| With the changes below | 303 | 2,820 | 311 | 282 | 352 | 110 | 4,178 |

About 800 of the calls and replies were the ledger's, which [had its own changes](ledger-on-the-worker.md) afterwards.

## Each change by itself

Each row takes one change out of the whole. They are single runs of 35 s on 8-core virtual machines. Packet counts repeat within 1%, and the latencies are noisy.

| Without | Packets a second | It saves | Call p99; p99.9, ms |
|---|---|---|---|
| Nothing | 4,178 | | 52; 112 |
| Copying only hand-offs | 6,880 | 2,700 | 52; 53 |
| A reply acknowledges its call, and needs no acknowledgement | 5,054 | 880 | 87; 143 |
| An echo acknowledges a heartbeat | 4,505 | 330 | 53; 113 |
| Releases wait for a heartbeat | 4,527 | 350 | 53; 112 |
| One-way messages are acknowledged in 200 ms, not 40 | 4,246 | 70 | 55; 113 |
| Moving a stale alarm, and rounding the checks of routes | 4,182 | No packets. The generator's polls then hid any gain in sleeps: 24,600 against 25,100. | |

## Copies are a real trade-off

`43b4eb6` copies every message while both ends have time to spare. `67a6bbf` copies only hand-offs.

| | Copies while there is time | Only hand-offs |
|---|---|---|
| `quiet-links`: packets a second | 6,880 | 4,178 |
| Its call p99.9, ms | 53 | 112 |
| `lossy`: packets a second | 17,300 | 10,800 |
| Its call p99, ms; the round trip is 40 | 46 | 92 |

Shares are copied either way, and they come first. Cores come second, and on small machines cores are packets. A node cannot tell that it has time to spare until it is nearly too late
([full-nodes.md](full-nodes.md)), so we chose the second. Busy links keep their parity, where one packet covers four, and so do paths that lose over 2%.

## What made it safe

- **A lost reply must be missed by somebody.** A reply is lazy only if it carries an acknowledgement that the caller awaits, so that the caller's probe exposes its loss. That fails for a reply of two datagrams
  if the first has the acknowledgement and the second is lost. So only the last has it. A gap is reported at once, for the case where a later datagram acknowledges the call.
- **A call asks for its acknowledgement in 8 ms, not 40.** The probe then comes that much sooner, and a lost call takes 92 ms on a 40 ms path. A method that takes longer costs two bare acknowledgements.
- **A hand-off may have to wait for an earlier message,** which is no longer copied. Its datagram repeats up to 600 bytes of those, at no cost in packets. `write-then-share` showed no difference
  (3.2 ms with it and 2.8 without), because its write and share leave in one turn. It matters only when another thread has sent the write already, which a test in virtual time shows.
- **Lazy waits follow the link's own heartbeat.** A constant of 1.5 s would outlast a short lease. A link is now overdue after 45% of the lease and not 35%, or each lost heartbeat would draw a dial.
- **Releases stay prompt on a node with 16 links or fewer,** where a few packets cost nothing and a program may be waiting for a drop.

With `loss_bursts = [1, 10]`, `lossy` had a share p99 excess of 87 ms before and after, a p99.9 of 130 and 95, and a call p99 of 128 and 94. A partition of eleven nodes and a pause of five, each of 4 s, broke nothing.

## What is left

On 1,000 machines grano sent 600,000 packets a second, where the roof is 391,000.

| Thousands a second | First sendings | Heartbeats and releases | Hand-offs' copies | Bare acknowledgements | Handshakes | Repairs |
|---|---|---|---|---|---|---|
| | 387 | 81 | 66 | 40 | 15 | 11 |

So the first sendings alone are at the roof. Heartbeats cannot be much rarer: with one every 1.6 s in place of 1.25, a 4 s outage would leave 1.2 s of the lease, and a lost heartbeat just before it none. That was not built.
The bare acknowledgements are for one-way messages and for a share's first step. Leaving them to the next echo would make a loss cost over a second, and a burst takes both copies of a share.

## On protocol 6

Single runs on four cores of a loaded machine, so only the counts are results.

| | 8971a8f | With this and [the lag](full-nodes.md) | 832e36d |
|---|---|---|---|
| `quiet-links`: packets a second | 8,970 | 4,335 | 3,908 |
| `many-nodes` at half its size | | 7,043 | 6,400 |

The gap to 832e36d is all in calls and replies, and is the ledger's heartbeats. A pause, a partition and a mute of 4 s each broke nothing and failed nothing, beside 8971a8f on the same cores.
Half of `lossy` with `loss_bursts = [1, 10]` went from 11,571 packets a second to 6,174, its share p99 excess from 102 ms to 85, and its call p99 from 139 to 91. That build had the release's other work too.
A worse pair ran at once on overloaded cores: shares went from 319 ms to 283, but calls from 299 to 418.

Two tests that were written in between failed with the first design, and both showed real faults of it.

| Test | Cause | Change | Before the port; as first built; now |
|---|---|---|---|
| `an_end_that_is_short_of_cpu_is_sent_fewer_datagrams_and_keeps_up` | A lazy datagram counted as lost once the other end spoke without acknowledging it, and took all earlier ones with it. Behind a growing queue that was every datagram, so no round trip was measured for 3.8 s. | That inference stops at the first awaited datagram that is missing too. | The slowest batch: under 4; 5.2 to 7.9; 2.9 to 4.8 s, over 11 seeds |
| `an_overload_that_is_spread_over_many_sessions_is_refused_before_they_wait_long` | A link counted as quiet by the time between its turns, so a sudden burst got no parity and asked for early acknowledgements. Undoing either cured it. The overload was probably judged later for that. | More than three datagrams at once get parity, which there covers four and is no copy. | The longest wait: 12.2 to 14.2; 14.9 to 17.8; 10.8 to 14.2 s, over 6 seeds |

The second change also spares a long reply a round trip when it loses a datagram. Our first guess for the first test, that the inference should wait longer behind a known queue, changed nothing: the queue was not yet known.

An open used to look for a keeper once its link was overdue. That is now a second later, so it goes by a missed heartbeat instead, as soon as before.

**Lazier acknowledgements did not pay.** Commit 9b6d3fc4 has both switches. The three runs shared their cores, which adds acknowledgements to each.

| `quiet-links` | Packets a second | Bare acknowledgements |
|---|---|---|
| As kept | 4,214 | 419 |
| One-way messages wait for the echo | 4,176 | 359 |
| A share with parity waits 200 ms | 4,253 | 439 |

One percent is not worth a second more for a lost one-way message.
