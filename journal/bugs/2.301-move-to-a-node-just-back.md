# 2.301: a move to a node that had just come back could fail

**Found by** CI at 67557732. In `a_node_that_was_down_hears_of_a_newcomer_while_another_is_down`, a move to a node that was ready again failed with "cannot reach node: Connection refused", once in five runs of the suite.

**Cause.** All who want a node share one link, and so one dial. A dial gave up at the end of a back-off, on refusals that were by then up to 0.75 s old. Whoever had asked meanwhile was failed without any attempt of his own.

| Option | Verdict |
|---|---|
| Repeat the move | Tried in the test, and taken out again. Every other caller has the same race. |
| Each asker gets 2 s of his own | Steady askers then keep a dial to a dead node going until its lease ends, which fails the last of them in the same way. |
| Each asker starts a round | Strangers could then have an address dialled at will. |
| Fail only the earlier askers | Their frames are in the link's log already, and would be delivered. |
| **A round fails only those who had asked when it began** | Chosen. If anybody has asked since, another round begins at once, and its verdict comes with its refusal and not after a back-off. |

A stream of askers never leaves a round to itself, so that goes on for a second. The last refusal is then one trip old, which is as fresh as any news that the node is back.

**Cost.** A dial to a dead node that many want lasts about a second longer, and has up to five more datagrams and TCP attempts.

**What is left.** A dial that meets only silence still ends with its lease, for latecomers too.

**Test.** `latecomers.rs` in grano-transport steps a route through virtual time, and brings the node back at every 10 ms. The test that found it is unchanged.
