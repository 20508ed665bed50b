# 5.921: the `Rest` field that the manual advises broke a rollback

**Found by** a model using the manual as a newcomer would.

**How it showed.** A release added a table to an object that had a `Rest`. The earlier program then refused the object, which it would have served without that field.

**Cause.** A `Rest` could not hold a table's rows. 5.51 had chosen to refuse, since rows inside the state would break its limit of 8 MiB.

**Fix.** A `Rest` holds each unknown table as rows that it does not read. A save keeps the table where it is, writes it afresh for a clone or another object, and writes it as a map inside a row. That works in nested structs too.

**Tests.** `a_newer_table_moves_and_is_cloned_and_dropped_with_its_rest` and `a_newer_table_outlasts_the_object_whose_rest_had_it`.

**Cost.** The older program keeps those rows in memory. It helps only once that program is built with 0.7.0.
