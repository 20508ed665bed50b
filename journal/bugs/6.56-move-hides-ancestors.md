# 6.56: after a move, a holder cannot revoke what he shared

**Found by** a model testing sharing and revocation.

**How it showed.** A chain of re-shares went from Dave's object to Carol's and back. Carol moved. `path()` then lacked Dave's grant at the root, and `revoke_under` by its holder gave `false`.

**Cause.** `local_parents` records only the innermost gates. `path_to` drops the asker's own grants from other ledgers' answers, taking them for recorded.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_hides_own_ancestors.rs`.
