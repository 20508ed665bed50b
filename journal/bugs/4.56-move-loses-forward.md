# 4.56: a move loses a staying facet's forward

**Found by** a model reviewing stops and moves.

**How it showed.** A one-way message waited at a busy facet, while the tenant of the facet's target moved. The move succeeded, and the message never started.

**Cause.** Nothing counts a message that waits at a facet which stays.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_loses_forward.rs`.
