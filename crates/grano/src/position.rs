//! Where a reader is in a log.

use std::fmt;
use std::str::FromStr;

use crate::data::shape::{INTEGER, Shape, TEXT};
use crate::data::{self, Fault, Head, Read, Reader, Writer};
use crate::{Data, Error, ErrorKind, Trace, Tracer};

/// Names one item of one `Log`, for a reader to go on after.
///
/// A number alone would not, since a log that is replaced or restored gives it to another item. So each item also has a
/// random mark. In a message it is text, such as `12-9f3a1c2b`. A bare number means whichever item has that number now,
/// and 0 is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Position {
    pub(crate) number: u64,
    pub(crate) mark: Option<u32>,
}

impl Position {
    /// The item's number.
    pub fn number(self) -> u64 {
        self.number
    }
}

impl From<u64> for Position {
    fn from(number: u64) -> Self {
        Self { number, mark: None }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.number)?;
        self.mark.map_or(Ok(()), |mark| write!(f, "-{mark:08x}"))
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let invalid = |_| Error::new(ErrorKind::Invalid, "a position is a number, or text as `12-9f3a1c2b`");
        let (number, mark) = text.split_once('-').map_or((text, None), |(number, mark)| (number, Some(mark)));
        let mark = mark.map(|mark| u32::from_str_radix(mark, 16)).transpose().map_err(invalid)?;
        Ok(Self { number: number.parse().map_err(invalid)?, mark })
    }
}

data::serde::never!([] Position);

impl Data for Position {
    const SHAPE: &'static Shape = &Shape::new("position", INTEGER | TEXT, &[]);

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        Data::write(&this.to_string(), to)
    }
}

impl<'de> Read<'de> for Position {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        match from.peek()? {
            Head::Text(_) => <&str>::read(from)?.parse().map_err(|error: Error| Fault::new(error.message())),
            _ => u64::read(from).map(Self::from),
        }
    }
}

impl Trace for Position {
    const PLAIN: bool = true;

    fn trace(&self, _: &mut Tracer<'_>) {}
}
