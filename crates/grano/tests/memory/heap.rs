//! An allocator that counts.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Mutex;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

/// The tests share the heap, so they take turns.
pub static TURN: Mutex<()> = Mutex::new(());

static USED: AtomicIsize = AtomicIsize::new(0);
static PEAK: AtomicIsize = AtomicIsize::new(0);

/// Bytes that this process has allocated and not freed.
pub fn used() -> isize {
    USED.load(Relaxed)
}

/// The result of `work`, and the most MiB by which the heap grew meanwhile.
pub async fn growth<T>(work: impl Future<Output = grano::Result<T>>) -> grano::Result<(T, isize)> {
    let before = used();
    PEAK.store(before, Relaxed);
    Ok((work.await?, (PEAK.load(Relaxed) - before) >> 20))
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every request goes unchanged to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = layout.size() as isize;
        PEAK.fetch_max(USED.fetch_add(size, Relaxed) + size, Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        USED.fetch_sub(layout.size() as isize, Relaxed);
        unsafe { System.dealloc(block, layout) }
    }
}
