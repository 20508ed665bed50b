# 5.58: the derive skipped a generic type's own `Deserialize`

**Found by** a model reading the journal for faults that the README did not list.

**How it showed.** A `Sorted<T>` whose hand-written `Deserialize` needs `T: Ord` compiled with `#[derive(Data)]` and no mark. So its check of a stranger's input never ran.

**Cause.** The derive probes for serde's traits with parameters that have only those traits.

**Fix.** For a generic type it also writes `impl`s of both that never apply. The compiler finds them in conflict with any other, whatever its bounds or arguments. That error can carry no advice, so the name of the unmet bound gives it.

**Rejected.** Probing with more bounds misses the program's own traits. Making every generic type choose breaks programs that have nothing to choose.

**Test.** `Sorted` and `Secret` in `api/misuse/own_serde.rs`.
