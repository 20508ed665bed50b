# 11.991: a method that was merely named `next` had its list cut short over OCapN

**Found by** a model testing OCapN with roles and proxies.

**How it showed.** A page of three lines came back as one, with no error, and every later `next` failed.

**Cause.** The session took any call of that name for a stream's.

**Fix.** At the first result of `next` that may have had items, the session asks the object to describe itself, and holds that object's replies meanwhile. Only a stream gets the sendable part of its batch, and is then cut. The clients' streams now describe themselves by the same name.

Marking streams' references would save the question, but needs a bit on the wire for every reference.

**Test.** `a_method_that_is_only_named_next_is_no_stream`.

**Cost.** The first batch of each stream waits for one more call to its host.
