# `GRANO_ADMIN` beat `--config`

**Found by** a model testing the operator's tools.

**How it showed.** With `GRANO_ADMIN` set for backups, `grano -c drill tenant remove` destroyed the real node's tenant.

**Cause.** The admin file was used whenever it was set, wherever that came from.

**Fix.** An option beats the other's variable. Two options, or two variables, are a usage error, since either could be the one that was meant. A script that gave both must drop one.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_configuration_on_the_command_line_beats_the_admin_variable`.
