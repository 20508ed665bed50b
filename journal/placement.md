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

## Measured

`crates/grano-cli/examples/uneven_shares.sh` offers 4,000 shares a second, unevenly, among 240 tenants on four processes with a core each. One shares its core with six busy loops, and a fifth is new.
Every reference is opened once, and every answer is checked. The builds are `--release`, with data in memory, on ten cores of a machine that was busy otherwise. No run had an error in its 168,000 shares.

| Build; long wait | Seed | Tenants of the starved node | Of the new one | p99 before, during and after, in ms |
|---|---|---|---|---|
| f3233b8d; 2 ms | 55502 | 64 to 37 | 30 | 17.9, 17.7, 8.4 |
| | 55503 | 63 to 36 | 30 | 24.1, 119.7, 8.9 |
| | 55506 | 66 to 49 | 20 | 11.2, 19.6, **14.9** |
| f3233b8d; 1 ms | 55502 | 55 to 29 | 22 | 24.5, 20.1, 18.2 |
| | 55503 | 63 to 29 | 27 | 67.2, 19.8, 10.5 |
| de714188; 1 ms | 55506 | 56 to 1 | 27 | 16.3, 13.0, 2.9 |
| | 55507 | 59 to 47 | 30 | 38.2, 70.2, 36.2 |

**The first build hardly relieved the node.** I blamed the threshold, and halving it did little. Eight rounds of 40% should have emptied it. By reading, a method in which its thread lost the core made a light tenant look like most of the work, and moving that one ended the round.
A tenant's running time is now the least of three slices. That build has only two runs. In the second, something else took the cores: four of the five nodes waited over 2 ms at the end, so there was nowhere to move to.

A first run (55501) had 65,250 errors. Its type took a reference, and such a type follows only if the program says so. A rebalance does not yet spare tenants whose references would break.

Adding, among 200 processes on those ten cores (f3233b8d, one run):

| | |
|---|---|
| `tenant add --fleet`, with the command's start | 99 to 105 ms |
| Just after three nodes were killed | 5.6 s |
| With those still down | 87 to 113 ms |
| 300 tenants with an object and a ticket each; the same list again | 7.2 s; 3.1 s |
| Nodes with 0, 1, 2, 3 and 4 tenants afterwards | 5, 87, 97, 6 and 2 |

## What stands in the way

- Each add asks every node, so that fleet took about 40 a second. One census for many names would help an import, and was not built.
- A plan knows nothing of a tenant's size on disk, or of who talks to whom. The probe's tasks may all run on one worker, and miss another that is full.
- It was not run under `federation`, whose nodes are the benchmark's own and have no such command.
