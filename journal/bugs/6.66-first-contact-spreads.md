# 6.66: revoking a first-contact ticket ended what a far target had minted through it

**Found by** a model comparing the same programs on one node and on three.

**How it showed.** Alice had a first-contact ticket to Carol's desk, which forwarded `share` to Dave's document on another node. When Carol revoked the introduction, the ticket that Dave had minted was refused for good. So ended the references that he had returned.

**Cause.** Only membranes crossed nodes until forwards took every gate along. A held gate, and the stand-in for a node's own, were always membranes.

**Fix.** A gate's id says whether it is for first contact, and its holder makes it so.

**What failed.** At first a forward still named only its innermost gates. If that was a first-contact ticket under a share, the target saw no membrane, and what it minted outlived the share. A model trying to break the fix found that. The share is now named too.
Two more places take only the innermost gates, and by reading neither has that hole. `answer_for` may skip the share, but a removal closes all of its tenant's grants anyway. A note's seal may name the first-contact gate alone, but no object hands out a forward's route, so that is never restored.

A model testing clients found a second hole. Once such a reference had been saved on another node, its grant was lent through a stand-in that was a membrane. Now the gate itself is lent, as `a_first_contact_gate_is_no_parent_once_its_reference_is_saved_either` shows.

**Rejected.** Saying so in Open comes too late, since sets of gates are made before that. A flag beside the name would let one giver turn a membrane off for everybody who shares the hold.

**Cost.** A gate's id has 63 random bits. Tickets that were minted so by an earlier release keep that parent.

**Test.** `a_first_contact_gate_ends_forwards_and_nothing_that_they_return`.
`a_mint_that_a_facet_forwards_to_another_node_ends_with_the_facets_share` asserted the bug for a first-contact ticket, against the manual. It now asserts the opposite.
