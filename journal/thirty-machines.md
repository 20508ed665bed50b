# Datagrams on thirty machines

## The problem

The datagram transport was tuned behind the bench's own relay, where all nodes share one kernel and one clock. It had to be seen on separate machines, beside the release.
[earlier-fleets.md](earlier-fleets.md#thirty-machines-with-delay-and-loss) has the method and the medians.

## Every run

Times are in ms. For `first-meetings` the excess is that of shares on new links.

| Workload | Seed | Build | Excess p50 / p99 / p99.9 | Call p99 | Cores |
|---|---|---|---|---|---|
| `federation` | 131 | 0.1.0 | 1.3 / 40.4 / 73.7 | 94 | 13.85 |
| `federation` | 131 | datagrams | 0.5 / 6.0 / 14.2 | 57 | 15.38 |
| `federation` | 132 | 0.1.0 | 1.0 / 39.4 / 68.6 | 92 | 13.52 |
| `federation` | 132 | datagrams | 0.6 / 6.3 / 18.9 | 57 | 15.49 |
| `federation` | 133 | 0.1.0 | 1.0 / 38.9 / 69.6 | 92 | 13.44 |
| `federation` | 133 | datagrams | 0.5 / 5.2 / 19.7 | 56 | 15.12 |
| `lossy` | 101 | 0.1.0 | 0.4 / 4.4 / 43.0 | 145 | 1.61 |
| `lossy` | 101 | datagrams | 0.7 / 2.9 / 4.5 | 42 | 2.15 |
| `lossy` | 102 | 0.1.0 | 0.2 / 2.0 / 3.9 | 150 | 1.54 |
| `lossy` | 102 | datagrams | 0.6 / 2.7 / 4.5 | 42 | 2.16 |
| `lossy` | 103 | 0.1.0 | 0.3 / 2.5 / 41.5 | 145 | 1.55 |
| `lossy` | 103 | datagrams | 0.6 / 2.8 / 5.1 | 42 | 2.07 |
| `write-then-share` | 111 | 0.1.0 | 0.2 / 2.1 / 40.4 | 147 | 1.52 |
| `write-then-share` | 111 | datagrams | 0.7 / 2.9 / 4.9 | 43 | 2.14 |
| `write-then-share` | 112 | 0.1.0 | 0.3 / 2.2 / 33.8 | 137 | 1.62 |
| `write-then-share` | 112 | datagrams | 0.7 / 2.8 / 4.7 | 42 | 2.17 |
| `write-then-share` | 113 | 0.1.0 | 0.3 / 2.6 / 39.9 | 135 | 1.56 |
| `write-then-share` | 113 | datagrams | 0.8 / 3.7 / 6.7 | 44 | 2.16 |
| `first-meetings` | 121* | 0.1.0 | 120.8 / 372.7 / 607.2 | 287 | 4.30 |
| `first-meetings` | 121 | datagrams | 44.0 / 52.2 / 55.8 | 42 | 6.04 |
| `first-meetings` | 122 | 0.1.0 | 120.8 / 385.0 / 629.3 | 287 | 4.23 |
| `first-meetings` | 122 | datagrams | 43.5 / 51.7 / 56.8 | 42 | 5.71 |
| `first-meetings` | 123 | 0.1.0 | 120.8 / 372.7 / 622.6 | 291 | 4.33 |
| `first-meetings` | 123 | datagrams | 43.5 / 51.7 / 54.3 | 42 | 5.67 |
| `first-meetings` | 124 | 0.1.0 | 120.8 / 372.7 / 622.6 | 287 | 4.13 |
| `first-meetings` | 124 | datagrams | 43.0 / 51.7 / 53.8 | 42 | 5.40 |

\* Invalid, because setup ran a second past the start. Later runs allowed 28 s for it instead of 22, and the medians leave out both runs of this seed.

`micro bulk` gave 16.8, 17.1 and 13.7 MB/s with the release, and then 80.1, 77.0 and 84.6 MB/s on the same three pairs of machines.

## Wrong guesses

- From one-core machines we expected to have to halve `federation`. With four cores each, both builds carried its full rates, and the busiest node of the new one took 0.7 cores.
- The release's p99 excess was 39 ms here, against 166 ms on one machine with 12 nodes. Our reading, not tested, is that with 30 nodes each link carries a sixth as much, so its two connections seldom stall together.
- With 30 nodes, nearly every first meeting would fall in the warm-up. So that workload ran six nodes on each machine.

## What these runs replace

On 250 one-core machines, with three regions, 0.5% loss and faults, release 0.1.0 gave bystanders a p99 excess of 55 ms. A bare TCP echo gave 71 ms, on 240 of the same machines without faults (239 reported).
The 750 shares to a machine never met had a median excess of 60 ms and a p99 of 1.0 s. Once a lost dial was repeated sooner, 691 such shares had 75 ms and 0.46 s, on slower machines.
