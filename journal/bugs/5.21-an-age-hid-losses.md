# 5.21 One age turned off the check of a whole record

**Found by** a model testing the core.

**How it showed.** The state had an `Instant` that was saved as its age, and a count that was skipped at 0 with a default of 3. A 0 was acknowledged, and came back as 3.

**Cause.** A value that is written differently each time can equal no copy, so the comparison was dropped for all of its record.

**Fix.** Such a record is compared field by field, and only the fields that changed between two encodings are excused (`state/steady.rs`). Its untagged variants are checked as an argument's are.

The two encodings are the saved one and one that is made after the copy's. Two looks after the save would not do: an age's seconds could tick over before both, and the copy be refused by chance.

**Cost.** Two more encodings of such a record at each save.

**Test.** `fidelity/saves.rs`: `an_age_excuses_no_other_part_of_its_record`.
