# 4.96 A neighbour who was given a broken reference got its giver's counts

**Found** by the outside check: in 14 of 2,881 counts a holder was told of more messages that did not start than she had lost, or even sent. Each had been handed a broken reference by a tenant on the same node.
Telling her also marked those losses as told, so the node did not count them when their real sender dropped the reference.

**Cause.** Within a node a reference is remade for its new holder, but a broken one was passed as it was. A promise that has broken, and an import, are where the counts are kept.

**Fix.** The recipient gets only the error, as she does from another node.

**Test:** `a_neighbour_who_is_given_a_broken_reference_does_not_get_its_counts`, which failed without the fix. No release had this.
