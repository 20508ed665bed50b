# 5.61: a migration still dropped fields inside what serde reads

**Found by** a model testing the operator's tools, who tried to break 5.57's fix.

**How it showed.** A variant lost its `memo` as another gained a blank one. Of two structs that renamed a field, one lacked the `alias`, and the trial passed by chance. A stored `false` became a new default of `true`. An integer was rounded for a float.

**Cause.** The check doubted names, and not entries. Equal counts of a name passed, one instance of each was probed, picked by a hash table's order, and no blank was.

**Fix.** Each entry that is not written back with its value is doubted, blank or not. They are probed in a fixed order: each name at each place, then each other variant with that name, then the rest.
That ends at 256 probes, or sooner for a large value, so a rare variant among hundreds of untagged ones can be missed. An integer that comes back as another number fails too.

**What failed.** Our first version ranked names across all places, so a list of 300 used up the probes, and it took any two lists for alike. A model trying to break it found both.

**Cost.** A migration that changes a serde type reads each value more often, up to 1 MiB more. Dropping a field needs a `From` even if it is blank. So does renaming a variant of an enum that has `#[serde(other)]`, which swallows the probe.

**Test.** `no_namesake_stands_in_for_a_dropped_field_nor_a_default_for_a_blank_nor_a_float_for_a_number`.
