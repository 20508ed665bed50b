# 5.10 A migration at load took quadratic time

**Found by** a model that followed users' reports.

**How it showed.** A `deserialize_with` put 20,000 addresses in lower case, and the object did not open in 60 s.

**Cause.** Each changed text might have been an unknown variant, so the state was loaded once more for each.

**Fix.** The decoder sees an enum's unknown names itself. For the rest, a type falls back on one name, so only the 16 most
frequent texts of each field are tried (`state/unread.rs`). Halving the suspects was rejected on paper: it is quadratic
again when the migration also validates, since every try then fails.

**Test.** `fidelity/rollbacks.rs`: `a_migration_reads_the_state_only_a_few_times`.
