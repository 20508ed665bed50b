# 7.18: OCapN one-way messages vanished for ever after a move

**Found by** a model testing the clients.

**How it showed.** A client kept a folder that it had got from a share. After a drain each one-way `put` was dropped, and the session stayed open.

**Cause.** Only fetched objects and those with listeners were watched. A one-way message to any other broken object was dropped with no word.

**Fix.** An export that has been sent a one-way message is watched until it is released, and its break aborts the session. One that finds its object broken counts as a gap, so even a goodbye is answered with `op:abort`. Relayed foreign objects are left out: any client could otherwise end the sessions of those who tell it things, by leaving.

**Cost.** 1 KiB for each such export that has a gate or is on another node, and more sessions are aborted when an object moves or restarts.

**Test.** `a_peer_hears_that_its_one_way_messages_go_to_a_broken_object`, in `grano-ocapn/src/tests/ends.rs`.
