# 14.17: `grano call` dropped a stream's empty lines

**Found by** a model testing the clients and connectors.

**How it showed.** A stream of three lines printed two into a pipe, and exited with 0.

**Cause.** An item was printed like a whole result, which is nothing if it is empty.

**Fix.** An empty item prints a line break.

**Test.** `a_call_prints_a_streams_empty_line`.
