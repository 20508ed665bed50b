# 6.8: a removed peer went on calling and answering its neighbours

**Found by** two models: one testing the core, and one that checked a record of clients' requests.

**How it showed.** After a user's peer was removed, her task's writes to a document on the same node went on: from 50 to 145 lines in 2 s. A removed peer's waiting methods also answered callers on its node, which the audit had been made to excuse.

**Cause.** A message within a node checked that its host was there, but not its sender, and a removed peer's tasks run on. Between nodes the broken session stops them. And only a gated call had an exit at which a late reply was judged.

**Fix.** A removed peer's methods and tasks can send nothing more within the node: that fails with `Invalid`. What it had sent before still arrives. Every call within a node has an exit, and the audit excuses nothing.

**What failed.** Two fixes made it a break, with `broken()` to match, and the second also dropped what was queued. The audit refused both, with 112 and 63 messages that came after a break. A reference within a node does not know its holder, so one that had "broken" for a peer's method went on working in a tokio task.

**The rest.** A reference to a neighbour's object now has a holder: the peer that it was last passed to, from this node or another. Passing it on replaces that.
It breaks when its holder is removed, in any code's hands. The break shows once the holder's earlier messages have started, and until then a send fails with `Invalid`.
Dropping those messages would show it sooner, but a keeper's hand-back removes peers too, and would lose what they had sent.

**Cost.** One more allocation for each call within a node, and for each reference that is passed to a neighbour or sent on.

**Tests.** `a_removed_peer_reaches_no_neighbour`, `a_removed_peers_references_break_in_any_hands` and `a_removed_neighbour_hears_that_its_callers_are_gone_and_answers_none`, in `crates/grano/tests/cases/removed_peers.rs`.
