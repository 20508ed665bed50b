# 7.17: a goodbye dropped a one-way message on a queued call

**Found by** a model testing the clients.

**How it showed.** An OCapN client queued 35 s of jobs, a call, a one-way message on its result and another on the object, and said goodbye. All ran but the piped one.

**Cause.** The ended session passed results on for only 30 s, however far the queue had come.

**Fix.** The 30 s start once a nameless call behind the unanswered ones has had its turn, and again if any was answered meanwhile. Giving up is logged. With no limit at all, a message on a long poll would keep that for ever.

**Cost.** A message on a method that has started, and takes over 30 s more without holding its object, is still dropped. It cannot be told from a long poll.

**Test.** `it_does_so_however_long_the_call_for_that_result_is_queued`, in `grano-ocapn/src/tests/ends.rs`. The next one there shows that a long poll still ends.
