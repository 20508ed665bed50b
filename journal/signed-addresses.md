# Tickets follow a tenant's signed address

**The problem.** A new address killed tickets. A home that came back elsewhere could not be opened though both keepers knew where it was, since an opener dropped a referral to a key that it had already. Keepers knew each other only from the ledger's membership, so after a renumbering neither could take over. And a tenant cannot move until its tickets can follow it.

**Two facts, with different needs.** Where a *node* is needs no proof, since its key decides who answered. Which nodes have a *tenant* does, since they are shown the secret.

| For nodes | |
|---|---|
| Write each address into the ledger's membership | A home that cannot reach a moved keeper cannot start, so it cannot commit where that is. |
| Each node tells only of itself | Two keepers that move together never reach each other. |
| The home's word wins | A home that was down knows less than its keepers. |
| **Neighbours exchange numbered entries** | Chosen. The number is the time of the move, and a node that meets a higher one about itself passes it, so a clock that goes back does no harm. |

A configured address is still dialled first, since it may be a private network's. Tickets carry the advertised one.

| For tenants | |
|---|---|
| A directory of the federation | Operators are independent. |
| Believe whoever has the old address | Whoever inherits it collects the secrets. |
| **The tenant signs its nodes and seeds** | Chosen. Anybody may then be asked. A seed keeps notices in its own ledger, so its restart loses none, and writes only those that have changed. |

**The opener searches each address side by side.** Merging them into one list was the first idea, but a seed can be older than a ticket, and then nobody knows which home to ask about. What it learns is kept under the ticket's whole address. Kept under the host alone, a former keeper could divert later tickets with one forged one.

**`readdress` restarts the node inside its process.** Changing the address in place would need a second listening socket and hints that change under every link. The restart costs a hand-over and a hand-back, and shares its path with a container that simply comes up elsewhere.

**Following a takeover.** `keep_open` waited 10 s for the old link to end. It now searches as soon as the link misses a heartbeat. A keeper that is about to serve holds the opener's question for up to 1 s, so the answer does not wait for the next poll of 0.25 s. On a loaded machine, with an unoptimised build, a holder was at the keeper 5.0 s after the kill. Calls on the old reference still wait for its fence.

**Nodes that stop together** took 13.7 s when the signals were 3 ms apart, and 2.1 s when they were not. One had begun to hand over to another that then refused, and it waited as for a slow disk. After 2 s a drain now asks whether anybody would still take over.

## What a second model's tests found

| Fault | Cause | Fix |
|---|---|---|
| A copy of a running node started beside it. | The check for a twin asked at configured addresses, which a move now leaves stale. | It also asks at the learnt ones, and a seed answers for its whole fleet. |
| A rebuilt machine at a new address waited for ever. | Both keepers had moved, and its seed told it only of shared ledgers. | A seed replies with its whole fleet. |
| `readdress` left a node stopped, with a file that could not start. | The node holds its own port, so a trial cannot bind it. URLs are checked only at a start. | More checks would always trail the start's. It puts the file back and starts as before. |
| With `dial = "public"`, a ring on private addresses never started. | The runtime could exempt contacts, and had a test for that, but no caller. | Each call to a neighbour exempts its addresses. A list made at the start would miss moves and new keepers. |
