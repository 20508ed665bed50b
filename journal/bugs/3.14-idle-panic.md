# 3.14 A panic that had changed nothing rolled its object back

**Found by** a model testing the core.

**How it showed.** After a load, a `&mut self` method panicked before its first change. Another caller's long poll failed. It took a `HashMap` in the state.

**Cause.** The state was encoded and compared with the stored bytes, and a map that has just been loaded has another order.

**Fix.** After a panic the state is first compared with itself as it was loaded, as it is after a `&self` method.

**Test.** `fidelity/saves.rs`: `a_panic_that_has_changed_nothing_undoes_nothing_after_a_load`.
