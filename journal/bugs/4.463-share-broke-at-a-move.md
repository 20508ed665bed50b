# 4.463: a stock share broke at a tenant's move

**Open, and not traced.** A Python client used a share on three real nodes, with 20 `put`s and 5 `upload`s a second, on a machine that was short of cores. The share's node was drained and restarted, and its tenant then moved away and back, 1.4 s apart.

Afterwards `list` failed as `NotDelivered`: "the peer has moved to another node". The client's references to a document of the same tenant had followed. Each move took under 0.1 s from its cut, so no backlog had outlasted a hold.

It did not recur in about 140 more moves with uploads.

**A guess.** An import on which any message has failed with a break does not follow, and an object with a local message queued at the cut is stranded. An upload is an async method with several steps, and could do either.
