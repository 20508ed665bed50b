//! What a type made of the parts of a value, noted while it reads them.

use super::head::Head;

/// Each part is given by the address of its first byte, and the lists are in order.
#[derive(Default)]
#[cfg_attr(not(feature = "ledger"), allow(dead_code))]
pub struct Survey {
    /// Values that the type passed over.
    pub ignored: Vec<usize>,
    /// Names of variants that their enum does not have.
    pub strange_names: Vec<usize>,
    /// Values that were taken with no type, as serde takes all of a tagged, untagged or flattened type. Nothing is
    /// known of what became of their parts.
    pub buffered: Vec<usize>,
    /// The first struct of each type, with every name that it would read, aliases included.
    pub structs: Vec<(usize, &'static [&'static str])>,
    /// How many errors the type met, and got over by trying something else.
    pub faults: usize,
    /// Whether a newtype holds a buffered value, whose type only a survey that `opens_newtypes` learns.
    pub has_buffered_newtype: bool,
    /// Has each derived newtype read as the tuple of one that it is, since only items are asked for by their type.
    pub opens_newtypes: bool,
    pub types: super::types::Types,
}

impl Survey {
    /// Notes a `T` that has been read from this address.
    #[cold]
    pub(crate) fn part<T>(&mut self, start: usize, value: Option<&T>) {
        let is_buffered = self.is_buffered(start);
        self.types.note::<T>(is_buffered);
        value.filter(|_| is_buffered).into_iter().for_each(|value| self.types.count(value));
    }

    /// Notes a newtype that has been read from this address.
    #[cold]
    pub(super) fn newtype(&mut self, start: usize) {
        self.has_buffered_newtype |= self.is_buffered(start);
    }

    fn is_buffered(&self, start: usize) -> bool {
        self.buffered.last() >= Some(&start) && self.buffered.binary_search(&start).is_ok()
    }

    #[cold]
    pub(super) fn variant(&mut self, input: &[u8], variants: &[&str]) {
        if let Ok(Head::Text(name)) = Head::read(&mut { input })
            && !variants.is_empty()
            && variants.iter().all(|variant| variant.as_bytes() != name)
        {
            self.strange_names.push(input.as_ptr().addr());
        }
    }

    #[cold]
    pub(super) fn fields(&mut self, input: &[u8], name: &'static str, fields: &'static [&'static str]) {
        if self.structs.iter().all(|(_, seen)| !std::ptr::eq(*seen, fields)) {
            self.structs.push((input.as_ptr().addr(), fields));
            self.types.fields.entry(name).or_default().extend(fields);
        }
    }
}
