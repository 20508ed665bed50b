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

## What it leaves

A facet for an object of another peer or node, or an async method that sleeps first, leaves its peer idle. A burst of those can still meet the budget, and the excess then fails. The stock facets pace themselves for that.
