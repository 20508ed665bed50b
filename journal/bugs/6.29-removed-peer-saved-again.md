# A method that outlasted its peer wrote the object back

A model testing the core found it. An async method ended 8 s after `remove_peer`, and its save put the whole document back, after the sweep that deletes a removed peer's records. Backups held it for good.

A save looked only at its object's gate, which a removal does not close. The term now refuses a peer's saves, creations and mints from the moment that its removal is queued.
Closing the outboxes, as the finder sketched, would have left the last two. `a_method_that_outlasts_its_peer_saves_nothing` shows it.
