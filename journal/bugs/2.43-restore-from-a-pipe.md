# 2.43 A restore from a pipe left a half-made folder

**Found by** a model testing the operator's tools.

**How it showed.** `cat FILE | grano restore /dev/stdin` said that it was not a backup, and left a folder that neither a start nor a second restore would use.

**Cause.** A backup is read twice: to check it, and to fill the folder. The second reading of a pipe found nothing.

**Fix.** A file that cannot be rewound is refused before anything is read or made.

**Test.** `a_restore_from_a_pipe_is_refused_before_it_touches_the_folder`, in `grano-ledger/tests/disk/folder.rs`.
