# 4.543: a reference through a neighbour's share does not follow

**Open.** Two tenants are on one node, and a reference to one's object came through the other's share. When the object's tenant moves away, the reference breaks with "it is another object", from `checked` in `tickets/rebind.rs`. Fetching it again works.

[4.242](4.242-following-hides-only-some-moves.md) covers only a sharer that was on another node already. The cause here is not traced, and no test asserts that it follows.
