# 7.50: after a takeover, an old forward lands on a newer write

**Found by** a model testing the core under faults.

**How it showed.** A facet's node was cut off with the forward of write 2 on the wire. Its caller's write 1000 went through the keeper, and was confirmed. The path healed, and the journal became 1, 1000, 2.

**Cause.** By reading, the order between sessions rests on one node's queue to the target, and the keeper has another. The gate that the target holds from the old home outlasts the 5 s after which a keeper serves.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/old_forward_lands_late.rs`.
