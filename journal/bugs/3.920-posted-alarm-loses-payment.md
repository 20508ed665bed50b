# 3.920: a payment vanished if its payee's method set an alarm

**Found by** a model using the manual as a newcomer would.

**How it showed.** `pay` was confirmed, the payee's `send` failed, and no refund ran. A bot or a listener could call no method that set an alarm or asked `user()`.

**Cause.** A call that is made while serving a share carries a flag, since that share is unknown to its host. `access()` then failed as a whole, though only a mint needs to.

**Fix.** `access()` gives the call's own gates and keeps the flag, and only a mint under it fails. An alarm stores the flag, so it cannot mint later either. Sending the sender's gates along as claimed ones was not taken: a post outlives its caller's share by design, and a client's gates cannot be saved at a host.

The runtime can still refuse a `send`, as past 100,000 alarms or in a race with a revocation. If a post's method then fails, its turn is undone, so that the post is tried again and at last refunded.

**Tests.** `a_guests_payment_sets_its_payees_alarm_and_neither_of_them_mints`, `a_bot_calls_in_her_name_but_sets_no_alarm_that_would_outlast_its_own_guest`, `a_payment_whose_method_fails_as_its_alarm_is_refused_is_undone_and_refunded`, and the others in `posts/guests.rs`.

**Cost.** Ten bytes in each alarm. An alarm that a post sets outlasts the guest who prompted that post, which was [3.950](3.950-deputys-alarm-outlasts-revocation.md).

**Still open for bots and listeners.** At first their calls could set alarms too. Those outlasted the share that they were serving, which a model reviewing the change judged worse than a loud refusal, so that half was undone. They can ask `user()`. A fix needs their gates to travel with the call, as claimed ones.
