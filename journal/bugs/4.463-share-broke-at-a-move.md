# 4.463: a stock share broke at a tenant's move

**How it showed.** A Python client used a share on three real nodes, with 20 `put`s and 5 `upload`s a second, on a machine that was short of cores. Its tenant moved away and back, 1.4 s apart. Afterwards `list` failed with "the peer has moved to another node", though a document of the same tenant had followed. It did not recur in about 140 more moves.

**Cause.** A hold must finish every message that came before it, or that object's references break. But the hold and the cut looked in different places. The hold waited for messages that could start, and the cut also counted those that were set aside.
A call is set aside while its session has too many unanswered calls, or too many replies that have yet to leave. So the hold took the work for done, and the cut broke the references of all the object's holders.

That gives this error for one object of a tenant, after a short hold, and the calls that are sent again after a first move make such a burst. It was found by reading and then staged. The one real occurrence left no log, so it is not proved to be this.

**Fix.** The hold also waits for those, for its 4 s at most, and has them looked at again.

**Cost.** A silent holder with calls behind her unsent replies now keeps a hold open for 4 s. After that the object's references still break.

**Test.** `calls_that_wait_for_their_senders_replies_to_leave_break_no_reference` fails without the fix. `a_burst_of_calls_on_slow_disks_breaks_no_reference` does not, since on one thread the last reply and the next start come between two looks.
