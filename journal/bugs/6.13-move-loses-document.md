# 6.13: a move loses the document if a revocation falls between `take` and `put`

**A limit, since no fix is possible.** The guarantees state it, and `two_calls_are_not_one` pins it.

**How it shows.** `folder.put("final", folder.take("draft"))` is two calls. If the share is revoked after the first has started and before the second has, the document is in neither place.

**Cause.** The runtime sees two unrelated calls. A holder who crashes between them loses it too.

**Why no fix is possible.** Take two runs. In one Alice calls `take` to delete the document, and calls nothing more. In the other she means to `put` it, and that call is delayed.
The host sees the same in both, for as long as the delay lasts. `revoke` must return within a lease, however silent she is, and `put` may not start after that.
So the host must either undo `take` in both runs or in neither. Undoing it takes back a method that was confirmed and saved, and whatever later calls made of that. Not undoing it is this bug.

| Narrower idea | Trouble |
|---|---|
| Clear `put(take())` as one, when they are pipelined | `take` has left before `put` is made, so they can be in different packets, and the second lost. |
| Let a call through if it brings back what the object handed out | That is a write after the revocation, with a name and contents of her choosing. |
| Let the owner reclaim what is out | She cannot tell where it belongs, or whether it was deleted. It would also revive a secret that was left in a public box. |

A method that takes both names is one call, and loses nothing: `a_document_that_is_moved_by_name_stays_its_owners`. No stock object has a `take`.

The manual's first example of a move was `put(take())`, which taught the trap. It now teaches `rename`, and the stock share and folder have one. That refuses a path that is taken, so it loses no other file either.
It also refuses a file so near 8 MiB that both paths would not fit in one save, since a save that fails unloads the share.
