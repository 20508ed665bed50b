# 5.7 An untagged variant came back as another

**Found by** a model testing the Rust library.

**How it showed.** A change from the untagged `User(7u32)` to `Team(7u64)` was acknowledged, and loaded as `User(7)`.

**Cause.** A save was checked only if its bytes had changed.

**Fix.** It is also checked if the hash of the value in memory has changed, which sees types.

**What is left.** Two untagged variants of the very same type still load as the first.
[rounded-damaged-and-unseen.md](rounded-damaged-and-unseen.md) shows why serde gives no way to tell them apart.

**Test.** `fidelity/saves.rs`: `a_change_to_another_value_with_the_same_bytes_is_refused`.
