# 5.18 Rows were acknowledged in a table that nothing named

**Found by** a model testing the core.

**How it showed.** The state had an unknown variant in a map's key, so older code could not change it. That code had a `#[serde(default)]` table which the record lacked.
It inserted rows, and they were gone after a restart.

**Cause.** Loading gives such a table an id. The state then looked unchanged, so its stored bytes were kept, and they never got that id.

**Fix.** A save is refused if it writes rows to a table whose id those bytes lack (`state/carry.rs`). Its other tables can be written as before.

**Test.** `fidelity/rollbacks.rs`: `no_row_is_acknowledged_in_a_table_that_the_record_cannot_name`.
