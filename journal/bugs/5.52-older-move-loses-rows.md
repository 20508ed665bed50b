# 5.52: older code lost rows that it moved, if their `Rest` named a file

**Found by** a model testing saved state.

**How it showed.** A release added an `Option<SavedFile>` to a row. The older release took the rows out in one step, and created an object of them. `create` was refused, saying falsely that the file was another peer's, and the rows were gone.

**Cause.** A `Rest` held the file's id but no pin. Between the two saves nothing used the file. Saved references were the same.

**Fix.** A load pins every id that enters a `Rest`, and the pins move and are cloned with it.

**Cost.** A load looks through each unknown field once more.

**Test.** `a_rest_keeps_its_file_while_no_object_holds_it`.
