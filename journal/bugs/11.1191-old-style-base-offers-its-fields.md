# 11.1191: a base with no `constructor` had its fields offered

**Found by** a model testing clients and saved access, as it tried the fix of 11.901.

**How it showed.** A holder called a function that a library's base class had put in a field. The base was written as `Base.prototype = { .. }`, and was not exposed.

**Cause.** A prototype with no `constructor` of its own passed for a plain object, which needs no `expose`.

**Fix.** Every prototype must be exposed, as the manual says.

**Test.** "nor one that a base with no `constructor` has put there", in `strangers.test.ts`.
