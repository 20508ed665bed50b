# 4.85: a message that had started was counted as not started, after a copy of its host spoke

**Found by** the simulator, on seed 9111 of 20,000. It was never released.

**How it showed.** A host named a message's start in its batch 5. The sender had taken in another batch 5, from a copy of the host, so she dropped that one as a repeat. The host saw the wrong digest and said Goodbye: "none that I have not named up to batch 5 has started". She had five batches, and believed it.

**Cause.** Last words named the batches by number alone. Everywhere else a batch is known by its history.

**Fix.** They now carry the histories of the host's latest batches, and count only if hers is among those. A sender who lacks more than eight batches gets a vague count.
Leaving the last words out after a violation would have passed this seed, but not a host that stops before it has noticed the copy.

**Test.** `nor_does_one_to_a_node_that_took_a_copys_batch_in_place_of_that_word`, in the simulator's races.
Seed 9111 was seen to fail without the fix. The staged race was written with it.
