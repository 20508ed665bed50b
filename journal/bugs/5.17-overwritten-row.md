# 5.17 A row overwrote another that had a different key

**Found by** a model testing the core.

**How it showed.** Version 2 added an optional field to a table's key. Version 1 edited a row whose key had it. Version 2 then inserted the key without it,
and after a restart the first row was gone.

**Cause.** A row's place is the hash of its key as the writer knows it, so version 1 put the row at the shorter key's place. Version 2 noted that the row was
elsewhere, but never asked whether a place was free.

**Fix.** A load notes each place that holds a row with another key. A row that would go there gets a random place, and is found as any misplaced row is.
Making older code leave the row where it was would not have saved the rows that earlier releases have moved already.

The finder's script had a neighbour. Older code that read two keys as one could not change that row, but could rebuild the table, which dropped the row that it never saw. That is refused too.

**Cost.** 24 bytes or more of memory for each misplaced row. Older code cannot clear a table with such twins and write any row in the same call.

**Tests.** `fidelity/keys.rs`: `a_row_that_older_code_has_edited_is_not_overwritten_by_one_with_another_key` and `a_table_is_not_rebuilt_by_code_that_sees_two_of_its_rows_as_one`.
