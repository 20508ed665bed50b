# 2.92: a force drops the newer copy after the older was removed

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A restored node kept Carol's newer copy, and logged that a force serves it if she has no home. The operator removed the older one with `--for-restore`, and forced. Both were gone.

**Cause.** By reading, `force_arrival` takes any removal for a claim, also a withdrawal from another line of her history.

**It is open.** Its expected failure is `grano-known-issues/scripts/force_drops_newer_copy.py`. The manual's way to use such a copy lacked a step, which it now has.
