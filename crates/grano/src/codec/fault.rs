//! The error of the encoder and the decoder.

use std::cell::Cell;
use std::fmt;

thread_local! {
    static MADE: Cell<usize> = const { Cell::new(0) };
}

/// One pointer wide, because every step of encoding and decoding returns it.
#[derive(Debug)]
#[expect(clippy::box_collection)]
pub struct Fault(Box<String>);

impl Fault {
    #[cold]
    pub fn new(why: impl fmt::Display) -> Self {
        MADE.set(MADE.get().wrapping_add(1));
        Self(Box::new(why.to_string()))
    }

    /// Runs `work`, and counts the faults that it makes, whether or not it returns them.
    #[cfg(feature = "ledger")]
    pub fn count<R>(work: impl FnOnce() -> R) -> (R, usize) {
        let outer = MADE.replace(0);
        (work(), MADE.replace(outer))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Fault {}

impl serde::ser::Error for Fault {
    fn custom<T: fmt::Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl serde::de::Error for Fault {
    fn custom<T: fmt::Display>(why: T) -> Self {
        Self::new(why)
    }
}
