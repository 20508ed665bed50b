# 2.987: an empty home founds its ledger again with former keepers that never heard (open)

**Found by** the model that fixed [2.984](2.984-rebuilt-home-joins-emptied-keepers.md), as what its fix leaves.

**How it shows.** A home has lost its disk and its witness, and has an old configuration. Both keepers that this names have been replaced, are empty, and have not run beside the home since. The three found an empty ledger. The real keepers keep their records and stop, and no ticket opens until an operator forces the three to give way.

**Cause.** To those three it is a first start.

**Not fixed.** Only the rest of the fleet can tell. [Asking it at every first start](../former-keepers.md) would keep a new fleet from serving until nearly all its nodes ran.

**Test.** `empty_home_founds_again.py`, an expected failure.
