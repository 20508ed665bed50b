# 6.54: a guest's rename ties an entry to his own access

**Found by** a model testing sharing and revocation.

**How it showed.** Bob renamed an entry of Carol's folder by `get`, `put` and `remove`. After she had revoked him, she got `Revoked` for it.

**Cause.** `Membrane::note_for` makes no note if the guard has more than one innermost gate. The reference then comes back as a stranger's, and is saved with the mover's gate.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/rename_ties_entry_to_mover.rs`.
