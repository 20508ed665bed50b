# Who says who keeps a ledger

**The problem.** Six bugs had one root: a retirement believed a home that could not know, or that was about to change its mind ([2.920](bugs/2.920-retire-deletes-last-copies.md) to 2.922, 2.982, 2.983 and 2.985).

**The rule.** `Ledger::keeping` answers only at a home that leads. It names every node that is joining or leaving, and says whether a change is under way. Nothing else is saved, or told to a retiring node.

## Options

- *The retiring node looks at its own copies.* A removed member may never hear of its removal, and a lost node cannot look.
- *A home that does not lead does nothing.* That answers "done", which is 2.920.
- *It fails.* Then any drained node blocks every retirement. So it counts as silent, unless its records name the node.
- *The home notes who is leaving, and refuses that node.* The note is lost at a restart, outlasts a retirement that was given up, and misses spares, which the ledger calls in by itself.
- *Consent after the invitation* was chosen, since it keeps no state. The home marks the node as invited and then asks it. The node stops consenting and then asks the home. So one of them sees the other. A keeper can retire a node behind its back, so a node consents only while it holds its own ledger's lease.

Two questions may come from outside the fleet: whether a ledger can spare a node, which its tickets show anyway, and consent, from a home in `keeps_for`.
