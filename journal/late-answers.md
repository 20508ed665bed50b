# Pacing calls that are answered late

## The problem

A host holds a session's calls back while its replies pile up. A facet that forwards `read()` has no reply yet, so 1,000 pipelined reads of 10 MB all started, and the memory budget then refused 272 of the answers.

## Options

| Option | Why not, or why |
|---|---|
| Cap a session's unanswered calls | Calls that wait for a later call, such as `wait()` before `open()`, would deadlock. |
| Hold back the facet's inner call | It shares a lane with its peer's other calls to that object, so one stalled reader would block them all. |
| Let the inner call pass the queue | It could overtake a message that a barrier has already counted as queued. |
| A slow start on a timer | Every burst of slow async calls would wait a tick. |
| **A slow start that ends when the peer is idle** | It waits only while there is work that may produce the replies. |

Only the last was built. All 1,000 reads are served, within 512 MiB, and 1,000 calls that nobody answers do not delay the next.

## What it cost mints

A ledger answers in clumps, and each clump began the slow start again. At each of its steps the mailbox set all of the session's waiting calls aside, found the peer idle, and put them all back. A profile showed that churn, and no waiting.

| Option | Why not, or why |
|---|---|
| Keep a limit of 256 while replies are small | It doubled mints in 0.3.1. But a session that turns to large replies then starts 256 calls, where it started 8. |
| Keep it for each method whose replies were small | One method can return both. Not built. |
| Exempt methods whose result type is bounded | Exact, but it needs the derive, and misses every `String`. Not built. |
| **Ask whether the peer is idle before setting anything aside** | Chosen. It gives the answer that the wait would have given, so the brake is as strong as before. |

A peer is idle if it has no message from its own node, no task that can go on, and no job running. These are thousands of `micro mint` a second, in three alternating runs on a loaded machine, without LTO:

| Build | Runs |
|---|---|
| Before | 20.6; 18.0; 14.8 |
| Now | 27.2; 21.0; 23.9 |
| With no slow start at all | 33.1; 22.9; 23.6 |

`micro save` was no faster with no slow start.

## What it leaves

A facet for an object of another peer or node, or an async method that sleeps first, leaves its peer idle. A burst of those can still meet the budget, and the excess then fails. The stock facets pace themselves for that.
