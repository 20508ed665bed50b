# 2.71: an unknown `GRANO_LOG` silences the log

**Found by** a model reviewing release 0.4.0.

**How it showed.** With `GRANO_LOG=warning` a node logged nothing.

**Cause.** The value is parsed as a filter, in which a word that is no level names a module.

**Fix.** It is parsed as a level, as the manual says, and anything else stops the start with exit code 78.

**Cost.** Filters such as `grano=debug`, which the manual never offered, are refused too.

**Test.** `a_log_level_in_the_environment_overrides_the_setting_or_is_refused`.
