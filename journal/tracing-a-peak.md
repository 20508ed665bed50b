# Tracing workers and links

## The problem

`rush-hour` collapsed with cores idle, and the report could say only that it had. Each cause that was then found needed its own temporary print statements: who waited for which lock, what waited in the mailboxes, which window was full.

## Options

| Option | Verdict |
|---|---|
| Keep the print statements, behind a variable | They timed every turn of every sender whether or not anybody looked, and needed a script to join their lines. |
| Events through `tracing` | A disabled event is cheap, but its figures must still be summed somewhere, and the subscriber would format under the node's locks. |
| More counters in `NetStats` | Always on, and summed over the workers, which hides the one that is full. |
| **The benchmark takes a trace each second, and the first taking turns it on** | Chosen. |

## What it costs when off

One flag is read on each turn of a worker, on each tick, and in each step that takes every lock. A turn also keeps its longest lap, and a cut of a window is counted. No clock is read for it.
That was judged by reading the code, and not timed.

Whether a link is blocked is sampled on each tick, since timing it would cost every turn. So a block that is shorter than 100 ms shows only by chance.

## What it showed at once

In `many-tenants` the keeper's *standstills*, the steps that hold every worker, took 0.76 to 1.0 s of each second for a minute: see [10.35](bugs/10.35-hand-back-stalls-keeper.md). After that fix it shows what is left there:

- The tick alone takes 20 to 70 ms of each second with 12,500 to 25,000 tenants, even when idle.
- Taking a ledger over makes 5,800 standstills in one second, and letting it go 18,900.
- After a restart, 47,000 tasks are ready at one of the keeper's workers, while another has none.

It does not show the claim rows, the messages that are mailed between workers, or a TCP connection's window.
