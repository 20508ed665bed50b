# Delay, loss and cuts on one machine

## The problem

Workloads ask for round trips, real packet loss and silent cuts between up to 250 processes, beneath whatever transport
the runtime uses. The development kernel has no netem. The harness must not touch the machine's own network, and must
leave nothing behind when it is killed.

## Options

| Option | Outcome |
|---|---|
| A TCP proxy | Not built. It ends the connection, so it cannot lose a packet, and it does not carry UDP. |
| One namespace, with nftables for loss and cuts | Not built. It needs the `nft` program and cannot delay. A dialling socket has no address of its own, so the sender would have to be told by cgroup or user. |
| veth pairs, a bridge and `wirefilter` | Not built. Two more processes for each node, and one delay for each link instead of each pair. |
| A namespace and a TUN device for each node, relayed by threads | Chosen. The device says who sent a packet, and one table decides its fate. |

The namespaces have no names, so they vanish with their processes. Nodes have addresses in 127/8, so a process that
somehow started outside its namespace still could not send anything off the machine. Without loss, a train of TCP
segments crosses as one packet. With loss that offload is off, so that 1,500-byte packets are lost one by one.

## What it costs

`grano bench echo`, 20 s, on 32 cores that were also compiling:

| Workload | Packets a second | MB/s | Relay cores | 99% of packets late by under | Median excess of three hops |
|---|---|---|---|---|---|
| `strangers.toml` | 459,000 | 49 | 5.5 | 0.51 ms | 0.55 ms |
| `bulk.toml` | 209,000 | 249 | 3.8 | 0.51 ms | 0.50 ms |
| `lossy.toml` | 15,000 | 1.6 | 0.7 | 1.0 ms | 0.44 ms |

No packet overflowed a queue. Writing to a TUN device runs the receiver's half of TCP on the writing thread, so that
part of the kernel's work counts under the relay and not in a report's `cores`.

## What surprised us

With no loss at all, the first bare echo had a p99 excess above 100 ms, while the relay reported 99% of packets within
0.26 ms of their time. The cause was the machine's default congestion control, BBR. We changed only that:

| p99 excess, ms | BBR | CUBIC | Reno |
|---|---|---|---|
| `strangers.toml` | 104 | 5.1 | 1.1 |
| `bulk.toml` | 160 | 4.9 | 2.1 |
| `lossy.toml` | 168 | 176 | 233 |

One run each. Our reading, not traced, is that BBR's periodic probe for the round trip shrinks the window to four
packets, which many small writes exhaust at once. The echo and the runtime now ask for Reno.

Setting the device's queue length with an `ioctl` worked as root and failed in a user namespace. Netlink works in both.

## Awkward networks, for a datagram transport

Each of these had a simpler model that would have tested the wrong thing. The simpler ones were not built.

| Condition | Simpler model | Why not | Chosen |
|---|---|---|---|
| Bursts | A chain that steps once for each packet, as netem's does | On a quiet link one burst would swallow every retransmission, however far apart. | Bursts last a time, so spacing a repeat helps, as it does on a real path. |
| NAT | Rewrite every source port | A node that is dialled would answer from another port, which no port forward does. | One mapping for each remote socket, and forwarded ports answer as themselves. |
| A narrow path | Drop large TCP segments too | The kernel's TCP would hang, and say nothing about grano. | TCP's segment size is clamped. UDP must find out for itself. |
| Counting packets | The relay's count, or the protocols' own | Plain loopback has no relay. The kernel counts a TCP train as its segments, but a UDP train as one. | The devices' counts, with plain loopback in a namespace of its own. |
| The slowest shares | The slowest 40 | At 20,000 shares a second, one stall fills the list. | At most one for each recipient's node and second. |

Jitter ended the one queue for each delay, so packets in flight are now in one ordered map. Twelve senders of bare 700-byte datagrams, with the delays and
loss of `federation.toml`, put 165,000 packets a second through it. The relay took 1.3 cores and dropped none of its own accord (one run of 4 s, on a machine too busy to judge lateness).
