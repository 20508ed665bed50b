# 1.24 Damage that was found during a start refused it, though keepers could repair it

**Found by** the ledger's own `keepers_repair_any_damage_that_a_start_finds`, once, on a busy machine.

**How it showed.** The start failed with "a table failed its checksum". A second start would have worked.

**Cause.** By reading: the tables are checked in the background from the moment that the store opens. If that finds damage before the start has made its own writes, those fail.

**Fix.** A start that fails on a store that has been condemned opens it again, which sets it aside.

**Test.** `grano-ledger/src/driver.rs`, `damage_that_is_found_before_a_start_has_written_is_set_aside`. It holds the start at its seals until the store has been condemned.
