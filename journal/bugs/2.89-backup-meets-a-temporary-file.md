# 2.89: a backup failed if a temporary file went meanwhile

**Found by** a model repeating the tests of restores, in one run of nine.

**How it showed.** A backup soon after a start failed with "cannot take a backup: No such file or directory".

**Cause.** By reading: it lists the data folder, and opens each file later. A node saves its neighbours' addresses through a temporary file there, which it then renames.

**Fix.** A file that has gone is left out. That also covers a program's own temporary files.

**Test.** `a_file_that_has_gone_since_it_was_listed_is_left_out` in `grano-ledger/src/backup/files.rs`.
