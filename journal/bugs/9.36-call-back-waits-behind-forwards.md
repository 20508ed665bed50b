# 9.36: a target's call to its facet waits behind the forwards that wait for it

**Found by** a model reading the journal.

**How it showed.** Alice sent 9,000 lines through a facet to a document that she hosts. That was awaiting a call of its own to the facet. Neither had moved after ten minutes. With 1,000 lines both finish.

**Cause.** Once 1 MiB of her forwards is unanswered, the facet holds all her later messages, and the document's call is one of them. A third object on the facet's node meets the same.

**Fix.** The facet cannot tell this from a target that is merely stuck, and may not even have received the call. So if none of her forwards has been answered for 15 s, her next 8 MiB go on, while the target's queue and the room for running methods are under half full.
If nothing can go for ten minutes, the forward is refused. For a one-way message that breaks her reference, which fails the target's call too.

**Cost.** Such a call waits 15 s for each 8 MiB. A stuck target gathers up to half a quota of one caller's messages, where it had 1 MiB. A caller with more than that loses her reference if it is stuck for ten minutes.

**Test.** `a_target_s_call_gets_through_the_forwards_of_its_own_host`.
