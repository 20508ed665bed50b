# 9.31: `ready()` on an idle neighbour never completes

**Found by** a model testing the core under load.

**How it showed.** Within one node, a tenant sent a burst and then 1 MiB. Its `ready()` still waited after 20 s, with the neighbour's inbox empty.

**Cause.** `clear_next` looks for room before it takes the message off `local_bytes`. If that was the last message, nobody offers room again.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/ready_never_wakes.rs`.
