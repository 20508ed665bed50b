# 4.55: a stop or move loses a send on an unanswered call

**Found by** a model reviewing stops and moves.

**How it showed.** Another node sent a one-way message on the answer to a slow call. The host left before it answered, and neither delivered the message nor counted it.

**Cause.** A drain does not count what another node has pipelined on an answer.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/stop_loses_piped_send.rs`.
