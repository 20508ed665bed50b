# 9.19: small one-way messages made a facet pass every limit

**Found by** a model testing the clients, in the fix of forwarded one-way messages.

**How it showed.** 2,000 one-way `archive` messages to a stock bot, for a document of 2 MB, took a node with a budget of 244 MiB past 3 GiB. Other tenants and `grano status` were refused. As calls they took 240 MiB.

**Cause.** A call that may be passing a one-way message on is queued whatever is full, at any size. It takes room in its own peer's inbox, but that stops only messages which have yet to be admitted. All 2,000 had been.

**Fix.** A call stands for its message unconditionally only up to twice that message's length, plus 1 KiB. A longer one does so only while its peer's inbox has room for it, and is otherwise an ordinary call. The script now peaks at 204 MiB, and nobody else is refused.

**Not tried.** Holding back the methods instead. The bot had all 2,000 running before its first large call, and a method may be waiting for a message that is behind it.

**Cost.** Such a long call can be refused as overloaded, and only its method hears of that: see [7.27](7.27-enlarged-send-is-lost.md).

**Test.** `small_one_way_messages_cannot_make_a_facet_pass_every_limit_with_large_calls`.
