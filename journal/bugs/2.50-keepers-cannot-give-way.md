# 2.50 An operator could not choose the records of a home that had gone on alone

**Found by** a model trying to break the fix of [1.39](1.39-put-back-before-keepers.md). 0.3.0 does the same.

**How it showed.** The home stopped, and said to force the members whose records should give way. The keepers refused, since they had a leader. The only force that worked set the home's confirmed writes aside.

**Cause.** Two keepers that agree are a working group, which refuses a force. The way round is to stop them, and force the home on alone. That was not in the manual, and a simulation of it showed two worse faults:

- The home went on in the same history. The keepers were then added again with the records that they had, as if those were the start of its log.
- If the home was restored instead, the keepers' last entry had a lower term than the one that its new history began from. So they took their records for a part of it. Dated terms had made that certain.

**Fix.** A keeper that had joined stops if its home runs alone in a later term of the same history and names it as a keeper, and the home does not add it. Nor do its records follow a history that begins from another date.
Both then say that the histories differ, and a force on them sets that one ledger's records aside. The manual has the steps.

A force on a working keeper is still refused: it would have to empty both at once, or the other would refill it.

**Test.** `keepers_can_give_way_to_a_home_that_was_put_back_and_went_on_alone`, in `grano-ledger/src/sim/histories.rs`.

**Cost.** Choosing the home takes a stop of both keepers, and so of the other ledgers that they are members of.
