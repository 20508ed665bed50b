# 5.8 A generated default was shown and never saved

**Found by** a model testing the Rust library.

**How it showed.** A row type gained `#[serde(default = "new_id")]`. The id that a reply showed was another after a restart.
Outside tables the same happened until some `&mut self` method ran.

**Cause.** What had just been loaded was taken for saved.

**Fix.** A load that adds to a record prepares its save, and that goes ahead of the first method's reply. It is not written
at the load, because a node loads every object when it starts, to check it. If that save is refused, the object is loaded
without it, and can be read as before. Loading twice to find the defaults that vary would miss a clock's seconds. Saving a
row only when it is borrowed would make a reader look halfway through a change.

**Cost.** The first call after an upgrade writes each record that gained a field, even if it only reads. Tables in which
64 rows or more gained only blanks, such as `None` or 0, are spared, and so is a record with unknown parts that did.

**Test.** `fidelity/rollbacks.rs`: `a_default_that_was_made_up_is_saved_before_it_is_shown`.
