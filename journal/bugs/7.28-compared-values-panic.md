# 7.28 Comparing values can panic (open)

**Found by** a model rerunning the reviewers' cases. `compared_values` still fails, though no longer with a wrong answer.

**How it shows.** A bag is asked whether it holds a value whose reference was just handed on. Its `contains` panics, and that call fails.

**Cause.** It is what the fix of [7.5](7.5-results-that-hide-failures.md#equal-values-that-were-unequal) left. Until the host has answered, nobody knows the reference's identity, and `==` can neither wait nor say so.

**What was weighed.** Trusting the certificate lets a giver forge equality. Holding each message until its arguments settle costs the main job a round trip. Removing `==` breaks programs that compare plain data.
`Value::equals` says when it does not know, and `Ref::identity` waits.

**Test.** The expected failure `compared_values_panic.rs`.
