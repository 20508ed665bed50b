# 3.950: an alarm that a deputy sets outlasts the guest who prompted it

**Found by** the heist of `durable/heist.rs`, at seed 0, after the fix of 3.920.

**How it showed.** Mallory had Carol's safe post to another on Carol's own saved reference. That method set an hourly alarm, which went on after Mallory was revoked.

**Cause.** A post runs with its saved reference's access, and does not carry the share that its sender was serving. Calls and one-way messages had the same hole, and are refused such alarms again, since their senders hear of that. Up to 0.6.0 such a method could set no alarm at all, which lost payments.

**It is open.** The alarm cannot mint, and it ends with the deputy's reference. To end it with the guest too, her grants would have to travel with every post. A payee's alarms would then wait for the payer's node, and end when the payer removes a clerk. No code was tried.

**The test.** In the heist a secret safe's own posts now only touch their receivers, which is all that they could do before. Those of every other safe set alarms, and must end.
Its expected failure is `deputys_alarm_outlasts_revocation.rs`.
