//! Adds up the points of a signature check in the eight lanes of AVX-512 IFMA, which curve25519-dalek cannot do from
//! tables. The tests compare every step with that library. Nothing here is secret.

mod field;
mod sum;

pub(crate) use sum::{Addend, Lanes};
