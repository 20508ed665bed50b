# The transport under packet loss

This was the choice for release 0.1.0. [Datagrams](datagrams.md) replaced it.

## The problem

A share is three packets, so at 1% loss one share in 30 loses one, and recovery sets the p99. On `lossy.toml` plain TCP gave a
p99 excess of 166 ms. The target was 60 ms and then 10 ms, at no cost in cores on a clean network.

## Options

All were built. Each figure is the median and range of three runs of `lossy.toml`, cut to 35 s and 60,000 objects, with the
five running side by side on an otherwise idle 32-core AMD EPYC virtual machine. Times are in ms.

| Transport | Excess p99 | Excess p99.9 | Call p99 | Cores | Packets |
|---|---|---|---|---|---|
| TCP | 166 (162-168) | 332 (324-340) | 162 | 1.16 | 563,000 |
| TCP, retransmission floor of 12 ms (`af282fd`) | 98 (97-99) | 154 (154-162) | 121 | 1.15 | 615,000 |
| QUIC on quinn-proto, acknowledgements within 5 ms (`d1aba95`) | 89 (89-90) | 122 (101-141) | 129 | 1.84 | 548,000 |
| **TCP, urgent batches repeated on a second connection** | **2.0 (1.9-4.1)** | 20 (16-40) | 152 | 1.21 | 675,000 |
| The same, with the lower floor | 2.0 (1.9-4.0) | 8 (4-9) | 119 | 1.20 | 731,000 |

Sooner probes cannot reach the target, because any retransmission waits a round trip first. Only a copy that is already on its
way can. On a clean network (`brindlewood.toml` cut to 15 s and 600,000 objects, on 16 cores, three alternating runs) QUIC took
6.55 cores (6.46-6.62) against TCP's 5.94 (5.82-5.94), and one call at a time took 129 µs against 102.

## The choice

Repeats on a second TCP connection. Batches are numbered and duplicates ignored already, the kernel does the congestion
control, and rustls the cryptography. The spare opens only once the node has seen loss, so a clean network pays nothing, and the
first three seconds of loss are unprotected. Loss is pooled over a node's links, because a quiet link alone would lose a
packet only every few seconds or minutes, and each would learn by being hit.

The lower floor was left out. It helps the p99.9 and ordinary calls, but not the p99. It costs 8% more packets, which small
machines are shortest of, and it needs a recent kernel. QUIC with repeats in datagrams was not built, since QUIC had already
lost on cores. It would have saved one of the three round trips of a first contact.

## Congestion control, and a wrong guess

BBR, this kernel's default, stalls a busy link when it probes for the round trip: a bare echo of `strangers.toml` had a p99 excess
of 104 ms with BBR and 1.1 ms with Reno. So Reno was set on every socket, and taken to be safe. It was not. With `lossy.toml` on 6
nodes at 60,000 messages and 2,000 shares a second, the load is more than Reno carries at 1% loss. One run each, on a busy machine:

| Congestion control | Excess p50 | Excess p99 | Broken references |
|---|---|---|---|
| Reno | 1,704 | failed | 6,724 |
| BBR | 47 | 496 | 0 |
| Reno, then BBR on a connection that loss is starving (at a higher priority) | 3.6 | 109 | 0 |

That p99 is the remaining weakness. With hundreds of packets in each lossy round trip, two ordered streams are often blocked at once.
