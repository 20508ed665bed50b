# Pushing a stream's items

A follower asked for each line with a call. That was three datagrams (the reply, the next call and its acknowledgement), an answer's row, a task and a turn, and it kept the link awake for some ticks.
The aim was 20 µs for each follower, and 50,000 of them within a second. **The second is met on four cores, and the first is not.**

## Options

| | Why not |
|---|---|
| Keep several calls of `next` waiting | Each item still costs a call, and each waiting call about 2 kB. |
| One-way messages to a listener | Each needs its `Started`, a stop would wait for every tab, and a gate on another node needs warrants. It adds an import for each follower. |
| A flag in the call | Every call would grow, and a reader cannot add an argument, since anybody may implement `next`. |
| **Parts of an answer** | |

The reader sends Listen behind her call, with 16 KiB of credit. The source then writes each small batch as a Part, and keeps the call. Whatever is not plain, such as references, an end, an error or no more credit, ends the call as before.
So revocation, moves and failures needed no new rule: a part leaves only if a reply could, and a source that knows nothing of this ignores the frame. The bindings only say which reference is a stream, and the core does the rest.

Two things nearly went wrong. A guard at the *reader's* node is checked only when she calls, so a guarded call must not listen. And a first plan pushed only `Log::follow` itself, but the stock document maps that stream, as most programs will. So any stream that has had to wait pushes.

**Not coded once.** Each follower still clones and encodes the item. For the benchmark's line that does not show in the profile, where no function of `grano` has 0.5%. A large item with many fields would gain, and was not measured.

## Results

`bench crowd --documents 1 --shares 0`, in `--release` builds on ten cores of a busy virtual machine. Each is one run.

| | Build | Node's cores | p50 | p99 | CPU for each, heartbeats included |
|---|---|---|---|---|---|
| 18,000 WebSockets, 2 lines a second (seed 53700) | `cbb0bd26` | 1 | 1,606 ms | 2,392 ms | 42 µs |
| The same | `fecf057a` | 1 | 836 ms | 1,475 ms | 32 µs |
| The same, with only [workers](crowds-on-workers.md) (53702) | `852ff4f9` | 4 | 442 ms | 909 ms | 89 µs |
| 50,000 over UDP, a line a second (53708) | `93ec0194` | 4 | 287 ms | 729 ms | 51 µs |

The 69 µs of [the earlier page](crowds.md) was at one line a second, where heartbeats are a larger part. The first two rows saturate the core. The second also has WebSockets that send no lone acknowledgements, so the two gains are not known apart.

## What stands in the way

In the second row the kernel has 46% of the time, or 15 µs, and 17% of all is waking the receiver, which loopback charges to the sender. `grano-proto` has 20%, thinly spread over first touches of each link's 5 kB.
Over UDP each Part drew an acknowledgement in these builds. NATS took 23 µs here earlier, without encryption.

**Cost.** Each call of `next` has 5 bytes more, and a reader may hold 16 KiB that she has not asked for one by one. A Part that is lost is repaired only as soon as a one-way message is, which may take 1.5 s.
