# 8.10 An overloaded host stopped serving its ledger

**Found by** the project's own `micro hotspot` test, which failed one run in five on crowded cores. [fair-overload.md](fair-overload.md) had recorded it.

**How it showed.** A host that was offered five times what it could run lost its ledger to a keeper. Hundreds of references broke with
"this node is not serving the peer's ledger now".

**Cause.** The scheduler gives one step in four to *effects*, which include handing a reply to whoever awaits it. That step first took a refused
call, if there was one, and then did nothing else. Under overload there always is one. So the keepers' answers to heartbeats arrived at once
and then lay unread. Timing each ledger call showed it: the busy host's own calls took 4 s, and calls to it under 0.4 s.

**Wrong guesses.** That heartbeats queued behind tenants' calls on the link, or that the budget refused them. Either would have slowed both directions.

**Fix.** That step refuses one call and then runs the effects too. In three crowded runs the slowest ledger call took 0.7 s.

**Test.** `a_host_hears_its_replies_while_it_sheds_calls` in grano-vat queues 500 refusals ahead of one reply, and runs 20 jobs.

**Cost.** None measured.

**Still open.** The other half of this bug has another cause, and was not tried. A link's held gates share one term, so one stuck ledger or a slow link lets all of a node's lent gates lapse.
