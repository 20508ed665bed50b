//! Runs work that may set off more of itself, without growing the stack or taking a lock twice.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};

use grano_proto::interlude::Interlude;

const MAX_DEPTH: u32 = 16;

thread_local! {
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    static HAS_POSTPONED: Cell<bool> = const { Cell::new(false) };
    static POSTPONED: RefCell<VecDeque<Box<dyn FnOnce()>>> = const { RefCell::new(VecDeque::new()) };
}

/// The outermost of these runs the postponed work when it ends.
pub(crate) struct Section(u32, PhantomData<*const ()>);

impl Section {
    #[inline]
    fn enter(depth: u32) -> Section {
        Section(DEPTH.replace(DEPTH.get() + depth), PhantomData)
    }

    /// Postpones all work, for as long as a lock is held.
    #[inline]
    pub fn locked() -> Section {
        Interlude::Unlocked.pass_if(|| DEPTH.get() == 0);
        Section::enter(MAX_DEPTH)
    }

    #[inline(always)]
    fn leave(&self) {
        Interlude::Unlocked.pass_if(|| self.0 == 0 && DEPTH.get() == MAX_DEPTH);
        if self.0 == 0 && HAS_POSTPONED.get() {
            run_postponed();
        }
        DEPTH.set(self.0);
    }

    /// Leaves a [locked](Section::locked) section for as long as `work` runs.
    #[inline(always)]
    pub fn outside<R>(&mut self, work: impl FnOnce() -> R) -> R {
        self.leave();
        let result = work();
        Interlude::Unlocked.pass_if(|| self.0 == 0);
        DEPTH.set(self.0 + MAX_DEPTH);
        result
    }
}

impl Drop for Section {
    #[inline(always)]
    fn drop(&mut self) {
        self.leave();
    }
}

/// Whether this thread holds a worker's lock, and no promise's or control's.
pub fn holds_one_lock() -> bool {
    DEPTH.get() == MAX_DEPTH
}

#[cold]
fn run_postponed() {
    DEPTH.set(1);
    while let Ok(Some(next)) = POSTPONED.try_with(|queue| queue.borrow_mut().pop_front()) {
        contain_panic(next);
    }
    HAS_POSTPONED.set(false);
}

/// Runs `work` now, or, under a lock or deep in other such work, before the outermost section ends.
#[inline]
pub(crate) fn run(work: impl FnOnce() + 'static) {
    if DEPTH.get() < MAX_DEPTH {
        let _section = Section::enter(1);
        work();
    } else {
        HAS_POSTPONED.set(true);
        // While the thread is exiting there is no queue, and the work is dropped where it stands.
        let _ = POSTPONED.try_with(|queue| queue.borrow_mut().push_back(Box::new(work)));
    }
}

/// A panic in user code harms nothing else. The panic hook has already reported it.
#[inline]
pub(crate) fn contain_panic(work: impl FnOnce()) {
    let _ = catch_unwind(AssertUnwindSafe(work));
}
