# 5.2 An acknowledged row made its object unloadable

**Found by** a model testing the Rust library.

**How it showed.** A `deserialize_with` allowed a `Table` three rows. A fourth was acknowledged, and the object never
loaded again. With a `BTreeMap` the call was refused.

**Cause.** The state was checked only when the part outside tables changed, and then with empty tables if those passed.

**Fix.** The copy's tables note any use of their rows while it is decoded (`table/looks.rs`). If there is one, the copy
gets every row, at each save that changes a row, and the rows are compared too. Counting uses during the comparison as
well was a wrong first try: `skip_serializing_if = "Table::is_empty"` would have paid for all rows at each save.

**Cost.** A type whose `Deserialize` looks at a table, even to build an index, now reads the whole table at each save.
One that filters rows as it loads is refused a row that it would drop, as it is with a `BTreeMap`.

**Test.** `fidelity/saves.rs`: `a_row_that_would_keep_its_object_from_loading_as_it_is_is_refused`.
