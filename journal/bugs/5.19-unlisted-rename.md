# 5.19 A rename went unlisted, and a rollback left an object that never loaded

**Found by** a model testing the core.

**How it showed.** Version 2 renamed `Contact.mail` with `alias`, and `Billing` had a `mail` of its own that was skipped. Version 1 set the contact's, and version 2 failed with "duplicate field".

**Cause.** A name that a struct reads and does not write is a former name, unless it was skipped. The skipped names were one list for the whole record.

**Fix.** A skip counts only for structs of its own kind (`state/names.rs`). Matching by the struct's name was rejected: with `#[serde(from)]`, the reader's name is not the writer's.

**Cost.** A record with a skipped field is parsed twice more at each save. On a busy machine, a save of 100,000 tagged items with one took 790 ms, against 245 ms in 0.2.0, with every other fix since then.

**What is left** is part of [5.5](5.5-renamed-field.md): both values are kept, and the load is refused. serde shows no aliases in a type that it buffers. So a rename is still missed if
the struct has gained a flattened part that the older code lacks, or if it is in a buffered type and any struct of the record skips that name. The first could be fixed by listing every field of every flattened struct in every
record, which about doubles a small row. The second needs a trial load for each skipped name at each save. Neither was built.

**Test.** `fidelity/rollbacks.rs`: `a_rename_is_listed_though_another_type_skips_a_field_of_the_former_name`.
