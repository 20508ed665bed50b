# Placing tenants with no list of names, and rebalancing by waits

**The problem.** A sign-up had to choose its node, and a repeat on another made a second tenant. A new node stayed empty. On 500 machines a few full ones set the p99 of shares, and nothing moved their tenants.

## One tenant for each name

| Option | Verdict |
|---|---|
| A list of names in one ledger | [No such ledger exists](membership-without-a-master.md). Its restore would forget names, and it knows nothing of tenants from `Node::peer` or earlier releases. |
| A registrar for each name, by its hash | One message. But two nodes whose lists of the fleet differ pick two registrars, and each `fleet add` must hand names over. |
| Derive the tenant's key from its name | Two adders would then make two homes for one key, which is worse. |
| **Claim the name, then take a census** | Chosen. It saves nothing new, so there is nothing to restore, hand over or upgrade. It costs a question to every node. |

The node that would take the tenant claims the name in its ledger's term, asks every ledger, and writes only if none has the name or claims it. If two claim, the one with the higher key lets go.
A claim needs no timer, since it ends with the term that alone could write. A tenant may move from a ledger that answers late to one that answered early, so the census repeats until it shows the same departures twice.
With the claims hidden, or that repeat taken out, the tests in `moves/tests/placing.rs` get two tenants.

A census used to wait for a dead node even when its keeper had answered. This one does not.
The node is the best of four at random: one whose recent messages did not wait, and then the one with the fewest tenants.

**Limits.** Nothing new can be added while any ledger is unserved, as that of a node which was added and has yet to start. `Node::peer`, a plain `tenant add` and a restore from before a name was reused can still make namesakes.

## Judging a node

The [methods' waits](timing-methods.md) begin at the queue. A node that lacks a core keeps its messages in the socket, and that clock stops with the process. So for a rebalance each node gives itself 300 empty tasks at fixed times, and sees how late they run.
It adds the wait of its median tenant. The mean would blame the node for one tenant's slow object.

Waits say which nodes are full, and each tenant's work says how much to move: its messages at 10 µs each, and the time in its methods. Nobody knows what a node can carry, so a full one gives up 40% and is watched again, up to eight times.
A tenant that is most of its node's work stays, and its neighbours leave. A relieved node looks like a new one, so it remembers at what work it was full, until it restarts.

The command holds no lock. Each step is [an ordinary move](moving-a-tenant.md), which the source makes only if it still has the tenant. Two commands at once may move more than was needed.
