# 5.1 A change to a locked `Value` was never saved

**Found by** a model testing the Rust library, and by another that reviewed the code.

**How it showed.** A `&self` method replaced one symbol, big integer, tag, error or sturdy reference by another in a
`Mutex<Value>`. The call was acknowledged, and a restart brought the old one back. If it replaced a reference, a later
panic in any method did.

**Cause.** The hash that finds changes counted every MessagePack extension as 0, which was meant for references only. And
with references all alike, the list that a rollback restores them from was never brought up to date.

**Fix.** An extension is hashed like any other part. The hash that compares a value with itself also takes in each
reference's `Cap::handle`. The direction was `path_hash`, but that changes when a promise settles, which would make a
reader look halfway through a change, and it leaves out guards and the remote session.

**Tests.** `fidelity/cells.rs`: `a_change_within_one_kind_of_dynamic_value_is_saved` and
`a_later_panic_does_not_bring_back_a_reference_that_was_replaced`.
