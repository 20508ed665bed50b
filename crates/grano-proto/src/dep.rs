//! Records which kinds of lock are waited for under which.
#![allow(missing_docs)]
use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::marker::PhantomData;
use parking_lot::lock_api::{self, RawMutex as _};
pub use parking_lot::RwLock;

pub struct Raw<T: ?Sized>(parking_lot::RawMutex, PhantomData<fn(&T)>);
pub type Mutex<T> = lock_api::Mutex<Raw<T>, T>;
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, Raw<T>, T>;
thread_local! {
    static HELD: RefCell<Vec<Site>> = const { RefCell::new(Vec::new()) };
    static SEEN: RefCell<HashSet<(usize, usize, usize, usize)>> = RefCell::default();
    pub static IS_IN_ORDER: Cell<bool> = const { Cell::new(false) };
}
type Site = (&'static str, &'static std::panic::Location<'static>);
#[track_caller]
fn site<T: ?Sized>() -> Site {
    (std::any::type_name::<T>(), std::panic::Location::caller())
}
#[track_caller]
pub fn waits_for<T: ?Sized>() {
    let next = site::<T>();
    for held in HELD.try_with(|it| it.borrow().clone()).unwrap_or_default() {
        if (held.0 != next.0 || !IS_IN_ORDER.get()) && SEEN.try_with(|it| it.borrow_mut().insert((held.0.as_ptr().addr(), std::ptr::from_ref(held.1).addr(), next.0.as_ptr().addr(), std::ptr::from_ref(next.1).addr()))) == Ok(true) {
            use std::hash::{Hash, Hasher};
            use std::io::Write;
            let mut hash = std::hash::DefaultHasher::new();
            (held, next).hash(&mut hash);
            let path = std::env::temp_dir().join(format!("lock-order/{:x}", hash.finish()));
            if let Ok(mut file) = std::fs::File::create_new(path) {
                _ = writeln!(file, "{}\n{}\n{}\n{}\n{}", held.0, next.0, held.1, next.1, std::backtrace::Backtrace::force_capture());
            }
        }
    }
}
unsafe impl<T: ?Sized> lock_api::RawMutex for Raw<T> {
    const INIT: Self = Raw(parking_lot::RawMutex::INIT, PhantomData);
    type GuardMarker = <parking_lot::RawMutex as lock_api::RawMutex>::GuardMarker;
    #[track_caller]
    fn lock(&self) {
        let here = site::<T>();
        waits_for::<T>();
        self.0.lock();
        _ = HELD.try_with(|it| it.borrow_mut().push(here));
    }
    #[track_caller]
    fn try_lock(&self) -> bool {
        let here = site::<T>();
        self.0.try_lock() && HELD.try_with(|it| it.borrow_mut().push(here)).map_or(true, |()| true)
    }
    fn is_locked(&self) -> bool {
        self.0.is_locked()
    }
    unsafe fn unlock(&self) {
        _ = HELD.try_with(|it| {
            let mut held = it.borrow_mut();
            held.iter().rposition(|it| it.0 == std::any::type_name::<T>()).map(|at| held.remove(at))
        });
        unsafe { self.0.unlock() }
    }
}
