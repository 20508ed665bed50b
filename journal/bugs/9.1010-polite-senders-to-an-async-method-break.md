# 9.1010: polite senders to an async `&self` method have their sessions broken

**Found by** a model trying to break the fix of [9.921](9.921-polite-senders-break.md).

**How it showed.** Three clients sent 1 MB one way to a method that kept it for 10 s. At about 540 running methods every session broke.

**Cause.** Such messages start at once, so the inbox stayed empty and was granted space until the methods had filled the pool. A start was then refused, though its message had been promised a place.

**Fix.** Running methods count as a filled inbox does, so later messages wait at their senders. A one-way message's start only moves its bytes, and is refused only once its peer's methods have three quarters of the pool. Small messages may take the last room, since one of them may be what ends those methods. A plain call does not wait for methods, which may never end: it comes unreserved, and is refused if there is no room. `arguments_that_methods_keep_count_against_the_budget` had shown such calls piling up at their sender.

**Test.** `methods_that_overlap_and_keep_their_arguments_only_slow_her`.

**Left.** Methods whose own state is far larger than their messages can still reach that limit, or the quota of running methods, and break the session.
