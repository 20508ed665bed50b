# 2.986: `restore` took another node's backup

**Found by** a model testing the ledger from outside.

**How it showed.** Each start then failed, and the right backup was refused since the folder was not empty.

**Cause.** Only a start compared the records' owner with the key.

**Fix.** The command compares them first, if the key is there.

**Test.** `another_nodes_backup_is_not_restored`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** The file is read once more.
