# 5.20 A time that a migration made up changed at every load

**Found by** a model testing the core.

**How it showed.** A migration turned a row's text into a struct with that text and the present second. Replies showed it, and a restart gave another.

**Cause.** A reshaped record was saved at once only if a second load differed from the first. Both fell in the same second.

**Fix.** A reshaped part is also saved if it has gained a reading of the present time, and lost none that could have been converted to it (`state/graft.rs`, `state/clock.rs`).
Saving every reshaped record was rejected: older code that reads a newer value loosely would then destroy it merely by reading. The first fix saved one that had gained more values than it had lost, and did just that: [5.31](5.31-written-by-reading.md).

**What is left.** A time that is neither a Unix time nor a date, or that takes the place of another, looks like any conversion. It is saved with the record's next change.
Saving the present time in the place of an older one was built, and taken out again, since it lost data: [5.36](5.36-loose-time-written-by-reading.md).

Until its clock ticks, a migration from `true` to the seconds since 2020 is the same function as one from `true` to a constant. The second may be older code's loose reading, which must not be written.
So no rule that sees only loads can serve both, and the attempt at one was 5.31.

| Rejected on paper | Why |
|---|---|
| Load again after a second | Every load of every object with a converted number would wait, and a count of minutes would still pass. |
| Save what was shown beside the stored value | A record does not say which program it is for, so a third version could take older code's loose reading for its own. It would also double each migrated row. |

**Tests.** `fidelity/rollbacks.rs`: `a_time_that_a_migration_adds_is_saved_before_it_is_shown`; and for what is left, the expected failure `migrated_time_changes.rs`.
