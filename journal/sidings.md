# A held backlog waits in a siding

## The problem

Under [one target at a time](one-target-at-a-time.md), a forward to another target holds its caller's later messages. Those were set aside one by one, and the end of the hold put them all back. At a router, the next message takes the next hold.

One caller sent a backlog of one-way messages through a facet that alternates between two documents. These are single runs of a test build on a busy machine, on a network with no delay:

| Messages | Caller | Documents | 0.5.0 | Without sidings | With sidings |
|---|---|---|---|---|---|
| 2,000 | On the facet's node | There too | 33 ms | 1,590 ms | 32 ms |
| 8,000 | On the facet's node | There too | 113 ms | 21,100 ms | 128 ms |
| 8,000 | On another | On the facet's | 123 ms | 19,710 ms | 160 ms |
| 8,000 | On another | On a third | 125 ms | 2,110 ms | 356 ms |
| 32,000 | On the facet's node | There too | 456 ms | Not run | 498 ms |
| 32,000 | On another | On a third | 504 ms | Not run | 1,450 ms |

"Without" is the same code with `may_use_sidings` always false.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Run her later methods, and queue their forwards | A method's own call, or a recipient of the facet, would pass them. |
| Stop the whole facet for a moment before anything is set aside | All its callers would share one round trip for each message. |
| Leave the backlog in place if it is all hers | One message of anybody else's moves it all again. |
| A queue for each held lane, which goes on one message at a time | Chosen. |

## The rule

The mailbox holds messages for many reasons: leases, stops, hand-offs, call backs. Sidings know none of those. They are used only while nothing else is held up, and anything else puts them back, to be judged as before. So there is no second set of rules for order.

One case needed care. A document's own call may be in a siding when a later hold begins to wait for that document. Each siding therefore counts its senders, and such a hold puts it back. `a_target_s_call_passes_a_backlog_once_that_waits_for_the_target` deadlocks without that.

## A wrong guess

The first test of the cost passed without sidings. Its documents were the facet's own tenant's. By reading, their messages take turns with the setting aside, so each hold ends after a few have been moved.

## What is left

- A change of target still costs a round trip to a far target. That is the rule itself.
- While the tenant has anything else held up, the cost is as before. So it is while a recipient of the facet may be behind her backlog.

## Checks

Seeded random programs sent calls, one-way messages and flushes through such a facet, with hand-offs, revocations, removals and outages. They checked order, gaps, starts after a break, and each holder's counts. They found [7.71](bugs/7.71-forward-outlasts-its-facet.md) and [4.96](bugs/4.96-neighbour-gets-counts.md).
They also showed that a recipient's forward to one target can start before his giver's to another, as in 0.5.0. The manual now says so.
After the fixes, seeds 5000 to 5799 showed only the open part of 7.71, twice. The simulator kept every promise in 2,000 seeds, and in 4,000 of its facets.
