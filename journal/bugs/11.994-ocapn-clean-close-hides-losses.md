# 11.994: an OCapN peer got a clean close though her one-way messages had never started

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** A viewer's five `append`s, or an editor's to a node that had just died, were lost, and her close was answered cleanly.

**Cause.** After a goodbye the session looked at messages on failed results, but not at its counts.

**Fix.** The reply to a goodbye waits up to 5 s for the counts, and is clean only if every one-way message of the session has started. Otherwise it is an abort with the counts, and the node logs it.

**Test.** `a_close_is_clean_only_if_every_one_way_message_has_started`.

**Cost.** A goodbye with messages queued at a busy object takes up to 5 s, and is then not clean though they may start.
