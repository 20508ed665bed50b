# 7.53: a move loses the forwards that wait after a takeover

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** A keeper had just taken a facet over, and Alice sent it 20 one-way messages. The target's tenant then moved. None arrived.

**Cause.** The fix of 7.50 brought it. By reading, a forward picks its route and then waits for up to 18.4 s, unknown to its target's node.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_loses_held_forward.rs`.
