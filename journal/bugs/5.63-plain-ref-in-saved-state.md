# 5.63: a plain `Ref` in saved state compiled, and was gone after a restart

**Found by** a model reviewing the defaults.

**Fix.** It is a compile error, which names `SavedRef` and the wrapper `UntilRestart`. The wrapper is stored exactly as its content is, so no data changes. [The decision](../safe-defaults.md) has the ways to check it.
A `Value` may hold a reference too, which no type shows.

**Tests.** The two examples of `UntilRestart`, of which one must not compile. The `Keyring` of each released folder opens with its fields wrapped.

## A reference in a `Value`

A save now refuses one that works, unless it lies inside `UntilRestart`. As with any change that cannot be saved, the caller is told, and the object is unloaded.
One that is broken already is saved, since it loses nothing. So data from earlier releases, whose references load as broken, goes on being saved.

**Rejected.** A compile error for every saved `Value` would break the many that hold only data.

**Test.** `a_reference_in_a_value_is_saved_only_where_it_may_come_back_broken`.
