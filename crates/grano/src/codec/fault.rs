//! The error of the encoder and the decoder.

use std::cell::Cell;
use std::fmt;

use serde::de::{self, Expected, Unexpected};

/// Takes a number's place, to show what that is read as. Nothing else in a message is a `char` to serde.
pub const STAND_IN: char = char::MAX;

thread_local! {
    static MADE: Cell<usize> = const { Cell::new(0) };
    static WANTED: Cell<Wanted> = const { Cell::new(Wanted::NOTHING) };
}

/// What was expected where the [`STAND_IN`] was found.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub f32: bool,
    /// Something else that may take a wide number.
    pub wider: bool,
    /// An `f32`, before any other fault.
    pub f32_first: bool,
}

impl Wanted {
    const NOTHING: Self = Self { f32: false, wider: false, f32_first: false };
}

/// Only serde's own expectations are known. A hand-written visitor may take anything.
fn takes_no_float(expected: &str) -> bool {
    let is_integer =
        expected.strip_prefix(['i', 'u']).is_some_and(|it| it == "size" || it.parse::<u8>().is_ok());
    is_integer
        || expected.starts_with("struct ")
        || ["a boolean", "a string", "a sequence", "a map", "unit"].contains(&expected)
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
    pub fn count<R>(work: impl FnOnce() -> R) -> (R, usize) {
        let outer = MADE.replace(0);
        (work(), MADE.replace(outer))
    }

    /// Runs `work`, and notes its faults at the [`STAND_IN`], whether or not it returns them.
    pub fn listen<R>(work: impl FnOnce() -> R) -> (R, Wanted) {
        let outer = WANTED.replace(Wanted::NOTHING);
        (Self::count(work).0, WANTED.replace(outer))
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

impl de::Error for Fault {
    fn custom<T: fmt::Display>(why: T) -> Self {
        Self::new(why)
    }

    #[cold]
    fn invalid_type(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        // A visitor that knows no `char` gets it as text.
        if found == Unexpected::Char(STAND_IN) || found == Unexpected::Str(STAND_IN.encode_utf8(&mut [0; 4]))
        {
            let (mut wanted, name) = (WANTED.get(), expected.to_string());
            wanted.f32 |= name == "f32";
            wanted.wider |= name != "f32" && !takes_no_float(&name);
            wanted.f32_first |= name == "f32" && MADE.get() == 0;
            WANTED.set(wanted);
        }
        Self::new(de::value::Error::invalid_type(found, expected))
    }
}
