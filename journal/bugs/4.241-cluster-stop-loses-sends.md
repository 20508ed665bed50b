# 4.241: a stop of the whole cluster loses messages on references that follow

**Open.** A node with keepers assumes in `shutdown()` that one will serve its tenants. So it leaves references that follow open, and their holders accept one-way messages until they have a break, or have searched for 15 s.

On the test network, a holder sent 50 messages a second while three nodes stopped. The lost ones were always the last, and she had their count.

| The three stops begin at, ms | Lost |
|---|---|
| 0, 0, 0 | 201 |
| 0, 20, 40 | 754 |
| 0, 400, 400 | 101 |
| 400, 0, 0 | 518 |
| All at once, by `close()` | 0 |

**For now** the stock documents and shares do not follow, so only a program that asks for following can meet this.

**Why asking the keepers is not enough.** Signals may be 0.5 s apart, and a hand-over takes less. So each stop would have to wait that long before it spared anybody. It would also have to make no passes, since a holder who has one accepts messages while she searches. Neither has been built.
