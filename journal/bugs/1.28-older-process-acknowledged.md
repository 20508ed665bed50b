# 1.28 A keeper acknowledged a write of a process that had just been replaced

**Found by** a model reading the fix of [1.22](1.22-older-process-resumes.md). It is staged in the ledger's simulation, and has not been shown on separate processes.

**How it would show.** Two processes have the home's key. The older one confirms a write that the newer one has not heard of, and can overwrite.

**Cause.** A member checked the sender's run when a request arrived. An entry then waits for Raft's task, and a newer run's question was answered meanwhile, without it.

**Fix.** The run is checked again before any reply leaves. So either the newer run's report has what the reply promises, or the older run is refused.

**Test.** `grano-ledger/src/sim/outages.rs`, `an_older_process_gets_no_acknowledgement_that_its_successor_has_not_heard_of`.
