# 11.37: hosted methods mishandled extra arguments

**Found by** a model testing the clients and connectors.

**How it showed.** JavaScript ignored `dryRun = true` and ran the method. Python gave `Failed` even for `None`.

**Cause.** Both spread the arguments unchecked.

**Fix.** As in Rust, extra nulls pass, and anything else is `Invalid` before the method starts. Python asks the signature. A JavaScript function's `length` stops at its first default, so its parameters are counted in its source.
Where that is in doubt, as for a bound function, `arguments` or a pattern among the defaults, the call passes as before. The cost: a listener that leaves out parameters which it is sent must now declare them.

**Test.** "A hosted method takes no extra argument but null", and `test_a_method_takes_no_extra_argument_but_none`.

**The rest is open.** Its expected failure is `grano-known-issues/scripts/client_bound_method.py`.
