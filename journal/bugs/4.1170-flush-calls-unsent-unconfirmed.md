# 4.1170: a flush called messages that had never left unconfirmed

**Found by** a model testing posts and moves, and before that by the outside check.

**How it showed.** A ticket's node had stopped. A flush on its promise, awaited on another thread, counted most of the 200 messages behind it as `unconfirmed`.

**Cause.** A promise that breaks fails its messages in order. The flush's caller woke at once, and found the later ones still pending.

**Fix.** Such a promise wakes no caller until it has counted all its one-way messages. That costs one look at each resolution.

**Test.** `tests/durable/early_flush.rs`, whose flush is polled as it is woken.
