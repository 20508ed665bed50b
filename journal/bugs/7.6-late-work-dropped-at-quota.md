# 7.6 Late work was dropped at the quota

**Found by** a model testing the core.

**How it showed.** With a quota of 100 running methods, 200 of 300 one-way sends to a method that returns `Reply::later` did nothing, and the reference went on working. A call got `Failed` with its first half done.

**Cause.** `Answer::later` asked for room after the method had run, and on a refusal dropped the future.

**Fix.** The vat asks before the method starts, by the rule that async methods already had: a call is refused with `Overloaded`, a one-way message from another node breaks its session, and one from this node runs.
Counting a late answer can no longer fail. The question is not asked in the generated code, because a saved object would hold that refusal like any other answer.

**Tests.** `the_quota_drops_no_late_work_of_a_one_way_send` and `a_call_that_the_quota_refuses_has_not_started`.

**Cost.** Each method that returns a `Reply` takes the vat's lock once more.
