# 2.71: an unknown `GRANO_LOG` silences the log

**Found by** a model reviewing release 0.4.0.

**How it showed.** With `GRANO_LOG=warning` a node logged nothing.

**Cause.** The value is parsed as a filter, in which a word that is no level names a module.

**It is open.** Its expected failure is `grano-known-issues/scripts/unknown_level_silences_log.py`.
