# 11.36: pipelining turned a good result into `Failed`

**Found by** a model testing the clients and connectors.

**How it showed.** `found.read(); await found` failed where `found` was null.

**Cause.** A piped call was sent as one for a reference, which keeps no other result.

**Fix.** `Cap::call_for_any` gives any other result to the caller, and only the messages on the promise fail.

**Test.** "A reply keeps its result though it was taken for a reference", in both languages.
