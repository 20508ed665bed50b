//! Runs work that may set off more of itself without growing the stack.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

const MAX_DEPTH: u32 = 16;

thread_local! {
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    static POSTPONED: RefCell<VecDeque<Box<dyn FnOnce()>>> = const { RefCell::new(VecDeque::new()) };
}

/// Runs `work` now, or, if calls are nested deeply, before the outermost of them returns.
pub(crate) fn run(work: impl FnOnce() + 'static) {
    struct Restore(u32);
    impl Drop for Restore {
        fn drop(&mut self) {
            DEPTH.set(self.0);
        }
    }

    let depth = DEPTH.get();
    if depth >= MAX_DEPTH {
        // While the thread is exiting there is no queue, and the work is dropped where it stands.
        let _ = POSTPONED.try_with(|queue| queue.borrow_mut().push_back(Box::new(work)));
        return;
    }
    DEPTH.set(depth + 1);
    let _restore = Restore(depth);
    work();
    if depth == 0 {
        while let Ok(Some(next)) = POSTPONED.try_with(|queue| queue.borrow_mut().pop_front()) {
            next();
        }
    }
}
