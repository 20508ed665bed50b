# Another caller's panic undid a one-way write, and its sender was not told

A model testing the library found it. Alice's one-way write ran while Bob's method was halfway, and his then panicked. Her next call was answered and saved, and the first was gone.

A rollback tells those whose work it undoes through their replies, and a one-way message has none. If one overlapped the panic, the object is now unloaded instead, before it starts anything else.
`a_panic_that_undoes_anothers_one_way_message_breaks_its_reference` shows it, for a method that had ended and for one that was still waiting.

Cost: every reference to the object then breaks, and not only that sender's. Its tickets open again at once.
