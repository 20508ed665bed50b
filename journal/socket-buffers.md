# One socket, and small buffers

## The problem

When 500 nodes each had 1 MiB echoed ten times by one node, 35 to 45 links broke as "silent for a whole lease". The guess was that stamps waited behind lost data.
Printing each connection's state showed something plainer: many had had nothing at all acknowledged for one or two seconds, not even a probe. A few lucky links kept windows of a megabyte,
and the host's one receive buffer was always full. It holds about a millisecond of traffic, so no sender saw a queue.

## What was tried

One run each, on 8 cores of a shared machine, so the times are rough. A bystander made a small call every 10 ms.

| | Buffers | Links broken | Time | Bystander's median, p90 and longest |
|---|---|---|---|---|
| As it was | 212,992 | 45 | 21 s | 12 ms, 95 ms, 1.3 s |
| | 4 MiB | 35 | 20 s | 22 ms, 76 ms, 3.4 s |
| Read up to 1 MiB in each turn | 212,992 | 41 | 28 s | 7 ms, 40 ms, 1.1 s |
| | 4 MiB | 3 | 35 s | 38 ms, 182 ms, 0.8 s |
| Connected sockets, of 96 KiB at least | 212,992 | 0 | 18 s | 3 ms, 7 ms, 0.2 s |
| | 4 MiB | 0 | 16 s | 2 ms, 6 ms, 0.2 s |
| **The same, of 192 KiB** | 212,992 | 0 | 17 s | 2 ms, 4 ms, 0.2 s |

I expected larger buffers or faster reading to be enough. Faster reading let more small datagrams in, and each costs nearly as much as a large one.

Two other designs were not built. The host could grant senders turns, which needs no sockets, but it would also hold up ordinary busy links on a long path whenever the buffer had overflowed once.
A fixed group of sockets under `SO_REUSEPORT` would add system calls for a node that is keeping up, and would isolate nobody. Connected sockets are what TCP had, change nothing on the wire, and cost nothing until the kernel drops a datagram.

## Thousands of uploaders

With 3,000 nodes that each uploaded 1 MiB again and again, two more faults showed. A host that had been short of CPU found thousands of links overdue, dialled them all in one turn, and read nothing for seconds. A turn now makes two dials.

Then 92 links still broke. Each one's socket was read once a second, and had room only for the first datagram after that, so every probe was dropped. The probes held the oldest pieces, and passed them from one to the next.
An acknowledgement now takes the pieces back from unanswered probes, and the oldest go first.

## A caller who is taken for an uploader

A bystander that called every millisecond still waited 3 to 10 s in `micro bystander --stress incast`, and once lost its link. After one hiccup its datagram was large enough to earn it a socket of its own.
Each socket gave 16 datagrams in its turn. That is 140 kB for an uploader and 2 kB for a caller, who then fell further behind in every round. Runs on a busy machine:

| | The bystander's longest wait |
|---|---|
| 16 datagrams in a turn | 3.2, 3.9, 4.6, 6.8 and 9.1 s |
| Sockets that had little last time go first | 0.04 and 0.7 s |
| That, and waiting output takes turns with output that is due | 1.4, 3.6, 8.6 and 10 s |
| **Those, and a turn lasts for 128 KiB** | 28, 64, 67 and 77 ms |

The second row looked like the fix, and was luck: once behind, a caller no longer had little. Printing its round trip, which grew with no loss, showed that.

## The send buffer

A datagram that awaits ARP is charged to its socket for up to 3 s, so 60 dials of absent hosts fill a stock buffer. A second socket for dials would fill just the same, and shut out dials of hosts that are there.
Probes on links whose hosts have gone, and answers to forged addresses, would each need sorting too. Replacing whichever socket is full needs no sorting. The queue in front of a slow device is then bounded by the device and the windows, as it is with large buffers.

## Left

Uploaders still lose a fifth of their datagrams in their own buffers, because the queue varies too much to count as one. Before Linux 6.13 the kernel searches a port's connected sockets one by one, which was not measured.
Senders beyond the limit on sockets share the first one.
