# 2.1162: a restored home began a new history beside keepers that it did not know

**Found by** a model testing the operator's tools.

**How it showed.** A fleet of three grew by two, which replaced two dead keepers. The first three were then rebuilt from their safe copies, the home with its backup. With no force, it began a new history, and a confirmed line was gone.

**Cause.** That of [2.1160](2.1160-force-deposes-unlisted-keepers.md), at a start.

**Fix.** The same. The start hears the keepers that have claimed the ledger, and catches up from them.

**Cost.** Such a start takes at least 3 s.

**Test.** `nor_does_a_start_with_its_former_keepers`, in `durable/virtual_time/founding.rs`.
