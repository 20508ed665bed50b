# 10.30: `rush-hour` collapses with cores to spare

**Found by** a model timing release 0.4.0.

**How it showed.** On 32 cores, of which it used 12, seeds 7106 and 9812 had 0.9 and 1.5 million errors that no fault explained, and some operations never ended. An earlier run broke 5 references that no fault had touched.

**Cause.** Not traced.

**It is open.** Its expected failure is `grano-known-issues/scripts/rush_hour_collapses.py`. It needs the whole machine, so CI does not run it.
