# 14.11: a stream that a JavaScript method returns outlives its reader

**Found by** a model trying to break the clients' fixes.

**How it showed.** A reader left a bot's stream of jobs. Jobs 1, 2 and 3 were added 3 s later, and the next reader got 2 and 3.

**Cause.** The handle that `me.stream` returned holds the maker until it is collected, and a method cannot release what it returns.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_returned_stream.py`.
