# 2.987: an empty home founds its ledger again with former keepers that never heard

**Found by** the model that fixed [2.984](2.984-rebuilt-home-joins-emptied-keepers.md), as what its fix leaves.

**How it showed.** A home has lost its disk and its witness, and has an old configuration. Both keepers that this names have been replaced, are empty, and have not run beside the home since. The three found an empty ledger. The real keepers keep their records and stop, and no ticket opens until an operator forces the three to give way.

**Cause.** To those three it is a first start, which asked nobody else.

**Fix.** A first start [asks the fleet](../keepers-claim-their-ledger.md) as any other beside an empty keeper does, and waits for all but one. That entry has the costs.

**Tests.** `an_empty_home_founds_no_ledger_with_former_keepers_that_never_heard_of_their_successors`, in `durable/virtual_time/founding.rs`. Two more there show what a new fleet and an added node wait for.

**Still open** if the fleet file is older than the real keepers too, and they cannot reach the home in its first 3 s. No fix is possible: the three then have the files of a new fleet of three, hear what that hears, and that must start. The same holds for a force, or a restore beside empty keepers. `empty_home_founds_again.py` is the expected failure.
