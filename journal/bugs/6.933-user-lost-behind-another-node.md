# 6.933: `user()` is `None` behind another node's folder

**Found by** a model testing roles and logins.

**How it showed.** Alice commented on her own tenant's document, which she had fetched from a partner's folder. Her name turned into "A guest" when the partner was moved to another node. It did so too for an alarm that she set through a first-contact entry.

**Cause.** The partner's node names her login, so that is only claimed. An alarm kept only the last of the tenant's own grants as proven.

**Fix.** An alarm keeps every proof. The first form must stay: the partner sends the very bytes that Mallory sends in [6.921](6.921-stranger-writes-in-visitors-name.md), and the host cannot know whether Alice asked for this document or called some other object an hour before. To tell them apart, every call would have to carry a proof for each reference that it may return. `Access::user` and the manual say so. See [claimed gates](../claimed-gates.md).

**Test.** `an_alarm_rings_in_the_name_of_the_call_that_set_it`, in `access/strangers.rs`.

**Cost.** None.
