# 12.3 The README's figures were of old builds

**Found by** the models that reviewed `c7a24b3` and its documents.

**How it showed.** The README gave a p99 of 68 ms on 1,000 machines, from a build that used TCP. `c7a24b3` gave 487 ms there in three regions with loss, and broke references with no fault.
The page of figures said "default settings", and its runs had `cert_ttl_s = 5`.

**Cause.** Each figure stayed until somebody measured it again, and a worse run did not replace a better one.

**Fix.** The README and `docs/scale.md` say that the full load does not fit, with the latest runs and their settings. The older ones are in [earlier-fleets.md](../earlier-fleets.md).

`docs/performance.md` gives the release's own figures on one machine, measured in turn with `c7a24b3`. Those that were not measured again moved to [earlier-figures.md](../earlier-figures.md).

**Test.** None: it concerns measurements.
