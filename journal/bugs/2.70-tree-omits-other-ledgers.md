# 2.70: `ticket tree` silently omits re-shares in other ledgers

**Found by** a model testing the operator's tools.

**How it showed.** After a child's tenant had moved, the tree showed the root alone. Revoking the root still ended the child.

**Cause.** `children` skips tenants that are away, and a mint on another node writes nothing at its parent.

**Partly fixed.** The command says what it leaves out. No tree can be known to be whole: a re-share can be minted on any node, also outside the fleet, and its parent's host is not told.

**The rest is open.** Re-shares within the fleet could be listed by asking it, which was not tried. The expected failure is `grano-known-issues/scripts/tree_omits_moved_children.py`.

**Test.** `the_tree_shows_each_reshare_below_its_parent_until_that_is_revoked`, in the command's `sharing.rs`.
