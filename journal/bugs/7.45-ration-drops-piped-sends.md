# 7.45: a ration refuses an accepted call, with the sends on its promise

**Found by** a model testing the core under load.

**How it showed.** A rationed sender ran `a.folder().get(0).oneway().append(n)`, with `ready()` before each step. About 85 of 1,060 accepted messages were lost.

**Cause.** `get` is parked until the first promise settles, and `Duty::may_refuse` then lets the ration refuse it.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/ration_drops_piped_sends.rs`.
