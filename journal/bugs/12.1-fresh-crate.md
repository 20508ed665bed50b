# 12.1 A crate made as the README says did not compile

**Found by** a model that followed the README as a new user.

**How it showed.** `cargo new`, `cargo add grano` and `cargo build` stopped in `lsm-tree`, at a `match` that lacked
`sfa::Error::TableOfContentsTooLarge`.

**Cause.** The ledger pins `lsm-tree` exactly, and had it at 3.1.10. That version allows any `sfa` 1.0, and 1.0.1 added a variant. Our lockfile held
`sfa` at 1.0.0, so no build of ours saw it. A library's lockfile does nothing for its users.

**Fix.** `lsm-tree` and `fjall` are at 3.1.14, which knows the variant. The first guess was that `fjall` had moved past the pinned `lsm-tree`.
It had not: the resolver holds it back.

**Test.** `.ci/fresh-crate` runs the README's program and checks the tutorial in a new crate with no lockfile. It fails with 3.1.10.

**Cost.** About half a minute of CI, which can now fail through a dependency's release. Users would meet the same failure.
