# 11.37: hosted methods mishandled extra arguments

**Found by** a model testing the clients and connectors.

**How it showed.** JavaScript ignored `dryRun = true` and ran the method. Python gave `Failed` even for `None`.

**Cause.** Both spread the arguments unchecked.

**Fix.** As in Rust, extra nulls pass, and anything else is `Invalid` before the method starts. Python asks the signature. A JavaScript function's `length` stops at its first default, so its parameters are counted in its source.
The cost: a listener that leaves out parameters which it is sent must now declare them.

At first a call passed wherever there was doubt. Those cases are now decided:

| Case | What it takes |
|---|---|
| A bound function | Its `length`. It has no source, so an argument for a parameter with a default is refused too, with advice. |
| A division, a pattern or a template among the defaults, or the word "arguments" in a text | Its parameters, since those are tokens now. |
| A function that reads `arguments` | Any number, as with `...rest`. It sees them all, and no check could know which it will use. |
| A Python decorator's `*args` | As many as what it wraps. Without `functools.wraps`, Python's own `TypeError` fails the call. |

**Test.** "A hosted method takes no extra argument but null", and `test_a_method_takes_no_extra_argument_but_none`.
For decorators, `test_a_decorator_hides_no_extra_argument`.

**The rest is open.** Cutting an extra `None` before a decorator's `*args` changed a call whose decorator took an argument out of them, as a tester found. That part is undone, so such a `None` fails loudly. Its expected failure is `client_decorator_gets_none.py`.

**Narrowed.** That undone cut was wrong only where a default other than `None` took the place of the `None`. So it is made wherever the wrapped function has no such default, or the decorator sets `__signature__`.
In the rest, nothing says whether the decorator consumes an argument, so the `None` is passed and the call fails loudly. The test is `test_a_decorator_is_not_passed_an_extra_none`.

## Why the rest stays open

Take `purge(self, days=30)` behind a decorator with `*args`, and the call `purge(7, None)`. If the decorator passes all on, the `None` must be cut. If it takes the first as a token, the `None` is `days`, and cutting it would purge 30 days.
Both have the same signature and the same `__wrapped__`. They differ only in what their code does, so no rule that looks before the call is right for both.

| Option | Trouble |
|---|---|
| Call again without the `None` after a `TypeError` | The decorator runs twice, and may have charged or logged. |
| Run a copy of the decorator whose closure holds a function that cuts it | It then holds another function than its own. A holder could pass a check such as `method in admin_only` by adding a `None`. |

Both were only read. A loud failure is the least harm, and a decorator that sets `__signature__` has none.

Reading the decorator's bytecode was considered too. It can show that `*args` is only spread, but not that the callee is the wrapped function and not a helper that takes a token. A wrong guess there would purge 30 days in silence.
