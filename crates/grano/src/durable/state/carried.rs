//! The fields of an object's own struct that this program does not know. Each save writes them back.
//!
//! They stay with the object, as a database row's other columns do. If that struct has a `Rest`, none is here,
//! since a clone would lack it.

use super::record::{Record, heads};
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
        let mut from = record.reader(Mode::Load, &[]);
        let (true, Head::Map(count)) = (shape.is("struct") && !shape.has_rest, from.head()?) else {
            return Ok(carried);
        };
        for _ in 0..count {
            let (start, name) = (from.input, from.name()?);
            let value = from.skip()?;
            // A name with a 0 before it is only a default that an earlier release could not store under that name.
            let is_parked = record.version == 0 && name.starts_with(&[0]);
            if shape.count(name) > 0 || is_parked {
                known.push(from.since(start));
                continue;
            }
            carried.count += 1;
            carried.entries.extend(from.carry(name, value));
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
        match names(&self.entries).find(|name| !shape.is("struct") || shape.count(name) > 0) {
            Some(name) => Err(Fault::unknown("field", name)),
            None => Ok(()),
        }
    }

    pub fn heads(&self) -> impl Iterator<Item = Head<'_>> {
        heads(&self.entries)
    }

    pub fn add_to(&self, state: &mut Vec<u8>) -> Result<()> {
        if self.count > 0 {
            let (mut from, mut whole) = (Reader::new(state, Mode::Load), Vec::new());
            Head::Map(from.map()? + self.count).write(&mut whole);
            // A `Rest` that was in a row can bring a newer table's rows, as a map.
            if let Some(name) = names(from.input).find(|name| names(&self.entries).any(|it| it == *name)) {
                let name = String::from_utf8_lossy(name);
                return Err(Fault::new(format_args!("the newer field `{name}` would have two values")));
            }
            whole.extend([from.input, &self.entries].into_iter().flatten());
            *state = whole;
        }
        Ok(())
    }
}

/// Those of entries that are known to be whole.
fn names(entries: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut from = Reader::new(entries, Mode::Load);
    std::iter::from_fn(move || {
        (!from.input.is_empty()).then(|| from.name().ok().filter(|_| from.skip().is_ok()))?
    })
}
