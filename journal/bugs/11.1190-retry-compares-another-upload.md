# 11.1190: `retry` compares an upload with one to another folder

**Found by** a model testing clients and saved access, as it tried the fix of 14.921, which caused it.

**How it showed.** One attempt uploaded `index.html` to two folders, and skipped what was done. After a kill in the second upload, it failed for good with "does not begin as an earlier try's did". Nothing was lost.

**Cause.** An upload is known by its method, its arguments and its number in the try. Its target is a new reference in each try, with nothing to know it by.

**It is open.** The calls that led to the target could name it. The rule in [14.1191](14.1191-retry-misses-a-cut-upload.md) would delete the comparison.
