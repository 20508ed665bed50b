# Packets on one-core machines

## The problem

The first run of Brindlewood on 100 machines (90 with one core, 10 with four) had a share p99 of 901 ms and 2,534
bystander errors, while the median node's process used 0.17 of its core. The machine's counters told the rest: 66% busy
and 22% stolen by its host, with 15,000 TCP segments a second leaving, the tunnel's included. A bare echo of the same
traffic was also saturated, at a p99 of 90 ms. Output was held for 1 ms to share packets, but each of a node's 99 links
carries a message only every 17 ms or so, and so nothing was shared.

## Options

One run each, on the same machines. Hand-off traffic is never held.

| Hold for ordinary output | Share p50 / p99, ms | Call p50 / p99, ms | Segments a second | Errors |
|---|---|---|---|---|
| 1 ms | 26 / 901 | 17 / 307 | 15,500 | 2,534 |
| 25 ms, fixed | 5.4 / 61 | 43 / 88 | 10,500 | 0 |
| 60 ms, fixed | 5.4 / 47 | 74 / 137 | 9,400 | 0 |
| Bare echo, none | 19 / 90 | 8.7 / 71 | 20,000 | |

The fixed holds were a two-line patch and were not committed. Their runs had a loose bound on the clock error, 101 and
185 ms, because the clock's own pings were held too. A quick exchange from before the load is now kept, aged at 50 ppm,
and the bound is 6 to 9 ms.

A fixed hold makes every call slow on machines that do not need it. A budget of packets for each core has the same fault,
since a packet costs ten times more on some machines than on others. Our own CPU time is no guide either, because most
of the cost is outside the process. We chose the lateness of the 100 ms tick: while it is late on a node that sends many
packets over many links, the hold doubles, up to 32 ms, and it decays when the tick is punctual.

On another set of 100 machines that gave 3.0 / 57 ms for shares and 6.2 / 55 ms for calls, with no errors, against an
echo of 3.6 / 61 ms. It also held 1.5 times the load. That set was faster, and its large nodes had eight cores, so these
figures do not say how much of the gain over the first row is the hold's. Only the table does.

## Wrong guesses

- The p99 doubled or tripled in every second second, and we suspected the pacer, which measures afresh every 2 s. An idle
  machine showed the same rhythm: the tunnel sends 2,500 segments every 2 s.
- Spikes at the tenth and the last second were our own sampling script starting on every machine at once.

## What the faults found

Both of the first two fault runs on 250 machines had one violation of P5: a good ticket refused with "the peer opens no
tickets". A keeper adds a peer and then gives it its root object, and a leaving peer loses its root first. An open that
arrived without a root got a refusal, which is final. It now gets "not delivered", so the opener keeps searching. The
same workload and seed then passed. Tests on one machine had not hit that window.

What happens beyond this point is in `swamped-machines.md`.
