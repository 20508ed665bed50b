# 11.18: a short outage of the keepers aborted an OCapN upload

**Found by** a model testing the clients.

**How it showed.** A client stored 7 MB files as fast as its socket took them. Both keepers paused for 3 s, and its session was aborted for memory.

**Cause.** After an object had stalled for 2 s, the session read without limit for 10 s, in case the object was waiting for one of the peer's replies.

**Fix.** A session that has used half of its memory stops reading again, and gives the object 6 s.

**Cost.** An object that does wait for a reply behind that much input gets it 6 s later.

**Test.** `an_object_that_stalls_for_a_few_seconds_does_not_cost_a_fast_sender_its_session`, in `grano-ocapn/src/tests/pressure.rs`.
