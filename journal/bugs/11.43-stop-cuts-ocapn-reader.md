# 11.43: a stop cuts off a working OCapN listener, and counts nothing

**Found by** a model testing the clients and connectors.

**How it showed.** Some 1,800 messages of 10 kB waited behind a line of 400 kB/s. The node exited with 0 after 31 s, and the listener had about 1,250. The sender's `flush` succeeded.

**Cause.** OCapN's `Endpoint::close` waits a fixed time, whatever the progress, and does not tell the node what is unread.

**It is open.** Its expected failure is `grano-known-issues/scripts/ocapn_stop_cuts_reader.py`.
