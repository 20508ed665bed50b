# 1.34 A salvage was refused for damage that harmed no record

**Found by** a model testing the operator's tools.

**How it showed.** Six bytes were damaged in the first half of a table, on a node with no keepers. It refused to start with or without `ledger.salvage`.

**Cause.** That half holds Raft's log, which a start read whole before it looked for the consent, though those entries had long been applied.

**Fix.** Without keepers the check is of whole tables, which the consent waives. If the log then cannot be read, the entries that were applied are compacted away. Damage to one that was not applied still stops the start.

**What is left.** A backup reads past the damaged block, so it can fail on a salvaged node even after the object has been deleted.

**Test.** `a_salvage_does_without_log_entries_that_were_applied`, in `grano-ledger/tests/disk/repair.rs`.
