# 5.28 A borrowed `Cow` of JSON was refused

**Found by** a model testing the core, as a lead.

**How it showed.** A state with a `Cow::Borrowed` of a `serde_json::Value` could not be saved: "an untagged enum has an earlier variant that looks the same".

**Cause.** JSON is read with no type, so the `Cow` around it was taken for an untagged enum, and its copy is `Owned`.

**Fix.** The standard library's types are never taken for one (`codec/types.rs`). That came with the fix of [5.7](5.7-same-bytes.md#in-calls) for calls, which had no test of a save.

**Test.** `fidelity/saves.rs`: `borrowed_json_is_saved`.
