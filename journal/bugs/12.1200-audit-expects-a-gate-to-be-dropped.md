# 12.1200: the audit took a right revocation for a needless one

**Found by** CI, where `short_audit` failed once with a `Revoked` that no gate of the reference explained.

**Cause.** A holder of a first-contact ticket had its object open another ticket for that same object, and return it. The first ticket was then revoked, and the result broke.
That is right since [5.971](5.971-keyed-call-runs-twice-through-a-saved-self.md): an object that hands itself out keeps its caller's gates, by any route. The audit's own account of authority had that rule only for `this`.

**Fix.** It has the rule for a reopened ticket too. So it now also fails if a message starts through such a reference after the revocation. The manual states the rule.

That run also had a hand-back that took a minute at a keeper with a standing backlog, which is [10.30](../hand-back-at-a-peak.md).
