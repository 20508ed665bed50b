# 3.41: a host that was away for a month never heard of a release

**Found by** a model reading the code for suspects.

**How it showed.** Carol dropped a saved reference while its host was cut off. After 31 days he came back, and listed her as a holder for ever.

**Cause.** A release that had gone unanswered for 30 days, or past half of the quota, was dropped untold, so that silent hosts could not use the quota up.

**Fix.** Its ticket moves to a row that counts against no quota, and is tried each hour. A tenant keeps as many of those as its quota of saved references, since anybody can be a host that never answers. Past that, the host's own quota bounds what is left there.

**Rejected.** Having the host ask its holders. One that is restored from an old backup, and then from a newer, would lose the reference.

**Test.** `a_host_that_was_away_for_over_a_month_still_hears_of_a_release`, in `durable/saved_refs.rs`.
