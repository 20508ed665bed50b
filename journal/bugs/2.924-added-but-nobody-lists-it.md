# 2.924: `fleet add` said "Added" of a node that nobody listed

**Found by** a model testing the operator's tools.

**How it showed.** An addition was undone by hand, and repeated on a node that had never heard of it. A retired node's folder was "added" too.

**Cause.** The repeat had the old serial, and a node said that it had taken a change which was no news to it.

**Fix.** A node answers by its list. If that disagrees with a change which comes straight from its maker, the node gives the change a serial above its own, which spreads as any other does. That needs no second round, as telling the maker would. A node that is known to have retired is refused.

**Test.** `an_addition_that_was_undone_by_hand_can_be_made_again_on_a_node_that_never_heard_of_it` and `a_retired_node_is_not_added_again`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** None.
