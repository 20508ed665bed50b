//! Adds up the points of a signature check in the eight lanes of AVX-512 IFMA, which curve25519-dalek cannot do from
//! tables. The tests compare every step with that library. Nothing here is secret.

mod field;
mod sum;

pub(crate) use sum::{Addend, Lanes};

/// The lanes, for a test. On a processor without them it says that the test checks nothing.
#[cfg(test)]
fn or_skip() -> Option<Lanes> {
    use std::io::Write;

    let lanes = Lanes::detect();
    if lanes.is_none() {
        let name = std::thread::current().name().unwrap_or_default().to_owned();
        // Not `eprintln!`, which the test runner hides when a test passes.
        _ = writeln!(std::io::stderr(), "SKIPPED {name}: this processor has no AVX-512 IFMA");
    }
    lanes
}
