# 11.25: an upload behind a refused call aborted its session

**Found by** a model testing the clients and connectors. Its script and report are lost, so it is not certain that this is what it saw. Another model found this case by reading, and reproduced it.

**How it shows.** A client makes a call with bad arguments, and at once queues 50 files of 7 MB. Its session is aborted for memory. Without the bad call all are stored.

**Cause.** No later call may start until the client has [heard of the refusal](7.7-gap-hidden-by-a-break.md). The proof is a pong, which comes behind all that the client had queued. So the session can neither deliver nor stop reading.

**What was considered** at first.

| Option | Why not |
|---|---|
| Deliver when memory is short | A break could then hide the gap, which is a wrong answer in place of an outage. |
| Refuse the later calls | The upload fails all the same, and a one-way message cannot be refused. |
| Take TCP's acknowledgement as proof | It may be a proxy's. |

A client that waits for its socket to drain before it queues more is not affected.

**Fix.** The second option after all, as a limit. It is better than it looked: the client keeps its session and every reference, the calls that fit still run, and the rest say "send this again".
Beyond three quarters of `session_bytes`, a held call loses its arguments, and is refused in its turn. A run of such refusals shares one ping.

A one-way message cannot be refused, and a call with a reference in it must be decoded in order for the counts to be right. Those are kept whole in the last quarter, and can still end the session.
Spilling to disk would only move the limit, and give strangers a way to fill the disk.

**Test.** `an_upload_behind_a_refused_call_keeps_its_session`, which fails without the fix. The script that showed it now passes.
