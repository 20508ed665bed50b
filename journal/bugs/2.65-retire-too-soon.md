# 2.65: a node retires while others still need it

**Found by** a model testing the operator's tools.

**How it showed.** A node that was added during a retirement got the retiring node as a keeper, and both commands succeeded. Separately, a tenant stayed `arriving` for good: its destination had died in mid-move, and its source then retired.

**Cause.** `retire` lists the fleet once, at its start, and `keep_for` ignores that the node is retiring. It checks unfinished moves to the node, but not from it.

**Fix.** A node retires only once nothing needs it (`fleet/retirement.rs`).

- Each node that a tenant has left for must say that no copy still waits for this ledger's word.
- A retiring node agrees to keep no more ledgers, and lists the fleet only once that holds. A keeper that retires another node asks everybody again at the end.
- `fleet add` has both keepers agree at once, and a node does not retire while any that it has agreed to keep is silent. Refusing alone left a new node waiting, if its keeper retired before its first start.
- A tenant that is removed for a restore stops it too.

Writing the test showed one more: a home that could not reach its chosen heir passed that error on, so it looked silent itself, and a keeper's retirement went on without it.

**Cost.** A silent former destination delays a retirement, and so does a silent node that this one is or was a keeper or spare of.

**Tests.** `moves/tests/retiring.rs`, and the command's `retiring.rs`.
