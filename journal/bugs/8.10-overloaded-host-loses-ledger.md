# 8.10 An overloaded host stopped serving its ledger

**Found by** the project's own `micro hotspot` test, which failed one run in five on crowded cores. [fair-overload.md](../fair-overload.md) had recorded it.

**How it showed.** A host that was offered five times what it could run lost its ledger to a keeper. Hundreds of references broke with
"this node is not serving the peer's ledger now".

**Cause.** The scheduler gives one step in four to *effects*, which include handing a reply to whoever awaits it. That step first took a refused
call, if there was one, and then did nothing else. Under overload there always is one. So the keepers' answers to heartbeats arrived at once
and then lay unread. Timing each ledger call showed it: the busy host's own calls took 4 s, and calls to it under 0.4 s.

**Wrong guesses.** That heartbeats queued behind tenants' calls on the link, or that the budget refused them. Either would have slowed both directions.

**Fix.** That step refuses one call and then runs the effects too. In three crowded runs the slowest ledger call took 0.7 s.

**Test.** `a_host_hears_its_replies_while_it_sheds_calls` in grano-vat queues 500 refusals ahead of one reply, and runs 20 jobs.

**Cost.** None measured.

## One stuck ledger, or a slow link, let all of a node's lent gates lapse

**Found by** the design of held gates, which left it. A share broke behind 1 MB of writes on a link of 128 kbit/s, though the link lived.

**Causes.** Only batches renewed held gates, and their echoes were old by the time that they arrived. And a node renews no gate while one that it has lent
depends on a ledger that has lacked its lease for 8 s. A ledger that is stuck never ends its leadership, so nothing closed those.

**Fix.** A pulse carries `renews after` too, and renews by the same rule as a batch. A loan closes itself when its ledger's lapse reaches 8 s. No term is longer than before.

**Tests.** `a_pulse_renews_a_gate_unless_it_has_passed_a_close` and `a_pulse_renews_nothing_ahead_of_a_close` in grano-vat's `strangers`, and
`a_ledger_that_is_stuck_ends_only_its_own_gates` in grano-sim's `shares`. A test there had used the stuck ledger to get a gate that is never renewed. A stranger now stages that.

**Cost.** A pulse is longer, in protocol 5. Each loan of a ledger with keepers wakes about every 9 s.

**What remains, by design.** No echo may pass a Close. So a link's held gates still lapse if a batch with a Close takes longer than a lease to arrive.
