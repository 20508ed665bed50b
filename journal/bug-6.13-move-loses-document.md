# 6.13: a move loses the document if a revocation falls between `take` and `put`

**Open.** The manual records it.

**How it shows.** `folder.put("final", folder.take("draft"))` is two calls. If the share is revoked after the first has started and before the second has, the document is in neither place.

**Cause.** The runtime sees two unrelated calls. A holder who crashes between them loses it too.

**Options.** None has been built. Letting `put` start after the revocation would break the promise that nothing does. Undoing `take` needs a transaction over both, and the runtime cannot know that they belong together, or how to undo a method of an object that is not saved. A method that takes both names is one call, and loses nothing.
