# One owner for the sockets

## The problem

Every worker could touch every connection, so each connection and route had a lock, and the number of workers followed the CPU used. With all tables behind one lock,
a second worker on the sockets has little to gain. And 16 stand-ins, open to any tenant, let 32 blocking methods freeze a node.

## The choice

One thread owns the sockets, so connections and routes are plain structs. It lets go of them while it runs jobs, and a watchdog names a new owner if it stays away.
The pool has one thread more than may run jobs, which replaces the standby's separate code for keeping leases alive. A thread that comes back from a slow job simply parks.

A helper joins only for a backlog of jobs that take 5 µs or more. That bound is a guess at where a job's time outside the lock outweighs its time inside, and was not tuned. Cheap calls therefore do not spread over cores.
On the old core, through an adapter, `grano bench micro cores` gave 2.1 million calls a second on 1.0 core, where the release gave 3.0 million on 2.6 (single runs, a shared machine).

## Keeping the new owner off the old one's core

A call was timed 200 µs after another tenant began a 10 ms computation, 300 times in each of three runs, on a shared machine.

| | p50, µs | p90, µs | p99, ms |
|---|---|---|---|
| The woken thread avoids its waker's core | 299, 268, 251 | 363, 354, 317 | 0.44, 5.7, 0.40 |
| It does not | 251, 277, 296 | 325, 1,422, 374 | 0.42, 6.5, 1.0 |

That is inside the noise. It stays for the sake of helpers, where [the effect was large](several-workers.md).

## The size

I expected the runtime to be much shorter than the driver that it replaced. Without tests it is about 3,300 lines against 3,500. Threads, timers and the rule for output lost a fifth.
TLS, dialling and loss keep their behaviour and their length, and looking names up through a library takes more lines than a blocking call on a thread did.
