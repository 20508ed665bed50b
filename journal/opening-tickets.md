# Opening a ticket whose host may have moved

## The problem

A ticket's host is served by its home node or by one of two keepers, and the opener does not know which. The
first call should still travel right behind the open. An open can be repeated anywhere, but that call must run at
most once. A call sent to a node that then dies has an unknown outcome, and fails only after the link's 10 s
fence, which is longer than a whole takeover.

## Options

Only the last was built. The others were rejected on paper, by their count of round trips.

| Design | Open and first call | When the home has died |
|---|---|---|
| Ask who serves, then open | 2 round trips, always | finds the keeper |
| Always pipeline to the home | 1 | fails until the home returns |
| Pipeline to all three | 1, and three times the packets | may run twice around a hand-over |
| Pipeline only on a link that is answering | 1, or 2 on a new link | finds the keeper |

## The choice

The open goes to the node that last served this home. Calls wait on a local promise, and the first one commits
them to that attempt. Three things start a search, which asks every node with nothing pipelined:

- The link is new or overdue.
- The link closes or becomes overdue before any call was made. Nothing is at stake, so no fence is waited for.
- The node answers that it is not serving. The protocol already returns declined calls to their sender, so they
  follow the search, in order. This needed one hook in the core, `call_for_cap_or`.

That left a call that was pipelined in the 3.5 s between a node's death and its link becoming overdue to fail after the
fence. So calls [no longer travel behind an open](bugs/8.11-piped-on-a-dead-home.md) if the ticket names keepers.

## What went wrong on the way

- Awaiting a promise stopped at the next promise in the chain, so an open whose search later failed looked like a
  success. Two tests caught it. An open now waits for the end of the chain.
- The first draft recovered from a broken link even with calls outstanding. A lost call could then have been
  followed by a delivered one on the same reference. The core now recovers only if none is outstanding.
