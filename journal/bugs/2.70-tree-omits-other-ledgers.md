# 2.70: `ticket tree` silently omits re-shares in other ledgers

**Found by** a model testing the operator's tools.

**How it showed.** After a child's tenant had moved, the tree showed the root alone. Revoking the root still ended the child.

**Cause.** `children` skips tenants that are away, and a mint on another node writes nothing at its parent.

**It is open.** Its expected failure is `grano-known-issues/scripts/tree_omits_moved_children.py`.
