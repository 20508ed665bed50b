# 7.46: a call runs after a refused forward, unknown to its caller

**Found by** a model testing the core under load.

**How it showed.** Packets to a caller were dropped. She made two calls through a facet, whose target refused the first. The second ran, and both gave `OutcomeUnknown`.

**Cause.** Nothing holds a caller's later forwards until she has heard of the refusal.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/refused_forward_is_hidden.rs`.

Three fixes were worked out, and none was built:

| Option | Why not |
|---|---|
| Refuse her forwards that are behind a refused one | With no fault, a bad call would fail the good ones behind it, and break her reference if one was one-way. |
| Forward each call only when the last is known to have started | Pipelined calls would take a round trip each. |
| Have the target's node hold them as a [party's](../../docs/protocol.md#parties) | This is the likeliest. It needs a party in every forward's frame, and one silent caller would stall the facet's others at that target for up to a lease. Her held one-way messages must still start after a goodbye or her own move, which a facet cannot yet tell from a break. |
