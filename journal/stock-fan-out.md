# What one ticket can make a stock object send

## The problem

A document copied each line for every subscriber in the turn that appended it. The copies were sent together once the line was
saved, when nothing could refuse them any more. On protocol 2, one line of 1 MB for 2,000 subscribers used up the tenant's memory
budget, and the next append was refused. Eight stalled subscribers and 55 MB of lines took the node to 691 MB.

A node holds back calls while their replies wait to leave. That did nothing for a reader or a folder, which answers late: it had
passed on every call before the first reply existed. Of 100 pipelined reads of 10 MB, some failed at the budget.

## What was chosen

- **Subscribers have a place in one shared chain of lines.** One that keeps up is still told in the turn, for up to 16 MiB of
  unsaved notices, so its notice leaves before the writer's reply. Otherwise its task sends the next line when the reference has room.
- **Notices that have yet to leave are limited** to 4 MiB for each subscribing peer and 32 MiB in all. One that takes over 250 ms
  is overdue and stops counting, so that a slow peer cannot hold the limit. That time doubles with each 32 MiB overdue.
- **A facet passes on calls for 16 MiB of replies at a time**, going by the largest so far. Its further calls then wait at the node's own rule.

Rejected on paper:

- Notices as calls, with a window of unanswered ones. A stalled subscriber would hold its share of the limit though its bytes had
  left, and a refused call could be overtaken by the next.
- One read at a time for each facet. A read waits for the document's unsaved changes, so a busy writer would allow one read for each commit.

## Results

The node's peak in a debug build, on a busy machine. With the 10 MB document and an 8 MB file stored, it had reached 181 MB.

| Case | Peak |
|---|---|
| 1 MB to 10,000 subscribers of 100 peers, with the network stopped for 3 s | 298 MB |
| Eight stalled subscribers, 55 MB of lines | 320 MB |
| 1,000 pipelined reads of 10 MB, on the document | 209 MB |
| The same through a reader | 414 MB |
| 300 reads, each through a facet of its own | 718 to 907 MB, and reads beyond the budget fail |

## Wrong guesses

A fixed 250 ms, with 64 MiB in all, seemed enough: 2,000 subscribers gave 246 MB. But it lets in 256 MiB a second whatever the network
takes. With 10,000 subscribers on a loaded machine the node reached 1,176 MB.

A window for each facet seemed enough. With a new facet for each read the node reached 852 and 1,123 MB, so facets that are made
by calls now share their object's window.
