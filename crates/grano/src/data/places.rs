//! Where a value lies in the state that is being saved. A log that has changed its place tells its readers.
//!
//! A place is a hash of the offsets and keys that lead to it. So it stays the same when a collection shifts its items.

use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

/// The memory of the state, or of the item of it that is being written.
#[derive(Clone, Copy)]
struct Extent {
    start: usize,
    len: usize,
    place: u64,
}

thread_local! {
    static CURRENT: Cell<Option<Extent>> = const { Cell::new(None) };
}

/// Puts the outer extent back when it is dropped.
pub(crate) struct Inside(Option<Extent>);

impl Drop for Inside {
    fn drop(&mut self) {
        CURRENT.set(self.0);
    }
}

/// `None` unless it is part of what is being saved.
#[inline]
pub(crate) fn place_of<T: ?Sized>(value: &T) -> Option<u64> {
    let Extent { start, len, place } = CURRENT.get()?;
    let offset = std::ptr::from_ref(value).addr().wrapping_sub(start);
    (offset < len).then(|| place.wrapping_add(offset as u64))
}

/// For a whole state, or for a part at that place.
pub(crate) fn enter<T: ?Sized>(value: &T, place: u64, key: &[u8]) -> Inside {
    let place = BuildHasherDefault::<DefaultHasher>::new().hash_one((place, key));
    let (start, len) = (std::ptr::from_ref(value).addr(), size_of_val(value));
    Inside(CURRENT.replace(Some(Extent { start, len, place })))
}

/// For an item that `holder` keeps behind a pointer. A list's items have no key.
#[inline]
pub(crate) fn enter_item<H: ?Sized, T: ?Sized>(holder: &H, key: &[u8], item: &T) -> Option<Inside> {
    let place = place_of(holder).filter(|_| place_of(item).is_none())?;
    Some(enter(item, place, key))
}

/// Whether a value of this type could have a log in it.
pub(crate) const fn matters<T: super::Data + ?Sized>() -> bool {
    cfg!(feature = "ledger") && !T::SHAPE.is_scalar() && std::mem::needs_drop::<T>()
}
