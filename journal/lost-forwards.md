# A lost forward breaks its sender's reference

## The problem

A facet forwarded ten one-way messages on a broken reference. None arrived, their sender's reference went on working, and her `flush` succeeded (7.36).
Reading found more ways to the same end: a break in flight, a revocation in the target's queue, a forward that is too large or cannot be encoded, and a second facet, which answered `Failed` as if a method had run.

The root was that nothing stood for her one-way messages once the facet's method had returned. Now a *trail* does, for each reference, until they are known to have started.

## Telling her

| Option | Verdict |
|---|---|
| Only her flush fails | A sender who never flushes loses everything, and promise 2 says that a message arrives unless its reference breaks. |
| Break her session, as a refusal for overload did | One dead or revoked target would break all her references to that tenant, and in a chain those of bystanders. |
| Give each export of a facet a gate of its own | Every copy keeps its gates, so her recipients would break with her. Every facet would pay, too. |
| Put a tombstone in that one export | Chosen. Gone already tells a holder of one dead export, so the wire is unchanged. The next sending of the facet is a new export, and her ticket opens again at once. |

Messages that are queued already have the real target. The first idea was to refuse them by their numbers on the link. But a message that is piped on her next `open` can have a lower number than the cut, and would be dropped in silence. So they go by their place in the mailbox, and the protocol swaps the targets of those that it still holds.

Facets on one node share the first one's loss, so only the original sender's reference breaks. Across nodes each facet's reference to the next breaks too, since its later forwards are on the wire already.

A peer's own reference is the object itself, and is needed to mend the facet. An error that is reported once, as `fsync` does, could go to one task while another's flush succeeds. So its one-way sends and flushes fail for good.

At first its one-way messages that were queued already were dropped, as on a reference that breaks. But its calls go on, so that left a gap. A checker under load saw it once, at a role whose target had been deleted: of messages 0 to 2, it ran 0 and 2.
Now they all start, and only their forwards fail. The refusals no longer say that the reference has broken.
Reading found a second gap there. One failed call counted as telling the peer, so the call behind it passed the lost message at a mended target. Now only a call that is sent after that failure goes on.
Failing those for good would be simpler, but one lost write would then end a peer's reads through its own folder.

## Leaving no gap

On one reference to the target, promise 2 does the work. A forward on another could pass a loss that is not yet known.

| Option | Verdict |
|---|---|
| One reference at a time | A facet that routes to many objects would pay a round trip for each message, and one busy object would hold up the rest. |
| Wait only if both may lead to one object, if the first has failed, or if a `&mut self` method may have replaced a far one | Chosen. Different objects have no order anyway. |

The first version let promises go without waiting. A test that passed two hand-offs of one document showed the gap.

## Flush

Waiting for the forwards' answers would wait for the end of a long poll. So a flush is sent on each reference that has unconfirmed messages, and either answer confirms them. On a saved facet it first waits for the save that holds them.

**Tests.** `lost_forwards::` has eleven, over every placing of one or two facets.
