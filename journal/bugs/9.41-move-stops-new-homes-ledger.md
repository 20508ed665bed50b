# 9.41: a move that the new home's keepers had no room for stopped that ledger

**Found by** a model testing saved data and the ledger.

**How it showed.** A tenant with 180 MB moved to a node whose keepers had 150 MB each. The move failed, and no other tenant of that node could save any more.

**Cause.** A move's pages were checked against the home's disk alone. Both keepers refused them, and nothing behind them could commit.

**Fix.** Each page of a move or a restore reserves room on every member, as an upload does.

**Cost.** A tenant that arrives needs the same margin as an upload of its size.

**Test.** `a_move_that_the_new_homes_keepers_have_no_room_for_holds_up_nobody`, in the command's `files.rs`.
