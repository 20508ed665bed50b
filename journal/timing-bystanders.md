# Timing a bystander beside a stress

## The problem

One tenant's removal froze a gateway for 17.8 s, and no benchmark showed it. The tests that found such faults ran all nodes in one process, and timed one call at a time.
A closed loop counts a long stall once, and a shared process hides which node stalled.

## What was chosen

`micro bystander` has three processes. The one that times does nothing else, and calls every millisecond without waiting. A stall can be at the host, at the client or on their link, so each has a route.
The stress runs on the client's main thread, as a program's would, and reports which stretch of the machine's clock was its timed part. Signalling the start and the end by calls would have failed just when a node froze.

A cut is a stopped process. A relay between namespaces would cut more exactly, but it needs privileges and adds its own delays to a target of 20 ms. Calls are open both ways, so the survivor does the work of both ends.

## At b168c65

Single runs at the default sizes, on a busy machine:

| Stress | Slowest call | Errors | The stress itself |
|---|---|---|---|
| `remove-tenant` | 10.3 s | 20,243 | The client's links broke. |
| `log-out` | 10.5 s | 24,833 | The host's links broke. |
| `crowd` | 517 ms | 0 | Right. |
| `cancel` | 353 ms | 0 | Right, after 9 s. |
| `watchers` | 110 ms | 0 | The idle host used 0.83 cores. |
| `time-outs` | 31 ms | 0 | The quota stayed full. |
| `incast` | 2.0 s | 0 | Right. No link broke, with the 500 nodes on two cores. |
| `large-replies` | 88 ms | 324 | Methods ran and lost their replies. |
| `readers` | 22 ms | 0 | The same. |
| `restart` | 88 ms | 27,006 | Right, after 34 s. |
| `cut` | 313 ms | 0 | Right. |

A call through a shared folder took 1.8 times the CPU of a direct one, and 69% as many got through.

## A wrong guess

The hung host first awaited `pending()`. Nothing can wake such a task, so the runtime dropped it and failed the call at once. It now sleeps.
