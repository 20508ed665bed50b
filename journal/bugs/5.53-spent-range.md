# 5.53: a spent `RangeInclusive` comes back with its last item

**Found by** a model testing saved state, posts and streams.

**How it showed.** An object handed out `101..=103`. It gave 101, 102, 103 and nothing, and after a restart 103 again.

**Cause.** A range is written as its two ends, without its mark of being exhausted.

**It is open.** Its expected failure is `grano-known-issues/scripts/spent_range_comes_back.py`.
