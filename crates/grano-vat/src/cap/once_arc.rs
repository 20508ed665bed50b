//! An `OnceLock<Arc<T>>` in one word, which lets an object fit one cache line.

use std::marker::PhantomData;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::{Arc, OnceLock};
use std::{mem, ptr};

/// Holds the bits of an `Arc<T>`, or null. It is set through `&self`, so like a `OnceLock` it must be invariant.
pub(crate) struct OnceArc<T>(AtomicPtr<()>, PhantomData<OnceLock<Arc<T>>>);

impl<T> Default for OnceArc<T> {
    fn default() -> Self {
        const { assert!(size_of::<Arc<T>>() == size_of::<AtomicPtr<()>>()) };
        OnceArc(AtomicPtr::default(), PhantomData)
    }
}

impl<T> OnceArc<T> {
    #[inline]
    pub fn get(&self) -> Option<&Arc<T>> {
        // SAFETY: a word that is not null holds the bits of an `Arc<T>` and is never written again, since a
        // failed exchange writes nothing.
        (!self.0.load(Acquire).is_null()).then(|| unsafe { &*self.0.as_ptr().cast() })
    }

    /// Returns whether this call was the one to set it.
    pub fn set(&self, value: &Arc<T>) -> bool {
        let value = value.clone();
        // SAFETY: the sizes are equal, and an `Arc` is a pointer with no padding.
        let bits: *mut () = unsafe { mem::transmute_copy(&value) };
        let won = self.0.compare_exchange(ptr::null_mut(), bits, AcqRel, Acquire).is_ok();
        if won {
            mem::forget(value);
        }
        won
    }
}

impl<T> Drop for OnceArc<T> {
    fn drop(&mut self) {
        if !self.0.get_mut().is_null() {
            // SAFETY: these are the bits of the `Arc` that `set` forgot, and they are dropped once.
            unsafe { ptr::from_mut(self.0.get_mut()).cast::<Arc<T>>().drop_in_place() }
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
