# A backup held a removed tenant's documents, or the node's key

**Found by** a model using the product, and one testing the guards.

**How it showed.** The text of a removed tenant was in later backups. With `data_dir = "."`, so were `node.key` and `admin.cap`.

**Cause.** A backup copied the whole store, with up to 32 MiB of applied log and the rows that awaited deletion, and every file in the folder.

**Fix.** It holds the records and the unapplied log. Rows that await deletion keep only their keys, so that a restored home still deletes them from its keepers. The command leaves out the key, the admin file and the witness.

**Test.** `grano/tests/durable/keepers.rs`, `no_member_backs_up_what_has_been_removed`, and `grano-cli/tests/cli/keepers.rs`, `a_backup_holds_large_files_of_the_data_folder_and_no_secret_of_the_node`.
