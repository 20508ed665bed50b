# Which thread runs a job

## The problem

At `baseline` a node had one queue of jobs, and did not grow with its cores: with 1, 2, 4 and 8 callers on as many host cores, `grano bench micro cores` gave 1.96, 2.2, 2.2 and 3.2 million calls a second.
With one tenant as the target it *fell*, from 1.8 million to 0.75 million at 16. Every worker took the same peer's next message, and they queued on its inbox.

## Options

All figures are single runs on a 32-core virtual machine that was also compiling, so only the large differences mean anything.

| | Commit | 4 cores | 8 cores | One tenant, 8 cores |
|---|---|---|---|---|
| One shared queue | `fb4c760` | 2.2 M | 3.2 M | 1.0 M at 4 cores, 0.75 M at 16 |
| A queue for each thread; jobs move only if it is stuck | `1ee479a`, with the driver of `59b53b2` | 1.8 M | 1.7 M | 1.7 M |
| The same, and an idle thread takes half from one that is behind | `59b53b2` | 1.8 M | 2.6 M | 1.6 M |
| The same, and full packets are not held | `99f6892` | 3.9 M | 6.1 M | 2.2 M |

A true thread-per-core design, with tables and links sharded by thread, was not built. It multiplies the links between two nodes by both shard counts, and packets are the main job's largest cost.
The second row is its scheduling half, and shows its weakness: a busy peer stays on the thread that first saw it, and all of them ended up on one. Running more nodes gives the sharded layout to whoever wants it.

## The choice

A queue for each thread, with stealing. A peer's turns stay on one thread unless they take over 10 µs each, in which case any thread may serve it.

## Wrong guesses

- I took the flat curve for lock contention. Most of it was the flush policy: a closed loop kept over 70% of its rate while its output was held, so the holding never stopped, and the node was never busy enough to call a second thread.
- "Call another worker when behind" gave nodes with 45 to 54 threads on a loaded machine, each with its own heap: 6.1 GB for the main job. A worker now calls help only if it has had a full core itself.
- A variant of the main job with one very hot tenant (skew 1.3, 60% of traffic on one object, 51,000 shares a second) collapsed, with over half a million errors. Three causes, found in this order:
  signatures were checked while the connection was locked, so replies waited behind them; each arriving message rescanned every barrier on its export; and twenty workers queued on the same few locks.
  Checks are now jobs, barriers are sorted, and a worker that gets under half a core while others are awake parks. That run now has no errors and a p99 of 51 ms. Only the last change removed the errors.

## Ten times the main job

`brindlewood-x10.toml` is a miss. On an idle 32-core virtual machine it reached 194,000 shares and 1.0 million of its 3 million messages a second, on 26 cores, and refused the rest. No promise was broken.
The profile is flat apart from Ed25519, at about 25%; the kernel has 17%. The changes above were the two serious attempts. Scaling the main job's cost linearly gives over 40 cores, so it needs cheaper messages and not a better scheduler.

Four times the main job is carried without errors on 16 cores, but with a p99 of 34 ms and a median of 5 ms. Each node then needs just over one core. My guess, not tested, is that
a second worker is called too late, after 2 ms of saturation, and parks too soon. [The cause was another](several-workers.md).
