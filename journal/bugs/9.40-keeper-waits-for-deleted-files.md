# 9.40: a keeper waits for room for files that have been deleted

**Found by** a model testing the operator's tools.

**How it showed.** A keeper with 200 MB missed 240 MB of uploads. It was still behind 150 s after all were deleted.

**Cause.** It must replay the uploads before it reaches the deletions.

**It is open.** A whole copy in place of the log would pass over them, but by then its disk has no room for even a small one. Its expected failure is `keeper_waits_for_deleted_files.rs`.
