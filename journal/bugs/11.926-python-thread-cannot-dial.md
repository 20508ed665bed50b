# 11.926: a Python client dialled nobody once the main thread had ended

**Found by** a model testing the clients and connectors.

**How it showed.** It said that the node did not answer.

**Cause.** Every look-up went to a `ThreadPoolExecutor`, which Python shuts when the main thread ends.

**Fix.** An address needs no thread, and names get plain ones.

**Test.** `test_threads.py`.
