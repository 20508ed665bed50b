# 7.73: a recipient passed his giver's backlog in a siding

**Found by** a model that read the change that added [sidings](../sidings.md). It was never released.

**How it showed.** A giver on the facet's node had 5,000 messages behind her own forward, and handed the facet to a neighbouring object. A far caller's forward was waiting for that object. Once her hold had ended, the recipient's message started third, and not last.

**Cause.** A message from an object that a hold waits for may pass the holds, unless one of them is a giver's. Only a hold remembers that. Its end used to put her whole backlog in front again, but a siding outlasts its hold, and takes turns with new arrivals.

**Fix.** Such a message passes no siding whose hold has ended. That cannot deadlock, since those messages wait for nothing.

**Test.** `a_recipient_whom_another_caller_awaits_does_not_pass_his_givers_backlog`, which fails without the fix.
