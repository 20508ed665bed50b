# 11.48: a burst to a method that awaits first breaks a client

**Found by** a model trying to break the clients' fixes.

**How it showed.** Of 300 one-way messages to a method that awaited and then worked for 100 ms, as few as 132 ran. The references broke in Node, Chromium and Python.

**Cause.** A turn's 10 ms count only each method's part before its first await. So one turn starts hundreds, whose second parts all run before the socket is served.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_async_burst.py`.
