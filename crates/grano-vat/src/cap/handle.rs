//! A handle to an import, in 32 bytes. A node holds millions, and the allocator's next size is 48.
//!
//! So the count of its copies has half a word, and what few handles have is in a table, at the place that the other half names.

use std::cell::UnsafeCell;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use grano_proto::{Following, Import};
use grano_wire::{ExportId, ObjectId};
use grano_proto::dep::Mutex;

use crate::cap::once_arc::Once;
use crate::cap::{Cap, Kind, Session};
use crate::run::Command;
use crate::sends::SharedSends;

/// In a handle's `place`, so that no other handle need load its extras to say that it stays.
const FOLLOWS: u32 = 1 << 31;

/// One handle to a row of the import table.
pub(crate) struct Remote {
    pub session: Arc<Session>,
    pub export: ExportId,
    pub object: ObjectId,
    copies: AtomicU32,
    /// That of its extras, counted from one. Once it is not zero, it never changes.
    place: AtomicU32,
}

const _: () = assert!(size_of::<Remote>() <= 32);

#[derive(Default)]
struct Extras {
    sends: Once<SharedSends>,
    /// Present if it came as one that follows a move.
    following: Option<Arc<Following<Cap>>>,
    /// No row counts it. See [`forge`](crate::probe::forge).
    is_forged: bool,
}

/// Those of all a node's handles. A place is either free, or one handle's.
#[derive(Default)]
pub(crate) struct ExtrasTable {
    places: boxcar::Vec<UnsafeCell<Extras>>,
    free: Mutex<Vec<u32>>,
}

// SAFETY: a place is written only before its handle names it, and when that is dropped. The compiler checks the rest below.
unsafe impl Sync for ExtrasTable {}
const _: fn(&Extras) -> &(dyn Send + Sync) = |extras| extras;

impl ExtrasTable {
    #[inline]
    fn at(&self, place: u32) -> *mut Extras {
        self.places[(place & !FOLLOWS) as usize - 1].get()
    }

    fn add(&self, extras: Extras) -> u32 {
        let free = self.free.lock().pop();
        let new =
            || u32::try_from(self.places.push(UnsafeCell::default()) + 1).ok().filter(|it| *it < FOLLOWS);
        let place = free.or_else(new).expect("no memory holds two billion handles");
        // SAFETY: it was free, and so is this thread's alone.
        unsafe { *self.at(place) = extras };
        place
    }

    /// # Safety
    ///
    /// The place must have come from [`Self::add`], and nothing may use it any more.
    unsafe fn remove(&self, place: u32) -> Extras {
        // SAFETY: the caller has promised that.
        let extras = std::mem::take(unsafe { &mut *self.at(place) });
        self.free.lock().push(place & !FOLLOWS);
        extras
    }
}

impl Remote {
    pub fn cap(
        session: Arc<Session>,
        export: ExportId,
        object: ObjectId,
        following: Option<Arc<Following<Cap>>>,
    ) -> Cap {
        let table = &session.vat.handle_extras;
        let place = following
            .map_or(0, |it| FOLLOWS | table.add(Extras { following: Some(it), ..Extras::default() }));
        Remote { session, export, object, copies: 1.into(), place: place.into() }.into_cap()
    }

    /// One whose drop releases nothing, even if a real import has that identifier.
    pub fn forged(session: Arc<Session>, export: ExportId, object: ObjectId) -> Cap {
        let place = session.vat.handle_extras.add(Extras { is_forged: true, ..Extras::default() });
        Remote { session, export, object, copies: 1.into(), place: place.into() }.into_cap()
    }

    #[inline(always)]
    fn into_cap(self) -> Cap {
        Cap(Kind::Remote(Handle(Box::leak(Box::new(self)).into())))
    }

    #[inline]
    pub fn import(&self) -> Import {
        Import { session: self.session.id, export: self.export, object: self.object }
    }

    #[inline]
    pub fn following(&self) -> Option<&Arc<Following<Cap>>> {
        if self.follows() { self.extras().following.as_ref() } else { None }
    }

    #[inline(always)]
    pub fn follows(&self) -> bool {
        self.place.load(Relaxed) & FOLLOWS != 0
    }

    /// Where its counts of one-way messages are, or will be.
    #[inline]
    pub fn sends(&self) -> &Once<SharedSends> {
        &self.extras().sends
    }

    #[inline]
    fn extras(&self) -> &Extras {
        let place = match self.place.load(Acquire) {
            0 => self.add_extras(),
            place => place,
        };
        // SAFETY: the place is this handle's, and is not written again until that is dropped.
        unsafe { &*self.session.vat.handle_extras.at(place) }
    }

    #[cold]
    fn add_extras(&self) -> u32 {
        let table = &self.session.vat.handle_extras;
        let own = table.add(Extras::default());
        let Err(earlier) = self.place.compare_exchange(0, own, AcqRel, Acquire) else { return own };
        // SAFETY: nobody has been told of it.
        unsafe { table.remove(own) };
        earlier
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.forget_inherited();
        let is_forged = *self.place.get_mut() != 0 && self.extras().is_forged;
        // The endpoint has let go of one that has moved.
        if self.successor().is_none() && !is_forged {
            self.session.vat.command(Command::DropImport(self.import()));
        }
        if let place @ 1.. = *self.place.get_mut() {
            // SAFETY: it was this handle's, and every use of it borrowed that.
            unsafe { self.session.vat.handle_extras.remove(place) };
        }
    }
}

/// An `Arc<Remote>`, whose count is in the [`Remote`].
pub(crate) struct Handle(NonNull<Remote>);

// SAFETY: as for an `Arc`. The compiler checks the `Remote` below.
unsafe impl Send for Handle {}
unsafe impl Sync for Handle {}
const _: fn(&Remote) -> &(dyn Send + Sync) = |remote| remote;

impl Handle {
    pub fn as_ptr(&self) -> *const Remote {
        self.0.as_ptr()
    }
}

impl Deref for Handle {
    type Target = Remote;

    #[inline(always)]
    fn deref(&self) -> &Remote {
        // SAFETY: it is freed only with the last copy.
        unsafe { self.0.as_ref() }
    }
}

impl Clone for Handle {
    #[inline]
    fn clone(&self) -> Self {
        // Only copies that were leaked can get so far, and the count must never wrap.
        if self.copies.fetch_add(1, Relaxed) > u32::MAX / 2 {
            std::process::abort();
        }
        Handle(self.0)
    }
}

impl Drop for Handle {
    #[inline]
    fn drop(&mut self) {
        if self.copies.fetch_sub(1, AcqRel) == 1 {
            // SAFETY: it came from a `Box`, and this was the last copy.
            drop(unsafe { Box::from_raw(self.0.as_ptr()) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_used_again_with_nothing_left_in_it() {
        let (table, sends) = (ExtrasTable::default(), SharedSends::default());
        let [first, second] = [(); 2].map(|()| table.add(Extras::default()));
        // SAFETY: this thread alone has the table, and uses no place that it has removed.
        unsafe {
            assert!(first != second && (*table.at(first)).sends.set(&sends));
            table.remove(first | FOLLOWS);
            assert_eq!((SharedSends::count(&sends), table.add(Extras::default())), (1, first));
            assert!((*table.at(first)).sends.get().is_none());
        }
    }
}
