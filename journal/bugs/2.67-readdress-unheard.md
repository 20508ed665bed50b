# 2.67: some nodes never hear of a new address

**Found by** a model testing the operator's tools.

**How it showed.** In a fleet of nine, one node went on dialling another's old address. `tenant move` to that node failed, and so did every `tenant restore`.

**Cause.** Greetings keep and pass on only the entries of nodes that share a ledger.

**Fix.** A seed passes on each address that differs from the fleet's list, and nodes believe a seed about the whole fleet. Passing on every entry would cost the square of the fleet's size at each start.

**Test.** `a_node_that_is_no_seed_hears_of_anothers_new_address`, in the command's `retiring.rs`.

**A node that was down also missed a retirement.** The first fix let any node act on any record of one, which gave a tenant two homes ([2.90](2.90-retired-key-rejoins.md)).

Now a retirement names the nodes that were silent, and each node that hears of it passes it on to those alone, until they have taken it. One takes it once every other node has answered, unless the key is back: it answers as unretired, or a node that was told lists it again.
No census excuses a key, and a node that was told never drops one again. So a key that has come back at any such node is in every census.

**Cost.** One call every 5 s from each node to one that has yet to hear.

**Test.** `a_node_that_was_down_hears_of_a_retirement`, in the same file.

**A new node hid the news.** A model testing that fix ran `fleet add` on the node before it had heard. The new node copied its list, which was then taken for a sign that the key is back.
Now a node that hears of a newcomer from one that has missed a retirement notes that the newcomer has missed it too. That costs one write, and changes no message or record.
Refusing the command was considered, but the node cannot tell a retirement that it has missed from an addition that the others have.

**Test.** `a_node_hears_of_a_retirement_that_the_one_which_added_it_had_missed`, in the same file.

**Since then** joinings and retirements have come to [spread in one way](../membership-without-a-master.md), which replaced both of these mechanisms. Their tests remain.
