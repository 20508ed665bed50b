# 5.29 A save was refused if an age ticked at the wrong moment

**Found by** a model reviewing the fix of [5.21](5.21-an-age-hid-losses.md).

**How it showed.** An age in whole seconds was written as 4 and had become 5 when it was compared with its copy. The save was refused, and the object's references broke.

**Cause.** A value was excused only if two looks at it differed, and both came after the encoding.

**Fix.** The saved encoding is the first look (`state/steady.rs`).

**A wrong guess.** At first a table then counted as changing with time, since it is saved as its id and compared as a hash of its rows. `a_row_that_would_keep_its_object_from_loading_as_it_is_is_refused`
caught that. The two now have different shapes.

**Cost.** A third encoding at each save of a record with an age.

**Test.** `fidelity/saves.rs`: `an_age_that_ticks_just_after_it_is_written_is_saved`.
