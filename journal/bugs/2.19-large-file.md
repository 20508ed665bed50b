# A file of over 64 MiB in `data` failed every backup

**Found by** a model testing the operator's tools.

**How it showed.** `grano backup` failed as long as the file was there.

**Cause.** Each file was one piece, and a piece is one reply.

**Fix.** Files are read a MiB at a time, in a new kind of piece.

**Test.** `grano-cli/tests/cli/keepers.rs`, `a_backup_holds_large_files_of_the_data_folder_and_no_secret_of_the_node`.
