# A start that was refused had already raised the format

**Found by** a model testing the operator's tools.

**How it showed.** With the `metrics` port busy, the new program exited and the old one refused the folder.

**Cause.** The ledger was opened first.

**Fix.** The other ports and the admin file are tried before it.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_start_that_is_refused_for_its_metrics_port_does_not_open_the_data_folder`.
