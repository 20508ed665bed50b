//! Lists that run through the rows of a slab, so that an owner can find its own rows without a scan.

use crate::slab::Slab;

/// A row's neighbours in a ring.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    previous: u32,
    next: u32,
}

pub(crate) trait Listed {
    fn place(&mut self) -> &mut Place;
}

/// One owner's rows, oldest first.
#[derive(Clone, Copy)]
pub(crate) struct List(u32);

const EMPTY: u32 = u32::MAX;

impl Default for List {
    fn default() -> List {
        List(EMPTY)
    }
}

impl List {
    /// Its rows' slots.
    pub fn slots(self, place: impl Fn(u32) -> Place) -> impl Iterator<Item = u32> {
        std::iter::successors(self.first(), move |&slot| {
            Some(place(slot).next).filter(|&next| next != self.0)
        })
    }

    #[inline]
    pub fn first(self) -> Option<u32> {
        (self.0 != EMPTY).then_some(self.0)
    }

    #[inline]
    pub fn push<T: Listed>(&mut self, rows: &mut Slab<T>, slot: u32) {
        let place = match self.first() {
            None => {
                self.0 = slot;
                Place { previous: slot, next: slot }
            }
            Some(first) => {
                let last = std::mem::replace(&mut rows[first].place().previous, slot);
                rows[last].place().next = slot;
                Place { previous: last, next: first }
            }
        };
        *rows[slot].place() = place;
    }

    /// For the row that was in `slot`, with that `place`. It may have left the slab already.
    #[inline]
    pub fn remove<T: Listed>(&mut self, rows: &mut Slab<T>, slot: u32, Place { previous, next }: Place) {
        if next == slot {
            self.0 = EMPTY;
            return;
        }
        rows[previous].place().next = next;
        rows[next].place().previous = previous;
        if self.0 == slot {
            self.0 = next;
        }
    }
}
