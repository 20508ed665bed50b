# 1.922: a disk that was half full never got removed data back

**Found by** a model testing storage under faults.

**How it showed.** A third of 689 MiB was removed on a disk of 1,100. Nothing came back, and nothing was logged.

**Cause.** The only way to free it was to merge all tables, which wanted twice their live records free.

**Fix.** See [the design](../bounding-the-disk.md). That merge needs their size and 32 MiB. With less, tables are emptied and dropped one at a time. If even that has no room, it is logged.

**Tests.** `it_frees_what_scattered_removals_have_left` and `an_evacuation_changes_no_record_whichever_tables_it_drops`. The choice between the two ways needs a small disk, and only a script outside the suites has tried it.

**Cost.** A table that still names a large value of a file is left for a merge.
