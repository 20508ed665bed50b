# 7.6: one-way messages left gaps over OCapN

**Found by** a model testing OCapN clients, and the documents admitted the second case.

**How it showed.** A document saved line 3689 and then 3692 as a session aborted. A message with text that Endo cannot read was left out, and later ones ran.

**Cause.** When reading could not pause, a one-way message was delivered as a call, so that it could be shed, and the abort came later through a queue. An unsendable one was only logged.

**Fix.** Incoming ones are always sends, which are refused at once or never. A backlog of them is charged to the session. An unsendable one breaks its reference, for which each proxy now has its own gate. Aborting the session would have let anyone who holds one proxy break everybody's.

**Tests.** `one_way_messages_to_a_stuck_object_are_not_shed` and `a_backlog_of_one_way_messages_counts_against_its_session` in `crates/grano-ocapn/src/tests/pressure.rs`. [11.11](11.11-one-holder-breaks-all.md) has those for a message that cannot be sent.
