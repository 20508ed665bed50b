# Spinning in a quick conversation

## The problem

One call at a time from a tokio task took 186 µs on loopback. Four threads wake in turn, and each wake-up takes about 40 µs in a virtual machine.

## Options

Sending from the caller's own thread would save one wake-up of the four, and needs the sockets to have two owners. It was not built. Spinning saves three, but must not cost a node that has ordinary traffic.
So the owner spins only after eight waits in a row of under 150 µs, and for no longer than that. Spins that fail double the streak that is needed, which covers two nodes on one core. It does not yield while
it spins, since a thread that yields on a busy machine waits for a whole time slice.

`grano bench micro call`, one run each, without LTO, on cores of their own on a shared machine:

| | Sleeping | Spinning |
|---|---|---|
| From a tokio task: median, and CPU for each call | 186 and 152 µs | 65 and 158 µs |
| Calls a second from 4, 16 and 64 such tasks | 20,000, 72,000, 220,000 | 50,000, 215,000, 363,000 |
| From a node's own task: median, and CPU | 95 and 81 µs | 19 and 41 µs |
| The same with both nodes on one core: median | 29 µs | 24 µs |

A call costs no more CPU than before, because a wake-up costs as much as the wait. But a program that calls in a tight loop now keeps a core of each node fully busy, where it kept half.
