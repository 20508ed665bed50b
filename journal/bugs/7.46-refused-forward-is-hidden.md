# 7.46: a call runs after a refused forward, unknown to its caller

**Found by** a model testing the core under load.

**How it showed.** Packets to a caller were dropped. She made two calls through a facet, whose target refused the first. The second ran, and both gave `OutcomeUnknown`.

**Cause.** Nothing holds a caller's later forwards until she has heard of the refusal.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/refused_forward_is_hidden.rs`.
