# 3.1173: a keyed order that waits is paid twice after a restore

**Found by** a model testing posts and moves, as it tried the fix of 3.901.

**How it showed.** A keyed call ordered a payment for when it was covered, and an alarm looked each second. After a restore the client repeated its calls more quickly. The payee was paid again, and nothing was listed.

**Cause.** The id by which a payee knows a keyed call's post was hashed again at each alarm, so it depended on how long the order had waited. After 32 alarms there was none.

**Fix.** Only a letter changes the id. The payee keeps its row for 30 days from the latest post with that id. [The design's entry](../posts-after-a-restore.md) has the other options.

**Tests.** `a_keyed_order_is_known_again_however_long_it_waits`, and `a_keyed_order_that_recurs_is_remembered_from_its_latest_payment`.

**Cost.** If a recurring order is repeated after a restore, and its payee has had one payment, its later ones are listed in place of being sent until that row is gone.
