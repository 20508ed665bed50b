# A stranger costs no round trip

## The problem

On 1,000 machines 15% of shares named a host that the recipient's node had never met. Each waited a round trip for the handshake, so first meetings set the p99 of all shares.
`first-meetings` shows it on one machine: 45 ms over the travel time, at a round trip of 40.

A handshake's first packet can be held up or replayed, and its receiver has no echo to base a lease on. That is why it carried no frames.

## The options

| Option | Why not |
|---|---|
| Keep every link | Heartbeats grow with the square of the fleet, and a first meeting still waits. |
| Alice tells Carol to dial Bob | It saves half the wait, and costs a packet for every share. Alice does not know who has met. |
| Bob fences by a stamp and lease that Alice passes on | She can make them up, and Carol then delivers after Bob has reported a break. |
| A random token of Carol's, 16 bytes | Enough for the lease. But whoever later gets Carol's key reads every recorded flight, and can pose as Bob in one. |
| A beacon that Carol signs | 64 bytes more and a check for each share. A false beacon only costs a round trip. |
| **An X25519 beacon of Carol's, passed on with the certificate** | Chosen. Bob needs only that it was born before he had it. |

These were weighed on paper. Only the last was built.

## The rules, and what each removal breaks

Each has a `Rule`, a staged race in `first_flights.rs`, and a failure that random meetings find.

| Rule | Without it |
|---|---|
| `OnlyRedemptionsInFlight` | A ticket's `open` runs, the response is lost, Carol restarts, and it runs again. |
| `NoDeadlineInFlight` | A deadline of 1 s is counted from a beacon that is 2 s old, and the call fails for no reason. |
| `LeaseFromBeacon` | A late flight is queued, and delivered after Bob has reported the break. |
| `FreshBeacon` | A healthy link lapses as it opens, if Bob's lease is shorter than the beacon's age. |
| `FlightFindsNoLink` | A dead process's flight ends its successor's link. |
| `FlightOnce` | A call runs on a second link made by a late flight, and Bob is told *refused*. |
| `DoubtFlightFailures` | A call ran on a link that has lapsed. Its resend is *refused*, which says that it did not run. |
| `FlightFence` | Bob gives the link up and reports that. The flight then arrives. |
| `FlightAllowance` | 1,232 bytes from a forged address draw 17,643 to it. |

## Where the first rules were wrong

- **"No link with his node since the beacon's birth" refuses too much.** Idle links now end soon, so nodes often meet again within a beacon's life. What must not happen twice is one *link's* flight. Carol remembers the nonces that she has answered, for half a lease.
- **It also refuses too little.** An offer makes no link. Carol could answer one Initiation with an offer and take the flight from another, and Bob would believe the first. So an offer counts as an answer.
- **The flight cannot be sent again as it is.** Its echo is zero. On an ordinary link that lapses the lease, or else lets Carol deliver with no fence at Bob. If she did not take it, he seals the same frames again with an echo. That needs a flag in her hello.
- **Doubting every failure fails healthy calls.** After crossed dials the flight is turned down with no fault, and a cancelled call would become *outcome unknown*. Failures are kept back, and passed on as they are once the certificate is spent on this link.
- **Breaks need the fence too.** A restarted Carol's Break or Goodbye says nothing about the old process.
- **One batch is too few.** A call that is made a moment after the share arrives would wait a whole round trip. So would eight references in one message. A flight is now up to four parts, each in its own Initiations.
- **Bob need not ask for an age.** His lease is in his hello.

Breaking the flight's sessions whenever Carol had not taken it would have been simpler than doubt. But then a giver's false beacon would break other givers' shares.

## Keeping it fast

| A way to miss | What is done |
|---|---|
| A stale beacon | It is born when first sent, lasts 0.5 s as the newest, and rides on heartbeats. So it is about 3 s old at most, where 5 are allowed. |
| A reference that has just arrived | The beacon is in the batch that brings a link's first export. |
| A lost Initiation or Response | Each part goes twice, and each copy is answered. |
| A reply that passes the Response | The dialler keeps four such datagrams. |
| A large reply | What exceeds the allowance is held, not dropped, so the path does not look lossy. |
| Crossed dials | Nothing. They cost a round trip. |
| A responder with 32 Initiations waiting | Nothing. Its Cookie costs a round trip, and the meeting still counts as fast. |

Two dials and one answer in a turn only put the rest off to the next turn, which follows at once.

## What later code changed

It was first built on protocol 4, in `832e36d`, and brought onto protocol 6. Three rules had come in between.

- **A deadline is never late.** The host counts one from the batch's echo, and a flight has none. The beacon's birth takes its place, which can only be early. A flight that is sealed again also gets a new stamp, or the handshake's delay would be added to its deadlines.
- **An acknowledged refusal has been heard,** and lets the host start later messages. A doubted one has not. Bob breaks that session before he acknowledges it.
  That takes a flight that was turned down, a full quota and a redemption that waits, all at once. Withholding the acknowledgement would have ended the whole link instead.
- **A batch names the histories before it,** so sealing again rebuilds those too.

## What it gained

These are of `832e36d`. An idle machine of 32 cores, 20 s of load with `cert_ttl_s = 3`, a new seed for each run, and release builds without LTO. Medians and ranges of three runs, in ms. The first row alternated with `c7a24b3`.

| | `c7a24b3` | With first flights | Fast meetings; slow |
|---|---|---|---|
| `first-meetings`: excess on a new link, p50 | 43.5 | 2.7 (2.7-2.9) | 10,140; 11 |
| Its p99 | 45.1 | 4.5 (4.4-4.7) | |
| The same with 1% loss | | 4.5 (4.4-4.5) | 9,901; 11 |
| `quiet-links`: excess of all shares, p99 | | 2.9 (2.7-3.1) | 909; 4 |

One `quiet-links` run had a p99 of 44 among its 114 shares on new links. On a machine with a load average of 50, 3,787 of 3,803 meetings were still fast.

On protocol 6, half of `first-meetings` with 1% loss had 1,344 fast meetings and 6 slow ones, and `quiet-links` 386 and none. That machine was loaded, so its times are no results.
Initiations are now 1,184 bytes, so that a relay's envelope will fit around them. The audit has strangers again, in a short test of their own that leaves the first one's workload as it was.

## What it costs

- Each reference that is handed off takes 33 bytes more, and a link with exports 33 bytes twice a second at most. Between nodes that know each other a share took 107,143 instructions, against 106,501, in builds without LTO. A call took no more.
- A meeting is nine datagrams: two Initiations, two Responses, the reply and its copy, Bob's echo and two acknowledgements. Each side makes two more X25519 agreements.
- A host that has just died costs Bob a lease and *outcome unknown*, where it cost 2 s and *not delivered*. Alice stops passing a beacon on after half a lease, so that lasts 5 s.

The reply could ride in the Response's padding, which would save two datagrams, or about 1% of a fleet's. It was not built, since the Response would wait for a method. Bob's echo could wait for the reply and save two more.
But a slow method would then leave the link on its beacon's lease, which an outage of 4 s could outlast.

## Wrong guesses

- Ordinary random runs were expected to catch most removals. They make their few links early, so `meeting.rs` keeps making new ones. Three removals still went unseen until it had a lease of 2 s, a cut behind a throttled host, and a restart that the shadow does not excuse.
- On protocol 6, `NoDeadlineInFlight` first looked caught, by a seed that failed with the rule too. Sabotage now checks that. A caller hears of an early deadline only when it is due, so the rule needed a check of its own.
- The first test of `FlightOnce` passed without the rule. The late flight was a copy of an Initiation that Carol had answered, which the transport already ignores.
- Beacons first came from aws-lc's generator, which aborts an exiting process.
