# Taking over after a kill, without mistaking a firewall

## The problem

A keeper served 4.9 s after its home's process was killed, since it had to allow for an outage of 4 s. Only the lease, 2.6 s, is needed for safety.
Holders then took longer still: `keep_open` noticed the silence after 3.5 to 4.25 s, and a saved reference only when its link ended, after 10 s.

## How a keeper can know

| Evidence | Verdict |
|---|---|
| The port refuses datagrams and TCP | A firewall that rejects with a reset and "port unreachable" sends the very same packets. |
| A child process that outlives the node, and sends a sealed last word | A library cannot fork safely, and in a container the child dies too. |
| A last word left in the kernel, for it to send at the close | We found no way to hold it: a cork lasts 200 ms, and a corked datagram is dropped at the close. |
| **An idle TCP connection, which the kernel closes in order** | Chosen. A firewall rejects only what is sent, and then with a reset. |

A proxy that stops also closes in order. So the home says which port it sees the connection come from, and a keeper keeps no *vigil* whose port has changed.
A NAT that changes ports therefore gets the slow takeover too, as does a machine that dies whole. A home resets a vigil that it merely drops.

Safety does not rest on any of this. The word only lowers the wait from 4.85 s of silence at both keepers to 2.6 s, and the ledger's storm now also runs with false words after most faults.

## The election

openraft refuses to vote within 2.5 s of its leader's last message. Lowering that would let the election finish during the lease, and save four round trips and five syncs.
But it would hold an election for every quick restart, and openraft derives other timeouts from the same setting. So keepers stand at 2.5 s, and leave the dead home out of their canvass, which had waited 200 ms for it.

## The holders

A link now counts as silent after nine eighths of a heartbeat, 2.8 s, and the wait sleeps until just then. It had been seven fifths, looked at every 750 ms.
A false alarm costs one open for each `keep_open` and each saved reference that is in use. A crowd's patient links still take 5.5 s.

A saved reference does what `keep_open` does: it shows its ticket to the members, and lets go of the old reference only once another node has accepted it.
A keeper's mere word that it serves could be stale, and two live references would then lose their order.

The first try still missed 3 s on virtual time. `keep_open` paused for its back-off of 50 to 100 ms even with the successor in hand.

## Results

| From the fault until | 0.6 before | After |
|---|---|---|
| A ticket answers in `many-tenants`, with 12,500 tenants, seed 8101 | 5.7 s | 2.8 s |
| The same in `bad-minute` at a third of its load, seed 8103 | 5.0 s | 2.9 s |
| A keeper serves, with three idle nodes, by their logs | 4.8 s, once | 2.1, 2.1 and 2.5 s |

On virtual time, over 24 seeds that vary how long the links were idle, all three kinds of holder work 3 s after a kill and 5.5 s after a cut, and an outage of 4 s breaks none.
A real firewall that rejects everything for 3.9 s breaks nothing either.

## Costs, and what is left

- A keeper has a thread and a connection for each home, and a TLS handshake every two minutes.
- A home that is killed and restarts after 2.6 to 5 s now costs a takeover and a hand-back, where it cost neither.
- Calls that were made on the old reference still fail only when its link ends, and a post that is on its way waits for that too.
- `grano call` has its answer as soon as a keeper serves. But it then exits only when its link to the home has ended, up to 10 s after the fault, as it did before.
