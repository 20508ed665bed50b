# 6.38: a revoked reference that is first used late says `NotDelivered`

**Found by** a model running the simulator.

**How it showed.** Seed 302270 with `--membranes`. A reference that had been fetched through a share lay unused for over 40 s after the revocation.

**Cause.** A maker remembers a revoked gate only for a lease and a certificate's lifetime, and an unknown gate is a break.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/revoked_looks_broken.rs`. [Rare seeds of membranes](rare-seeds-of-membranes.md) says why the simple fix is wrong.
