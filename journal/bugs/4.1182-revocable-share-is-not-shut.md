# 4.1182: a move did not shut a share that has no ledger behind it

**Found by** a model that was fixing 4.1171, by reading and then with a staged case.

**How it showed.** A tenant lent an object with `Ref::revocable`, and another peer's object went out through that. Her move then broke the reference without waiting for its one-way messages. They were counted.

**Cause.** A move knew its gates by their leadership, and this one has none. It closes when its maker is removed, which is just after the cut.

**Fix.** A move that removes a tenant marks such gates of hers, and shuts them like its ledger's (`drain/makers.rs`). It closes them when it ends with a cut. It looks in its neighbours' mailboxes for what is queued behind them, since to count those would cost every call.
To add a gate of her leadership would have done all that. But each such share would then need the ledger's lease, and would break at every change of leader.

**Cost.** A tenant's move or a hand-back goes through those gates once, with all workers held, and asks their holders. A gated export and a local one-way message look at each of their gates. None of that was timed.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`, in the streams that are lent.
