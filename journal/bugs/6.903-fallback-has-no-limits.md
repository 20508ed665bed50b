# 6.903: a revoked guest's refund could mint

**Found by** a model reading the documents against the code.

**How it showed.** A fallback ran with the host's own access, so a ticket that it minted under `access()` had no limit.

**Cause.** It must run after a revocation, so it was stored with no gates, and nothing told that from an outright post.

**Fix.** A fallback runs as a call for an unknown share, as in 3.920. It may set alarms, and neither it nor they can mint under their access. Fallbacks that earlier releases stored are known by their ids.

**Tests.** `a_revoked_guests_refund_sets_its_alarm_and_neither_of_them_mints`.

**Cost.** A fallback that means to mint must say `outright`.

## A listener's alarm

The same id stands for what [3.920](3.920-posted-alarm-loses-payment.md) left: a call that is made while serving a share could set no alarm, since its host did not know that share.

| Option | Verdict |
|---|---|
| Send the share's vouchers with each such message | Hundreds of bytes for each notice, and every listener could hold each guest's gate. Not built. |
| Send the first bytes of the grant's id | It needs no table, but fails for any guest of a folder. And a caller could name any grant, and get its voucher by a post. Not built. |
| The host asks the caller once a method wants an alarm | A turn cannot wait, and [a save that waits](3.30-confirmed-alarm-never-rings.md) loses alarms. |
| **A random name for the gates, which only their own node can read** | Chosen. It takes the place of the flag, and a listener's calls carry it back. |

The node keeps a named set for 15 to 30 s after its last use, since the guest may leave before the listener has answered. After that it knows the name only while she holds a reference. A name that it has forgotten causes the old refusal, so nothing rests on that timer.

**Tests.** `posts/listeners.rs`.

**Cost.** Up to nine more bytes in each message that a method sends for a ticket's holder. The first such message of a share takes a lock, and at most 16,384 sets of gates are kept.

**Left.** A bot that serves a ticket of its own has gates that the next host has never seen. They would have to travel whole, and nothing tells the bot which calls need that. Its expected failure is `bot_cannot_set_an_alarm.rs`.
