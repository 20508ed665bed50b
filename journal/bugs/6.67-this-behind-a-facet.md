# 6.67: a reference put back through a facet was borrowed on one node, and not on two

**Found by** a model comparing the same programs on one node and on three.

**How it showed.** Carol's facet forwarded to Dave's folder, which returned `grano::this()`. Alice put that into the folder, through the facet. That worked until Dave moved to Carol's node, and then failed as "only borrowed". Giving it to the facet's own method did the opposite.

**Cause.** `this()` is the reference that the forward came on. Across nodes that records that it went out through Carol's share. Within a node it had no record, so Dave took it for one that had come out of his own.

**Fix.** A forward to a neighbour's object makes the same record.

**Two forwards.** Of 589 random programs, two others still differed between one node and three. In one, a reference was borrowed only on one node, after two such forwards. In the other, `path()` named one more first-contact grant on three.
Those programs were not kept. So `sharing/placements.rs` runs every chain of three shelves: 5 ways to share them among tenants, 8 mixes of first-contact tickets, and 12 uses of `this()`.

| Sighting | Result, of 480 uses |
|---|---|
| `path()` differs | None. Whenever both placements answered, they named the same grants. |
| Borrowed in one placement | 12, all for a `this()` from two forwards away that was given to a facet. Ten are borrowed only on one node, and two only on three. |

So no gate was lost, and the difference was a loud error. It had two causes, and in each the code for a neighbour now does what that for another node does.

| Cause | Uses | Fix |
|---|---|---|
| The forward's record left out first-contact gates, and the note for another node has them. So only the record matched the membranes that the reference came back through. | 10 | Both are made from the same set of gates. |
| A facet guards what it passes on. Another node's object was then still looked at for a comeback, and a neighbour's was not. | 2 | A neighbour's is borrowed too. It is never restored that way, so no gate comes off. |

The other way round, borrowing for first contact on both paths, would have made working programs on several nodes fail.

**Cost.** One allocation and a hash for each forward through a share to a neighbour.

**Tests.** `a_target_keeps_its_own_reference_that_comes_back_through_another_s_facet`, and `no_path_depends_on_where_tenants_are`, which now excuses nothing. It showed those 12 before the fix, and none after.
