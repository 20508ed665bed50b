# 5.35 Four holes in the checks for values that come back as others

**Found by** a model testing the fixes of [5.7](5.7-same-bytes.md) and [5.21](5.21-an-age-hid-losses.md).

| How it showed | Cause | Fix |
|---|---|---|
| Two keys of a map arrived as one. | [5.30](5.30-merged-keys.md) | The same. |
| A `deserialize_with` that unwraps turned the check of its argument off. | A type that panicked when it was asked for its parts was taken to have no enum. | It is read back (`codec/scout.rs`). So is every type in a program that aborts at a panic, which the question would have ended. |
| In a list of enums, one variant's age excused the others' contents. | All variants shared a path. | A variant's name is part of it (`state/steady.rs`). |
| A flattened `Move { name, to: None }` with `to` skipped came back as `Rename { name }`. | The two make the same serializer calls. | None: it is part of what is left of 5.7. |

**Cost.** A program that aborts at a panic decodes each of its arguments and results once more. A type that unwraps still prints one panic on each thread that sends it.

**Tests.** `fidelity/variants.rs`: `a_type_that_unwraps_its_errors_is_read_back`; `fidelity/saves.rs`: `an_age_excuses_another_clock_but_not_another_variant`.
