# 11.25: an upload behind a refused call aborts its session (open)

**Found by** a model testing the clients and connectors. Its script and report are lost, so it is not certain that this is what it saw. Another model found this case by reading, and reproduced it.

**How it shows.** A client makes a call with bad arguments, and at once queues 50 files of 7 MB. Its session is aborted for memory. Without the bad call all are stored.

**Cause.** No later call may start until the client has [heard of the refusal](bug-7.7-gap-hidden-by-a-break.md). The proof is a pong, which comes behind all that the client had queued. So the session can neither deliver nor stop reading.

**What was considered.** Nothing was built.

| Option | Why not |
|---|---|
| Deliver when memory is short | A break could then hide the gap, which is a wrong answer in place of an outage. |
| Refuse the later calls | The upload fails all the same, and a one-way message cannot be refused. |
| Take TCP's acknowledgement as proof | It may be a proxy's. |

A client that waits for its socket to drain before it queues more is not affected.

**Test.** The expected failure `ocapn_upload_behind_refusal.py`.
