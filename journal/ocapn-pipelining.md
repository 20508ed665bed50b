# Pipelining outwards over OCapN

## The problem

Calls on a foreign result waited for it. Through a relay that delays each packet, a chain of 14 calls took 13 or 14 round trips, to Endo
and to grano alike. Sending them to `desc:answer` makes that 1, but then order is at risk. If the result is a third party's object
or the caller's own, the peer forwards the early calls, and later ones go straight there. OCapN has no flush.

## Options

`endo/pipelining.mjs` writes 200 lines to a promise as it resolves, 25 times for each kind of peer and result.

| Option | Result |
|---|---|
| Switch to the result as soon as it comes | Built. Through Endo and back home, 25 of 25 streams were out of order. Through grano, the test in `tests/bridge.rs` failed. Third parties came out right on loopback, but nothing guarantees that. |
| Wait for the replies to the early calls | Not built. One-way messages have none, and an early call may be waiting for a later one. |
| Send a probe along the same path | Not built. At a third party it is a call that nobody made, and a function would run it. |
| Never leave the answer | Not built. The reference would not equal its object, and would break with the peer in the middle. |
| Ask for the result again, with `op:listen` | Chosen. No stream of 200 was out of order. |

The peer answers the listen after it has forwarded what came before. If the result is ours, that answer is behind those messages on
one connection. If it is a third party's, the answer is a new gift, whose deposit is behind them. Nothing runs that the program did not
send. It costs a round trip, and for a third party a second hand-off, only if a message went ahead and the result is not the peer's own.
The first gift is still withdrawn, because Endo keeps an unclaimed one.

## What failed

grano in the middle broke the rule that it relies on. It forwards through a proxy's mailbox but replied from the session, and 2 of 25
streams came home out of order. A reply that names the caller's own object now waits for that mailbox.

The first fix was wrong too, in about one run in seven of its test. Leaving the mailbox only puts a message in the session's queue,
and the reply did not go through that queue. Now it does.

## Limits

OCapN has no credit, so a sender could fill the peer with messages for a slow result until the peer ended the session. After 256 KiB
they wait here as before, where `ready()` sees them.

Calls do not follow a withdrawal. Endo waits for ever for a deposit that never comes, and grano gives up after the certificate
lifetime, which it could not do for calls that were already there.
