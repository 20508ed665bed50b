# 4.1182: a move does not shut a share that has no ledger behind it

**Found by** a model that was fixing 4.1171, by reading. It is open.

**How it shows.** A tenant lends an object with `Ref::revocable`, and another peer's object goes out through that. Her move or hand-back then breaks the reference without waiting for its one-way messages. They are counted.

**Cause.** A move knows its gates by their leadership, and this one has none. It closes when its maker is removed, which is just after the cut. A stop shuts every gate, and a drained home keeps its tenants.

**What a fix needs.**

- `Extent::closes`, `Extent::ends` and `Cap::is_behind_shut_gate` must go by `Gate::maker` too.
- The gate must stay shut from the end of the drain until its maker's removal.
- For a neighbour's object, `Reach::of` must count the messages that are queued behind such a gate. That is on the path of every call, and a gate gets its maker only after its rows have been made.

To add a gate of the tenant's leadership would do all that. But each such share would then need the ledger's lease, and would break at every change of leader.

**Test.** `revocable_share_loses_sends.rs` is its expected failure.
