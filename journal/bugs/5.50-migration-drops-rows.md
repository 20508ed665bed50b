# 5.50: a migration dropped rows whose keys became equal

**Found by** a model testing saved state.

**How it showed.** Version 2 read two variants in a table's key as one, by `alias`. The trial passed, and takings of 321 became 301.

**Cause.** A load refused to merge keys, but a migration had leave to, and kept whichever came last. Maps and sets had the same leave.

**Fix.** Neither has it. The trial fails, so nothing is written, and its error says to merge the keys in a conversion with `from`.
What version 0.1.0 wrote keeps its exception, since that release could store one key twice.

**Cost.** A migration that meant to merge keys, even a set's, needs a `From`.

**Not cured.** A map inside what serde reads, as in a `#[data(serde)]` type, is built by that type's own `Deserialize`. In a migration grano cannot tell its merging from a field that it drops on purpose. This is by reading.

**Test.** `a_migration_that_takes_two_keys_for_one_fails_its_trial`.
