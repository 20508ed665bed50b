This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# Freeing objects behind a slow path

## The problem

Objects were freed up to 109 s after their last holder let go, under `late-frees-slow-path` and `late-frees-queued`. A dead holder's exports linger for 42.5 s, so any 17.5 s of queueing before a kill breaks the promise.
Nothing bounded that queueing in time:

- A Release went to the end of the link's output, which was bounded at 16 MiB. That is 33 s at 4 Mbit/s.
- A message could wait for credit for ever, holding its target. Only time that the host owned up to counted as overload. At 18% loss, 190,000 calls had no outcome when the run ended.
- The checker dated a certificate from the send, though it is made when the message leaves its queue.

## The options

| Option | Why not, or why |
|---|---|
| Excuse whatever a queue holds | The promise says 60 s. |
| Only refuse new messages behind an old one | Under k times the path's load, the last one admitted waits k times the limit. |
| Fail everything at a fixed age | A 64 MiB upload at 1 MB/s would fail, with whatever follows it. So would a burst of saves to a slow disk. |
| Fail a message only once its sender has dropped the target | Whether a send arrives would depend on a later `drop`. |
| Send old messages without credit | The queue only moves into the link's output. |
| **Bound the output in time, let releases pass it, and fail what waits for the path with no stream ahead of it** | Chosen. [The protocol](../docs/protocol.md#credit) has the rules. |

The checker dates a certificate from its arrival, but at most 15 s after the send, so a longer queue still counts against the 60 s.

## What it gave

The slowest free, in seconds, with three nodes on one core of a busy machine. Every run kept all five promises.

| Workload | Seed 301 | 302 | 303 | 401 | 402 | 403 |
|---|---|---|---|---|---|---|
| `late-frees-slow-path` | 52.4 | 54.1 | 54.7 | 53.9 | 56.1 | 55.4 |
| `late-frees-queued` | 42.7 | 58.6 | 43.5 | 43.0 | 42.5 | 42.7 |
| The same, at 18% loss | 54.0 | | | 55.9 | | |

The last three columns are from a later build. `late-frees-queued` on seed 402 was marked invalid, because 0.8% of its arrivals found no working reference to use.
On `43f06d5`, seeds 7001 to 7003 were all valid and kept every promise. The slowest frees took 52.6 to 54.2 s on the slow path, and 43.0 to 43.1 s when queued.

## What went wrong on the way

- **A bound alone broke sessions often.** A one-way message cannot fail by itself, so it takes its session along. Refusing new ones once the first had waited 7 s was too late, and 177,000 never arrived on seed 21.
  Judging by the session's pace, and giving each lane 32 KiB a turn, brought that to 61,000, the kill's included. With one message a turn, a desk that takes many shares had starved among thousands of quiet lanes.
- **Pace says nothing just after an outage,** when much waits and little has gone. It counts only after the link has flowed for 2 s.
- **Replies and chunks could starve on a link that stayed full,** by reading. Waiting messages refilled it in the same step that made room, and no chunk was written while a full batch waited.
- **Sweeping the table of named imports each second** was one step that grew with the data, which a test caught. Each batch now takes its own entries out when it is sealed.

## What is left

- A stream to one object, an upload, and a wait for a busy host have no bound in time. They hold their objects meanwhile.
- Output that was queued for a fast path drains slowly if the path then narrows. A Release passes it, unless it names the same import.
- A lease and a certificate lifetime that use up the minute leave no room for any wait. A message may still wait for one lease, so that an outage fails nothing.
