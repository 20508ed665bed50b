# 4.245: a share to the host's neighbour keeps references from following

**Open, and not traced.** Fifty times a second, Alice writes to an object and hands it to Dave, who writes and hands it to Bob, who writes too. Its node is drained with a hold of 0.8 s and syncs of 20 ms, and then gets its ledger back.

| Who lives on the node that the object leaves | Outcome |
|---|---|
| Nobody, or Alice, or Bob | No error |
| Dave | His one-way messages are refused, and then Alice's reference breaks |
| Alice and Dave, with Bob on a keeper | The drain gives up, with 50 messages unfinished |

The three writes of each share that was compared ran in order, and none ran twice. The last case was not compared.

**A guess.** A hold parks the neighbours' references that exist when it looks. One that arrives during the hold is used before the next look, so its message is queued here. That keeps the hold open, and at the cut it strands the object.
