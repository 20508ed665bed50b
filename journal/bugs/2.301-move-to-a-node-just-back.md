# 2.301: a move to a node that has just come back can fail (open)

**Found by** CI at 67557732. In `a_node_that_was_down_hears_of_a_newcomer_while_another_is_down`, a move to a node that was ready again failed with "cannot reach node: Connection refused". The tenant stayed where it was.

**It is not traced.** The test had run for 12 s, so the move probably joined a dial from while that node was down, just as the dial gave up.

**The test is unchanged, and fails by chance:** once in five runs of the suite. For a moment it repeated the move after that error. A model that checked this found it less strict, so that was taken out again.
