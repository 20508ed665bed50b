# 7.47: a facet's target overtakes whoever handed it the facet

**Found by** a model testing the core under load.

**How it showed.** Alice sent 9,000 lines through a facet, and handed it to its target. The target's line passed about 3,050 of hers.

**Cause.** `Mailbox::is_call_back` lets any message of the target pass the hold, to avoid a deadlock.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/target_overtakes_giver.rs`. In a trial, exempting only calls hung a target that sent one way and then awaited a call.
