# 4.35 A move that was put off left a gap in a reference that went on working

**Found by** a model testing the fix of [4.19](4.19-gate-ends-before-its-sends.md), which caused it.

**How it showed.** A task at the home sent on a local promise while a move waited for another node. 9 of 12 puts never ran, and later calls did.

**Cause.** Once its work has stopped, a move dropped accepted sends, counting on the break that follows. None follows if it is put off.

**Fix.** They are queued, as calls are.

**Test.** `a_move_serves_on_while_another_node_works_off_what_is_behind_its_gate`.
