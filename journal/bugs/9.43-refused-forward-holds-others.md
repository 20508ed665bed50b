# 9.43: a refused forward holds up a facet's other callers

**Found by** a model reviewing the fix of 7.46, which caused it.

**How it showed.** Alice heard nothing, and a facet's target refused the first of her two calls. Bob's call through that facet waited too. Sent directly, it does not. That such waits add up and break her session is from reading.

**Cause.** Her later forwards wait at the target until she has heard, and all of the facet's callers share one lane there. The time that she has held others is forgotten only when her [mandate](../mandates.md) is idle.

**It is open.** No fix was tried. To let others pass, the target's node would have to know who has been handed the facet behind her messages.

Its expected failure is `grano-known-issues/examples/case/cases/refused_forward_holds_others.rs`.
