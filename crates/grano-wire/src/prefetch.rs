//! Hints that memory will soon be needed.
//!
//! With millions of objects, most of a message's time goes in waiting for its rows, one after another.

/// Starts to load the cache line at `address`, which need not be valid.
#[inline]
pub fn line<T: ?Sized>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and changes nothing that a program can observe.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts to load all of `value`.
#[inline]
pub fn value<T>(value: &T) {
    lines(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// Starts to load a value that is in an `Arc`, and the counts in front of it.
#[inline]
pub fn shared<T>(value: &T) {
    shared_up_to(value, size_of::<T>());
}

/// The same for only its first `len` bytes.
#[inline]
pub fn shared_up_to<T>(value: &T, len: usize) {
    const COUNTS: usize = 2 * size_of::<usize>();
    lines(std::ptr::from_ref(value).cast::<u8>().wrapping_sub(COUNTS), COUNTS + len);
}

/// Starts to load `len` bytes, which need not be valid either.
#[inline]
pub fn lines(start: *const u8, len: usize) {
    (0..len).step_by(64).chain([len - 1]).for_each(|offset| line(start.wrapping_add(offset)));
}
