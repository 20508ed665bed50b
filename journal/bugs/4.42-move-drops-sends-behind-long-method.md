# 4.42 A move dropped the sends that waited behind one long method

**Found by** a model testing the core library.

**How it showed.** A saved account paid a shop of the same tenant one-way, while the shop was in a 45 s method. A drain went ahead after 40 s. The debit was saved and the credit lost.

**Cause.** A move worked a queue off only while something started every 40 s, and was not put off for it.

**Fix.** It is put off until that queue is empty, as in [4.19](4.19-gate-ends-before-its-sends.md).

**Test.** `a_move_serves_on_while_a_send_waits_behind_a_long_method`.

**Cost.** A method that never ends, with a one-way message behind it, puts a move off for ten minutes ([4.41](4.41-stuck-send-keeps-ledger-away.md)). Calls are held for 40 s at each end.

**Left as it is.** A one-way message's own method still gets 10 s once it has started, as in a stop. To wait for it would let any endless loop that was started by a send hold every move up.
