# Where the port misses its goals

[The port's first timing](the-port-measured.md) missed several goals for packets and waits. These are single runs on four cores of a heavily loaded machine, so only the counts are results. Commit bbc4ea4e has the switches.

## `quiet-links`: a quarter of its packets are the checker's

| | Packets a second |
|---|---|
| Before | 4,446 |
| With the keepers taking turns at heartbeats | 4,169 |
| The same without the checker's diaries, probes and drills | 3,185 |
| With those, and almost no messages or shares | 1,877 |

The goal is 3,500. Each node's diary is opened and saved once a second, and its drills run every 5 s, whatever the load. They stay, since the goal is for a run that is checked.

## `many-nodes`: the links' heartbeats

It sent 16,700 packets a second, against a goal of 13,000. Of those, 9,250 were upkeep: a link sends 0.8 heartbeats a second. The workload's own calls and replies are 4,000.
The goal would take a heartbeat every 2.1 s in place of 1.25, and [an outage of 4 s leaves no room for that](quiet-links.md). It was not tried.

## `first-meetings`: a call's tail is the price of not copying it

At 1% loss each way, 2% of calls lose a packet, so their p99 is a repair: two round trips and 12 ms. At half the workload's size:

| Sent twice | Packets a second | Call p99, ms |
|---|---|---|
| **Hand-offs** | 5,724 | 97 |
| And calls | 7,304 | 81 |
| Everything | 8,854 | 63 |

Copying only the calls leaves 1% to be repaired, which is just the p99. Small machines are short of packets, so nothing changed.

## Not traced

The share p99 on a new link, and that of `brindlewood`, differ from their goals by a millisecond or two. This machine's noise was ten times that. Ticks of 400, 200 and 50 µs showed nothing.
