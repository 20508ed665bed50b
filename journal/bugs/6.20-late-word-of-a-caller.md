# 6.20: a long poll hears late, or never, that its caller has gone

**[Forwards](../forwards.md) have since replaced this fix.** What it leaves are limits. The manual records the first, and a model reproduced the second.

**Cause.** A deposed home is cut off from the member that revoked, and gives its leadership up only after 8 s. A forwarded call is [the forwarder's own](6.19-forwarded-writes-land-late.md), so its caller had not gone. The first caller gets no late data either way.

**Fix.** When the caller of a `fn(&self)` goes, the call whose `Reply` that returned is told too, through any number of facets. It still starts: at another node it is cancelled only after a nameless call has followed it there.

**Cost.** Such a method's calls can each be cancelled, and it watches its caller: a few allocations, and one more hold of the node's lock.

**Test.** `a_forwarded_poll_starts_and_then_ends_with_its_caller`.

**What is left.**

- A `&mut self` method may have changed something that its call must complete, and an async one awaits its own calls. Neither passes the word on, nor does one that returns a `Promise`.
- A home that is cut off cannot tell a takeover from a lapse that will end, and a lapse may only delay. So it cannot say sooner that a caller has gone, and the audit still allows for that.
