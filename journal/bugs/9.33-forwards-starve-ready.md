# 9.33: a guest's forwards starve the facet's owner

**Found by** a model testing the core under load.

**How it showed.** A guest kept writing through Bob's facet. Bob's own `ready()` on its target had not completed after 30 s.

**Cause.** Forwards ignore the ration but count in Bob's meter, so `Meter::review` gives him nothing in every tick.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/forwards_starve_ready.rs`.
