# 1.23 `reopen --all` spanned two closings of an earlier release

**Found by** a model testing the operator's tools. It is the rest of [1.12](1.12-second-restore.md).

**How it showed.** An earlier release closed the grants twice, and one was left closed in between. After the upgrade `--all` opened that one too.

**Cause.** Those closings have no record of where the latest began, and that was read as the beginning.

**Fix.** It is read as the last closing alone.

**Cost.** If an earlier release closed them twice with nothing reopened in between, the grants must be reopened by their ids.

**Test.** `grano/src/durable/grants/reopen.rs`, `reopening_all_spans_only_the_last_of_an_earlier_releases_closings`.
