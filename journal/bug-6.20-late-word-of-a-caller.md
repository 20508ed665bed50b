# 6.20: a long poll hears late, or never, that its caller has gone

**Open, and not yet tried.** The manual records the first, and a model reproduced the second.

**Cause.** A deposed home is cut off from the member that revoked, and gives its leadership up only after 8 s. A forwarded call is [the forwarder's own](bug-6.19-forwarded-writes-land-late.md), so its caller has not gone. The first caller gets no late data either way.
