//! What derived code writes to.

use grano_vat::{Cap, Payload};

use super::head::{Head, REFERENCE, SOME};
use super::{Data, Fault, MAX_DEPTH, Result};

pub struct Writer<'a> {
    pub(crate) out: &'a mut Vec<u8>,
    pub(crate) caps: &'a mut Vec<Cap>,
    pub is_save: bool,
    /// How much deeper the value may go.
    pub(crate) levels: u32,
    /// Present for an object's state, and not for a row.
    #[cfg(feature = "ledger")]
    pub(crate) saving: Option<&'a mut crate::durable::Saving>,
}

impl<'a> Writer<'a> {
    #[inline]
    pub(crate) fn for_call(Payload { bytes, caps }: &'a mut Payload) -> Self {
        Self {
            out: bytes,
            caps,
            is_save: false,
            levels: MAX_DEPTH as u32,
            #[cfg(feature = "ledger")]
            saving: None,
        }
    }

    #[cfg_attr(not(debug_assertions), inline(always))]
    pub fn put(&mut self, head: Head<'_>) -> Result<()> {
        head.write(self.out);
        Ok(())
    }

    #[cfg_attr(not(debug_assertions), inline(always))]
    pub fn name(&mut self, name: &str) -> Result<()> {
        self.put(Head::Text(name.as_bytes()))
    }

    #[inline]
    pub(crate) fn reference(&mut self, cap: &Cap) -> Result<()> {
        let index = self.caps.len() as u32;
        self.caps.push(cap.clone());
        self.put(Head::Extension(REFERENCE, &index.to_be_bytes()))
    }

    /// Writes a list or a map. An empty one is no level.
    #[inline]
    pub fn within<T>(&mut self, head: Head<'_>, parts: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.put(head)?;
        self.deeper(head.parts() > 0, parts)
    }

    #[inline]
    pub(crate) fn deeper<T>(
        &mut self,
        is_level: bool,
        parts: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = self.levels;
        self.levels = outer.checked_sub(is_level.into()).ok_or_else(Fault::too_deep)?;
        parts(self).inspect(|_| self.levels = outer)
    }

    /// Writes a struct, whose `fields` say how many they were.
    #[inline]
    pub fn fields(&mut self, fields: impl FnOnce(&mut Self) -> Result<usize>) -> Result<()> {
        let start = self.out.len();
        match self.within(Head::Map(1), fields)? {
            count @ ..16 => self.out[start] = 0x80 | count as u8,
            count => self.widen(start, count),
        }
        Ok(())
    }

    fn widen(&mut self, start: usize, count: usize) {
        let mut head = Vec::new();
        Head::Map(count).write(&mut head);
        self.out.splice(start..=start, head);
    }

    /// Wraps what was written from `start` on, if it could be taken for `None` or for such a wrapper.
    pub(crate) fn mark_some(out: &mut Vec<u8>, start: usize) {
        if let Ok(Head::Nil | Head::Extension(SOME, _)) = Head::read(&mut &out[start..]) {
            let inner = out.split_off(start);
            Head::Extension(SOME, &inner).write(out);
        }
    }

    /// Whether a reader that takes `default` for a field that was left out has the same `value`.
    pub fn is_same<T: Data>(value: &T, default: &T) -> bool {
        let bytes = |it| super::encode(it).ok().filter(|it| it.caps.is_empty()).map(|it| it.bytes);
        bytes(value).is_some_and(|value| Some(value) == bytes(default))
    }
}
