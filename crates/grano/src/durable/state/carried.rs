//! The fields of an object's own struct that this program does not know. Each save writes them back.
//!
//! Nothing can move or swap that struct, so they cannot end up in another's place.

use super::record::{Record, heads};
use crate::data::head::COMPACT;
use crate::data::shape::Shape;
use crate::data::{Fault, Head, Mode, Reader, Result};

#[derive(Default)]
pub struct Carried {
    /// Each name, followed by its value.
    entries: Vec<u8>,
    count: usize,
}

impl Carried {
    /// Takes them out of a state that is about to be read as `shape`.
    pub fn take(record: &mut Record, shape: &Shape) -> Result<Self> {
        let (mut carried, mut known) = (Self::default(), Vec::new());
        let mut from = Reader::new(&record.value, Mode::Load);
        let (true, Head::Map(count)) = (shape.is("struct"), from.head()?) else { return Ok(carried) };
        for _ in 0..count {
            let (start, name) = (from.input, from.name()?);
            let value = from.skip()?;
            // A name with a 0 before it is only a default that an earlier release could not store under that name.
            if shape.count(name) > 0 || record.version == 0 && name.starts_with(&[0]) {
                known.push(from.since(start));
                continue;
            }
            carried.count += 1;
            Head::Text(name).write(&mut carried.entries);
            if record.is_compact {
                Head::Map(1).write(&mut carried.entries);
                Head::Extension(COMPACT, &[]).write(&mut carried.entries);
            }
            carried.entries.extend(value);
        }
        if carried.count > 0 {
            let mut rest = Vec::new();
            Head::Map(known.len()).write(&mut rest);
            known.into_iter().for_each(|entry| rest.extend(entry));
            record.value = rest.into();
        }
        Ok(carried)
    }

    /// Refuses if a migration's result has no room for them.
    pub fn check_fit(&self, shape: &Shape) -> Result<()> {
        let mut from = Reader::new(&self.entries, Mode::Load);
        for _ in 0..self.count {
            let name = from.name()?;
            if !shape.is("struct") || shape.count(name) > 0 {
                return Err(Fault::unknown("field", name));
            }
            from.skip()?;
        }
        Ok(())
    }

    pub fn heads(&self) -> impl Iterator<Item = Head<'_>> {
        heads(&self.entries)
    }

    pub fn add_to(&self, state: &mut Vec<u8>) -> Result<()> {
        if self.count > 0 {
            let (mut from, mut whole) = (Reader::new(state, Mode::Load), Vec::new());
            Head::Map(from.map()? + self.count).write(&mut whole);
            whole.extend([from.input, &self.entries].into_iter().flatten());
            *state = whole;
        }
        Ok(())
    }
}
