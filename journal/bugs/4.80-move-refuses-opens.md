# 4.80: a move refused every open of a busy tenant, and lost what waited on those

**Found by** a model checking clients' records against the promises.

**How it showed.** Dave was 10 s behind on calls whose replies his saved method had dropped. During his move a good ticket failed to open, and ten messages on Carol's idle saved reference were lost. The move succeeded.

**Cause.** To end such work, the move refused other nodes' calls to the whole tenant, also to the object that opens tickets.

**Fix.** No step before the cut refuses an open, since it causes no owed work. And a move first refuses only the object that drops the replies. If that still adds work a second later, it is reached through another, and the tenant's other objects are refused too.
Trying a refused open again would have left tickets unusable for the whole catching up.

**Test.** `tickets_and_saved_references_open_while_dropped_replies_keep_their_host_behind`.
