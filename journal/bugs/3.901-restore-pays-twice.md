# 3.901: a restore paid a payee twice, and nothing listed it

**Found by** a model reading the documents against the code, and shown by another on real processes.

**How it showed.** Alice paid 35 and Bob got 70, by an alarm that rang again and by a keyed call that was repeated.

**Cause.** Both turns must run again after a restore, and their letters got new numbers. Only timed posts to other objects were doubted.

**Fix.** See [the design](../posts-after-a-restore.md). What an alarm or a post sends is listed and not sent, if that turn may have run in the lost history. What a keyed call sends carries an id that follows from the key, and its receiver takes it from one run only.

**Tests.** `after_a_restore_a_repeated_key_pays_nobody_again_and_a_new_one_pays`, and the odd seeds of `each_payment_is_paid_once_or_refunded_once_unless_a_restore_lists_it`.

**Cost.** A post that a keyed call has led to takes 45 bytes more, and two rows at its receiver for 30 days. After a restore some payments are listed that had never been sent.
