# 6.56: after a move, a holder cannot revoke what he shared

**Found by** a model testing sharing and revocation.

**How it showed.** A chain of re-shares went from Dave's object to Carol's and back. Carol moved. `path()` then lacked Dave's grant at the root, and `revoke_under` by its holder gave `false`.

**Cause.** `local_parents` records only the innermost gates. `path_to` drops the asker's own grants from other ledgers' answers, taking them for recorded.

**Fix.** If another ledger names one of the asker's grants, `path_to` gets the access's gates. If that grant's is among them, it goes on from its own record of it. A claim alone still counts for nothing.
Recording more parents at a mint would not have mended the grants that are already stored.

**Cost.** One more question to the other ledger, only for such a chain.

**Test.** `a_chain_that_leaves_a_tenant_and_comes_back_is_whole_after_a_move`.
