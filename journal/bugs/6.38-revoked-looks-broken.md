# 6.38: a revoked reference that is first used late says `NotDelivered`

**Found by** a model running the simulator.

**How it showed.** Seed 302270 with `--membranes`. A reference that had been fetched through a share lay unused for over 40 s after the revocation.

**Cause.** A maker remembers a revoked gate only for a lease and a certificate's lifetime, and an unknown gate is a break.

**Fix.** The node that holds the gate notes when it heard of the revocation. From a certificate's lifetime and half a lease later, it fails an unused offer as `Revoked` itself, and no longer hands it on.
To fail it at once is [wrong](rare-seeds-of-membranes.md), since one that is on its way back must still be restored.

**Costs.** Such an offer is restored for 35 s. If the holder's settings are longer than the maker's, or the Close took over half a lease, the old error can still be given in between.

**Test.** `a_revoked_reference_says_so_however_late_it_is_first_used` in `grano-sim/tests/shares/held_gates.rs`.

**Seen failing.** With `old_revocation` taken out, that test fails at 42 s.
