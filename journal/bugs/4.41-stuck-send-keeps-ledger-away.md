# 4.41 One stuck send keeps a ledger from its home for ten minutes

**Found by** a model testing the fix of [4.27](4.27-move-gives-up-on-a-promise.md), which caused it. The audit with seed 3 found two removals that failed after 30 s. It is partly fixed.

**How it showed.** A guest sends a one-way message on a promise that never settles, and her home comes back. The keeper serves her tickets, but the home is not ready for ten minutes, and could not remove her.

**Cause.** A move is put off for such a message, and nothing tells a promise that is slow from one that is stuck. A removal waited for the ledger to be at home.

**Fix.** After 2 s the home asks the keeper that serves to remove the peer, as it does for a revocation (`removal.rs`). The move waits for no promise of a removed peer, and the keeper's log names those that it does wait for.
To tell the keeper only to stop waiting would not have let the home remove any other peer.

**Tests.** `a_home_removes_the_guest_whose_stuck_send_keeps_its_ledger_away`, and for the command `a_keeper_takes_none_of_its_own_tenants`.

**Cost.** The node's root has one more method. An earlier keeper lacks it, and the home then waits as before. Such a removal outlasts the other members' leases, for up to 18.4 s, and so does not end what a third member of release 0.2.0 still delivers.

**Still open.** Unless she is removed the hand-back waits, and the home is not ready. `stuck_send_keeps_ledger_away.rs` shows that.
The move cannot know that it need not wait: the answer may name an object that moves, or one on a third node, which a peer that has left cannot reach. Any shorter limit loses the messages of 4.27 again.
A traced run of the audit, short of cores, showed tries that held calls for 15 to 35 s while local work trickled on, and were then put off for promises. That was not shortened.

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

**Open again in 0.7.0,** as the price of [losing no earlier message](../a-move-waits-for-earlier-messages.md). It now reaches holders on other nodes, and a holder's facet whose backlog outlasts the grace. The move refuses nobody meanwhile, and names the peer or her node.
