# 7.72: whoever is given a broken reference is told of its giver's lost messages

**Found by** a model running seeded random programs, which compared each holder's counts with what had started. Seeds 181 and 380 showed it.

**How it showed.** Alice lost five one-way messages in a break, and passed the reference to a neighbour. His `flush` said that five of his did not start, though he had sent none.

**Cause.** An import whose session has ended cannot be handed over. So he got her very handle, to keep its identity, and the counts are in the handle.

**Fix.** He gets a handle of his own to the same import.

**Test.** `whoever_is_given_a_broken_reference_gets_its_identity_and_not_its_counts`.
