# 11.54: the clients ignored a subclass's fields, and `reply.catch('trout')`

**Found by** a model testing the clients and connectors, which saw it once.

**How it showed.** A subclass of a list or map lost its own fields. `catch` and `finally` on a reply succeeded without calling the object's method of that name. Python's `flush` ignored a time limit.

**Cause.** Nothing checked for them.

**Fix.** Each is `Invalid`. A subclass with no fields is still sent.

**Test.** "Nothing is dropped in silence", and `test_values.py`.
