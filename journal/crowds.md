# A node with a crowd

Each browser tab is a link. In 0.5.0 a node refused more than 16,384, admitted 500 a second, and spent half a core on 10,000 idle ones. At its limit it gave its keepers' links away (9.44).
The aim was 100,000 idle clients on one core at 20 kB each, and 5,000 admitted a second. **That is not reached.** This page says what is, and what stands in the way. [The next round](crowds-on-workers.md) went on from here.

All figures are from `grano bench crowd` in `--release` builds, over loopback, with the node on one core of an AMD EPYC virtual machine and the clients on 13 others. Other builds kept the rest of the machine full meanwhile.
Each is **one run**, so trust counts and ratios more than rates. A process could open 20,000 files, so WebSockets stop at 18,000, and larger crowds use UDP.

## Room

Links are now bounded by bytes: 16 KiB each, 4 KiB more for a WebSocket with whatever it has queued, and 32 KiB for a TCP connection. They may take as much again as `memory_budget`.
Charging them to its half for tables would have needed no new rule, but the default would then have held about 30,000, and a crowd would have taken tenants' room for references.

- **Nothing is evicted.** Eviction scanned every link for each handshake, and could not tell a keeper from a stranger. An idle link already ends by agreement within a second when a node is nearly full. A stranger who refuses to agree could as well hold a reference. So it was deleted.
- **Keepers and the fleet are known by their keys,** and always get in.
- **An operator has no fixed key.** Deriving one from the admin file would make two commands replace each other's link, and trusting loopback would trust every page behind a local proxy. So a hello may carry a pass that is derived from the admin secret.
- **A refusal says when to return,** and the client's node remembers that. So a program's own retry loop costs the full node nothing.

The connected UDP sockets of heavy senders are still not counted. Only their limits are known, not their use, and counting those would turn clients away from a small node during any upload.

## Deadlines

A tick did about twenty things for each link, from as many modules. Two designs were weighed:

| | Each module sets a timer | The deadline is computed from the tables |
|---|---|---|
| Where a mistake can be made | Every place that adds a row | One function |
| Cost | Least | About fifty loads after each step on a resting link |
| Can a test find a forgotten one? | Only by its late effect | Yes: tick the resting link anyway, and see that nothing changes |

The second was built, in `steps/rest.rs`. A link with traffic is awake, and pays two comparisons a step. The simulator does that extra tick on half of its machines. The others run the real schedule, since the extra tick would hide whatever the comparison leaves out.
Taking out either `StepsReviewRest` or `RestEndsWithPins` is caught by seed 0. The check has also caught a real slip: a step that was left for a link's owner ended without the review (`--threads`, seed 76102).
Due links are ticked 256 at a time. The transport's scan of all connections each second, and that of all WebSockets each tick, got deadlines too. The scan of TCP connections remains.

| 18,000 idle WebSockets (`fe4c92a1`, seed 7601) | Cores | The last is in after |
|---|---|---|
| Every link ticked, as before | 0.70 | over 15.2 s |
| Deadlines | 0.36 to 0.38 | 13.3 s |

## Patience

The guess was that a node which is behind need only say so, as it already does for dear packets. But a node that has stalled says nothing. And silence multiplies a link's packets tenfold: a heartbeat every 0.5 s, a padded probe every 250 ms, and then a handshake.
So it has to be agreed beforehand. A node's first 2,048 links stay eager, which bounds the multiplication, and its hello makes the others [patient](../docs/transport.md#crowds).

| The same node, frozen for 4 s | Clients whose link broke | Datagrams a second, over the next lease |
|---|---|---|
| All eager | 17,852 of 18,000. Ten seconds later 507 were in. | 113,000 |
| Patient | 0 | 26,700 |

The price: on a patient link a lost datagram is probed for after 100 ms at the soonest, `keep_open` turns to a keeper 2 s later, and an outage of 4 s leaves about two tries each way in place of ten.
A longer heartbeat was rejected by arithmetic. At a third of the lease, an echo is due 5 s after its stamp, and an outage of 4 s then leaves one probe.

A page still dials a second WebSocket after 3 s of silence, whatever its link is. The benchmark's clients do not, so that load is unmeasured.

## Arriving

With the limit of 500 handshakes a second lifted, 100,000 clients arriving at 5,000 a second **collapsed the node** (`fe4c92a1`, UDP). About 16,000 were in at any time, and 11,000 links broke in the first minute.
Those who waited dialled again about every second, so their load grew with the queue. A third of the core went on two linear searches of the 1,024 waiting initiations, and only 7% on key agreement.

Three changes followed. The queue has indexes. A dialler who would wait behind 128 is told when to return, so refusing costs a bounded part of the core. And handshakes nearly stop while live links have input waiting, so a node stops filling when its core is full.

They were made together, so their gains are not known apart. While over 8 wait, up to three spare threads also do the key agreement.

| `c4c442db` | Result |
|---|---|
| The same 100,000 over UDP, one core (seed 7602) | No link broke, and no client had an error. 47,006 were in after 50 s, and then 500 more each second. |
| 18,000 WebSockets from one address, one core (seed 7603) | All in after 17.6 s, and back 24 s after a kill. Idle: 0.39 cores. |
| The same, each following one document, with a line a second | 72,000 of 72,000 lines, at about 69 µs each. p99 was 2.0 s, and 3.5 s after the restart. |
| 40,000 over UDP, two nodes of three cores, two tickets each (seed 7604) | All in after 8.9 s: 2,250 a second on each node. Idle: 0.46 and 0.53 cores. |
| The same, with 2,000 shares a second and 10 lines | 8,002 shares and no error. p50 was 27 ms and p99 623 ms. The clients' own turns were 158 ms late at p99, so this is partly the benchmark's. |

The first row of WebSockets is slower than the 13.3 s above, where clients came at 2,500 a second and none was put off. So a Later may leave the queue empty at times: the node used 0.91 cores.

## Memory

A WebSocket client that follows a document took 34 kB at `097c3531`. The WebSocket library kept a read and a write buffer for each connection, so only its frame headers are used now, and buffers exist only while a frame is incomplete.
A count of live allocations then showed a `Link` of 6,272 bytes with room for uploads that it never has, a page of 16 names for its two, and queues that had been emptied. With those trimmed it takes 21 kB, beside about 4 kB in the kernel.

## Where the time goes, and what stands in the way

| Of the node's one full core (`c4c442db`, 100,000 over UDP) | 5 s in | 40 s in, with about 40,000 links |
|---|---|---|
| The kernel | 40% | 34% |
| Key agreement and signatures | 24% | 8% |
| `grano-proto` | 9% | 23% |
| `grano-transport` | 5% | 12% |

- **Idling.** A lease of 10 s takes 0.83 datagrams a second for each link, so 100,000 on one core leave 12 µs for each. They take 24 to 28 µs at 20,000 links, of which the kernel has over two fifths, with its wake-ups. The rest is spread thinly: no function of ours has 3%, and those at the top are the first to touch a link's memory. A full core sleeps less, and so pays less: it held 50,746 over UDP while it was still admitting and refusing others. Where it would stop was not measured.
  Next to try: send a tick's heartbeats in one system call, and keep what a heartbeat touches in two cache lines, so that it needs no full tick. Beyond that only a longer lease for clients helps.
- **Admitting.** 5,000 a second leave 200 µs each. A WebSocket client takes about 0.7 to 0.9 ms, with its ticket, its first call and the heartbeats of those before it. Its cryptography alone is about 120 µs. After a restart a client also spends one whole handshake to learn that its link is over.
- **Fan-out** is still one long poll for each follower and line: 69 µs against an aim of 20.
- **WebSockets and relayed links still stay on the first worker,** so further cores help them only with handshakes.

NATS was not run again. Earlier it took 25 kB and 0.4 ms for each WebSocket, 23 µs for each line, and next to nothing while idle, since it pings only every two minutes.
