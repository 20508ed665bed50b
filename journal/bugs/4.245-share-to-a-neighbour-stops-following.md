# 4.245: a share to the host's neighbour kept references from following

**How it showed.** Fifty times a second, Alice writes to an object and hands it to Dave, who writes and hands it to Bob, who writes too. Its node is drained with a hold of 0.8 s and syncs of 20 ms, and then gets its ledger back.

| Who lives on the node that the object leaves | Outcome |
|---|---|
| Nobody, or Alice, or Bob | No error |
| Dave | His one-way messages are refused, and then Alice's reference breaks |
| Alice and Dave, with Bob on a keeper | The drain gives up, with 50 messages unfinished |

The three writes of each share that was compared ran in order, and none ran twice. The last case was not compared.

**Cause,** by reading. A shut holder hands a reference on as a promise, which settles after the move, but did not if it went to the host's own node. So Dave got a live reference during the hold. His message then had the host finish Alice's earlier ones, which she had left for the next home, and steady shares kept the hold open.
The last case was the drain waiting for Dave's messages on his parked promise, which [it no longer does](../moving-without-a-lull.md) for long.

**Fix.** It goes as a promise to any peer but its host. If that peer is leaving too, it goes as it is, or settles as soon as she is shut: the move may be waiting for her method, which would be waiting for the move.

Parking Dave's reference as it is made was not built. His write could then pass Alice's at the next home.

**Test.** `each_in_a_chain_of_shares_writes_after_his_giver`, in eight placings and with no error allowed.
