# 5.26 A catch-all erased what a newer version had saved

**Found by** a model testing the core, as a lead that repeated.

**How it showed.** Version 1 read a role with a `deserialize_with` that gave a default for whatever it could not read. It changed another field, and version 2's variant was gone.
So were the items that a lenient list left out, and the new fields of a struct that was read by way of a `serde_json::Value`.

**Cause.** Unknown parts were found by putting an extension or bytes in their place, and loading again. A `serde_json::Value` takes neither, so the part seemed to have been read, and
its default passed for a migration. Nothing asked whether a whole value had been given up on, or why an item had been left out.

**Fix.** A part whose value is lost at a load is replaced by three kinds of junk that are valid JSON. If the record loads the same with two of them, and with no more errors, the part
was *caught* (`state/caught.rs`). It is then carried whole until its default changes. One that was left out keeps its place in its list or map.

Refusing all changes to such a record would have been shorter. But a program may use a catch-all to give up its own old data, and its objects would then never change again.

**Cost.** Such a program keeps that data until it overwrites the default, and meets the refusals that any unknown part brings, such as that of editing a list's item that holds one.
A record whose load loses a value, and has a buffered part or met an error, is loaded once more for each field that lost one or holds one. If that field is lenient, it is loaded up to four times more for each of up to 16 defaults.

**Not carried.** A default that differs between loads, or is the present time. It must be saved, or it would change at each start.

**Test.** `fidelity/lenient.rs`: `a_catch_all_erases_nothing_that_it_could_not_read`, with three kinds of catch-all and three of variant.
