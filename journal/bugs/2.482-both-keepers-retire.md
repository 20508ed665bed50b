# 2.482: one of two retirements failed, saying that a node "is already a member"

**Found by** a model that retired both keepers of one node at once. A repeat succeeded.

**Cause.** The home chose both heirs from the same list of its keepers, and so chose one node twice. Each replacement also saved the list that it had read, so an older list could have been saved last.

**Fix.** A home replaces one retiring keeper at a time.

**Test.** `both_keepers_of_a_node_retire_at_once`.
