# 2.927: `fleet restart` could not take back a bad release

**Found by** a model that followed the manual as a user.

**How it showed.** It refused the node whose migration had failed, and that node's partners.

**Cause.** Any trouble hindered a restart.

**Fix.** A node whose ledgers are sound and whose program cannot load its objects may restart, also beside partners in that state, and goes first. It still hinders a sound partner, so a repeat does not spread the release.

**Test.** `a_bad_migration_is_rolled_back`, in `grano-cli/tests/rollouts.rs`.

**Cost.** A node with a damaged object now stops the command, where it used to be left out.
