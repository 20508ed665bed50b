# 5.63: a plain `Ref` in saved state compiled, and was gone after a restart

**Found by** a model reviewing the defaults.

**Fix.** It is a compile error, which names `SavedRef` and the wrapper `UntilRestart`. The wrapper is stored exactly as its content is, so no data changes. [The decision](../safe-defaults.md) has the ways to check it.
A `Value` may hold a reference too, which no type shows. That one still comes back broken.

**Tests.** The two examples of `UntilRestart`, of which one must not compile. The `Keyring` of each released folder opens with its fields wrapped.

**The rest is open.** The case of a `Value` is a known issue, with the expected failure `value_hides_plain_ref.rs`. It gives no wrong answer, since each call on such a reference fails.
