# 2.983: a retired spare became a keeper

**Found by** a model testing the ledger from outside.

**How it showed.** A keeper died before the retired node was stopped, and that node was sent the whole ledger.

**Cause.** A spare had agreed once, and was not asked when it stepped in.

**Fix.** Every replacement asks for consent, as in [2.921](2.921-two-retirements-leave-a-retired-keeper.md).

**Test.** `a_retired_spare_does_not_step_in`, in `grano/tests/durable/virtual_time/retirements.rs`.

**Cost.** A drained spare does not step in.
