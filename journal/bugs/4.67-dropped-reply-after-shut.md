# 4.67: a move loses a saved method's calls whose replies were dropped

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A saved method on another node called a journal in a loop, and dropped the replies. Each move or drain lost one to three, and succeeded.

**Cause.** By reading, a shut session neither refuses nor counts a held call. That becomes a one-way message only when it is released, after its sender has given its total.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_loses_dropped_reply.rs`.
