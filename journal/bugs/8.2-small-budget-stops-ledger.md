# 8.2 A keeper's small memory budget stopped the ledger for good

**Found by** three models, testing the core, the ledger and by reading.

**How it showed.** With `memory_budget = 16000000` at the keepers, one save of 5 to 7 MB never ended, nor did any write after it, even across restarts.

**Cause.** A log entry travelled as one call, and a node admits no call of over a quarter of its budget. Raft tried the entry for ever.

**Fix.** Requests go [in parts](8.1-slow-path-stops-ledger.md) of at most 256 KiB, which the ledger puts together in its own memory: one request for each member of each group.
A part that is refused is sent again at 8 KiB, for which the budget always leaves room. My first version began the whole request again instead, which could have grown to the same size and failed for ever.

Exempting members from the budget would have needed the protocol's core to know the ledger's members.

**Test.** `a_large_file_reaches_keepers_with_the_smallest_memory_budget` in grano-cli.

**Cost.** That of 8.1.
