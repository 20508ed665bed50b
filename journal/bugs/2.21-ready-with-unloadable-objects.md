# 2.21 A node said ready while objects could not be loaded

**Found by** a model testing the operator's tools.

**How it showed.** After a bad upgrade `/readyz` named objects that did not load. Once ten had been deleted it said ready, however many remained.

**Cause.** The check lists ten failures of each type for each peer, and dropped its walk for good at the tenth.

**Fix.** The walk stops there and goes on when the list shrinks. Until it has ended, an empty list counts as pending. Listing every failure would have been simpler, but a bad upgrade can fail millions.

**Test.** `the_check_does_not_pass_while_more_than_it_listed_cannot_load` in grano's `durable` suite.

**Cost.** After ten failures of one type, a node is not ready until it has checked all of that peer's objects of that type.
