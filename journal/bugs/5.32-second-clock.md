# 5.32 A second clock beside an age made every call fail

**Found by** a model testing the fix of [5.21](5.21-an-age-hid-losses.md), which caused it. It was in no release.

**How it showed.** A state from 0.2.0 had an age, and a time to live in whole seconds. Every call failed with "it would load as another value", reads too.

**Cause.** The seconds left were the same in two encodings, so they were compared, and the copy had one less. The guess was that a copy's clock reads between the two.

**Fix.** In a record with a field that changes by itself, any number may be a clock. It is missed only if it would load as 0, or not at all (`state/steady.rs`). A text with a digit counts as a number.

**Cost.** Beside an age, a number that loading alters to another is accepted, as it was in 0.2.0.

**Test.** `fidelity/saves.rs`: `an_age_excuses_another_clock_but_not_another_variant`. The finder's program, on a folder that its build with 0.2.0 wrote, now has every read and write answered.
