# 12.1201: the simulator gave all its tickets one name

**Found by** CI, where seed 2324 had a message pass a revoked gate.

**Cause.** Since [6.1190](6.1190-saved-document-put-back-ends.md), a note is sealed with its grant's id, which outlasts the gate. Every simulated ticket had the id 1. So a reference that had gone out through one was restored as it came in through another. Real ids are random.

**Fix.** Each simulated ticket has its own id. No check has changed.
