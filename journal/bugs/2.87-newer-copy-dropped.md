# 2.87: a restored node dropped a tenant's newer copy

**Found by** a model trying to break the fix of [2.83](2.83-rollback-count.md).

**How it showed.** Carol moved to B and wrote. B's disk went missing, and she was restored on C from an older backup. When the disk was put back, B deleted the only copy of that write.

**Cause.** A higher count of moves was taken to mean that the home had all that the copy had. That holds only if no restore lies between. A half-moved copy whose source was restored from an older backup was dropped in the same way.

**Fix.** Every restore, also of a whole ledger, begins a new line of the tenant's history, and the count's upper bits name it (`moves/lines.rs`). A word drops a copy only on the same line.
Carrying the count at which she last forked would not do: two lines can both pass it. A row for the line would have to be added to notices, offers and tombstones, which all have the count already.

**Cost.** More copies stay `arriving` until a force drops them. Forks that 0.4.0 made are not marked.

**Tests.** `a_newer_copy_gives_way_to_a_home_and_is_kept_until_a_force` and the others that use `drop_kept_copy`, in `moves/tests/`.
