# 1.37 A salvage is refused if the damage is beside the ledger's own keys

**Found by** a model testing the operator's tools.

**How it showed.** With `ledger.salvage`, a node with no keepers still refused to start for 23 of 94 random places of damage among small records. The other 71 gave no wrong answer.

**Cause.** A block is lost whole. A table's first holds the number of its last write and the history's name, others hold the owner and the vote, and without its index no block of it can be found.

**Open.** No fix was tried. Leaving such a block or table out would bring back older tables' values in silence, revoked grants among them. It would have to be a kind of restore, which closes the grants.

**Test.** The expected failure `salvage_refused.py`.
