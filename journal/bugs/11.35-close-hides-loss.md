# 11.35: Python's `close` succeeds for a lost message

**Found by** a model testing the clients and connectors.

**How it showed.** A script blocked for 12 s, sent a line one way, and left `async with`. Nothing was raised, and the line was lost. JavaScript's `close` fails there.

**Cause.** `Client.close` acts from a new task. The turn that the send scheduled runs first and finds the break, which then counts as an earlier one.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_close_hides_loss.py`.
