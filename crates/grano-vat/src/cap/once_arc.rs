//! An `OnceLock<Arc<T>>` in one word, which lets an object fit one cache line.

use std::marker::PhantomData;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Arc, OnceLock};
use std::{mem, ptr};

/// # Safety
///
/// It must be one pointer that is never null, and nothing else.
pub(crate) unsafe trait Pointer: Clone {}

// SAFETY: each is a `NonNull`.
unsafe impl<T> Pointer for Arc<T> {}
unsafe impl<T> Pointer for triomphe::Arc<T> {}

pub(crate) type OnceArc<T> = Once<Arc<T>>;

/// Holds the bits of a `P`, or null. It is set through `&self`, so like a `OnceLock` it must be invariant.
pub(crate) struct Once<P: Pointer>(AtomicPtr<()>, PhantomData<OnceLock<P>>);

impl<P: Pointer> Default for Once<P> {
    fn default() -> Self {
        const { assert!(size_of::<P>() == size_of::<AtomicPtr<()>>()) };
        Once(AtomicPtr::default(), PhantomData)
    }
}

impl<P: Pointer> Once<P> {
    #[inline]
    pub fn get(&self) -> Option<&P> {
        // SAFETY: a word that is not null holds the bits of a `P` and is never written again, since a
        // failed exchange writes nothing.
        (!self.0.load(Acquire).is_null()).then(|| unsafe { &*self.0.as_ptr().cast() })
    }

    /// Returns whether this call was the one to set it.
    pub fn set(&self, value: &P) -> bool {
        let value = value.clone();
        // SAFETY: the sizes are equal, and a `P` is a pointer with no padding.
        let bits: *mut () = unsafe { mem::transmute_copy(&value) };
        let won = self.0.compare_exchange(ptr::null_mut(), bits, AcqRel, Acquire).is_ok();
        if won {
            mem::forget(value);
        }
        won
    }
}

impl<P: Pointer> Drop for Once<P> {
    fn drop(&mut self) {
        if !self.0.get_mut().is_null() {
            // SAFETY: these are the bits of the `P` that `set` forgot, and they are dropped once.
            unsafe { ptr::from_mut(self.0.get_mut()).cast::<P>().drop_in_place() }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_value_stays_and_is_released_on_drop() {
        let (cell, first, second) = (OnceArc::default(), Arc::new(1), Arc::new(2));
        assert!(cell.get().is_none() && cell.set(&first) && !cell.set(&second));
        assert_eq!((cell.get(), Arc::strong_count(&first), Arc::strong_count(&second)), (Some(&first), 2, 1));
        drop(cell);
        assert_eq!(Arc::strong_count(&first), 1);
    }
}
