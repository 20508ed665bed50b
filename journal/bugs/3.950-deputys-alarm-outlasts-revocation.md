# 3.950: an alarm that a deputy sets outlasts the guest who prompted it

**Found by** the heist of `durable/heist.rs`, at seed 0, after the fix of 3.920.

**How it showed.** Mallory had Carol's safe post to another on Carol's own saved reference. That method set an hourly alarm, which went on after Mallory was revoked.

**Cause.** A post runs with its saved reference's access, and does not carry the share that its sender was serving. Calls and one-way messages had the same hole, and are refused such alarms again, since their senders hear of that. Up to 0.6.0 such a method could set no alarm at all, which lost payments.

**Fix.** A post names the shares that its turn worked for, as vouchers. They do not stop the post, which is owed once it is saved. The receiver adds them as claimed parents to each alarm that the post's method sets, and passes them on with the posts that it sends.

| Question | Chosen | Why not the other |
|---|---|---|
| Send the post through those gates? | No. | A payment would be lost or refunded with its clerk, and each would wait for a hold. |
| Her login, or her account? | Her account. | A payee's reminder would end with the payer's session. An alarm keeps its own login only because it could mint, and these cannot. |
| A share that cannot be named: in memory, unknown to the sender, or over 16 | The alarm is refused, as a call's is. The turn is then undone, and the post refunded. | If it were allowed, a guest would need only one more hop. |
| A fallback's alarms | They still outlast her. | It runs because she may have been revoked. |

**Tests.** `posts/deputies.rs`. In the heist, a secret safe's own posts now set alarms as all others do.

**Cost.** A guest's post takes a voucher of 100 to 400 bytes for each share, on disk and on the wire, and its receiver's node can hold that share's gate, as any node that she calls can. A payee's alarm waits for the payer's node, and ends with the payer's guest, unless it is `outright`.
A post that a bot has prompted is refunded if its method needs an alarm, and so is one that a guest prompted before the upgrade.
