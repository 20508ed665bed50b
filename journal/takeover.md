# Takeover is on by default

## The problem

Keepers make tickets outlive a disk. They can also serve a node's peers while it is down, but then a home must
stop serving tickets whenever it hears from neither keeper, since it cannot tell that from being deposed. Both
behaviours are built, and `.takeover(false)` picks the second.

## Measurements

Two groups of three, one of each kind, ran side by side on the same three 2-core virtual machines, so the same
faults struck both. Each had 32 clients minting, saving and revoking flat out from a fourth machine
(`grano bench ledger endure`). A prober opened a ticket and called through it every 50 ms. One run.

| Fault, 20 s each | No ticket answered, with takeover | Without |
|---|---|---|
| The home loses power | 5.9 s | 21.0 s |
| The home is cut off from everyone | 5.9 s | 20.2 s |
| The home is cut off from its keepers, and the client reaches all | 3.6 s | none |
| The home and the client are cut off from the keepers | 17.7 s | none |
| Total | 33.1 s | 41.2 s |
| Acknowledged mints, over the whole run | 159,246 | 97,868 |
| Failed operations | 256 | 64 |

Two 4 s partitions and a 4 s pause of the home failed no operation in either group.

On one busy machine, with members killed for 14 s (`grano bench ledger speed`), a dead home cost 5.9 s with
takeover and 14.7 s without. Two dead keepers cost 12.2 s with it and nothing without.

## The choice

On. Without it, one dead machine takes its tickets down until someone repairs it. With it, the outage that has no
bound needs two keepers to be out of reach at once, and writes stop then either way. It also fails more calls,
because each move breaks references. A site whose clients sit beside the home, with keepers across an unreliable
link, is the fourth row and should turn it off.

## Durability on separate machines

With takeover on and 128 clients for 170 s, power was cut (unsynced writes dropped) to the home, to a keeper, and
twice to all three. Then the home's machine was destroyed, and replaced by an empty one. All 1,014,232 mints,
413,301 revocations and 856,056 saves that had been acknowledged held. Tickets were silent for 5.9, 3.8, 3.7 and
6.0 s, and for 0.7 s once more, 10 s after the machine was destroyed. That last gap is unexplained.

## What those runs missed

They all passed with a race still in the code. An open read a grant's record under a lock and stalled. A
revocation committed and dropped its closed gate without that lock, so the open made a new, open gate. The
checker's clients never opened a ticket while revoking it (they do now). An integration test that
does failed once on a loaded machine. The gate is now dropped under the lock, and a unit test holds the lock to
force that order.
