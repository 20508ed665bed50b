# 14.16: over OCapN a stream passed over a batch, and ended cleanly

**Found by** a model testing the clients and connectors.

**How it showed.** One item was a negative zero. Endo got an error, then later items, and then a clean end.

**Cause.** The session failed the reply after the source had counted its batch as given.

**Fix.** When a list that `next` returns cannot be sent, the session sends the items before the first that cannot, and answers each later `next` of that object with the error.
Nothing on the wire marks a stream. So the cost is that any other object whose `next` returns such a list is treated the same, for that session.

**Test.** `an_unreadable_item_ends_its_stream_for_good_after_the_items_before_it`.
