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
    static HELD: RefCell<Vec<&'static str>> = const { RefCell::new(Vec::new()) };
    static SEEN: RefCell<HashSet<(&'static str, &'static str)>> = RefCell::default();
    pub static IS_IN_ORDER: Cell<bool> = const { Cell::new(false) };
}
pub fn waits_for<T: ?Sized>() {
    let next = std::any::type_name::<T>();
    for held in HELD.try_with(|it| it.borrow().clone()).unwrap_or_default() {
        if (held != next || !IS_IN_ORDER.get()) && SEEN.try_with(|it| it.borrow_mut().insert((held, next))) == Ok(true) {
            use std::hash::{Hash, Hasher};
            use std::io::Write;
            let mut hash = std::hash::DefaultHasher::new();
            (held, next).hash(&mut hash);
            let path = std::env::temp_dir().join(format!("lock-order/{:x}", hash.finish()));
            if let Ok(mut file) = std::fs::File::create_new(path) {
                _ = writeln!(file, "{held}\n{next}\n{}", std::backtrace::Backtrace::force_capture());
            }
        }
    }
}
unsafe impl<T: ?Sized> lock_api::RawMutex for Raw<T> {
    const INIT: Self = Raw(parking_lot::RawMutex::INIT, PhantomData);
    type GuardMarker = <parking_lot::RawMutex as lock_api::RawMutex>::GuardMarker;
    fn lock(&self) {
        waits_for::<T>();
        self.0.lock();
        _ = HELD.try_with(|it| it.borrow_mut().push(std::any::type_name::<T>()));
    }
    fn try_lock(&self) -> bool {
        self.0.try_lock() && HELD.try_with(|it| it.borrow_mut().push(std::any::type_name::<T>())).map_or(true, |()| true)
    }
    fn is_locked(&self) -> bool {
        self.0.is_locked()
    }
    unsafe fn unlock(&self) {
        _ = HELD.try_with(|it| {
            let mut held = it.borrow_mut();
            held.iter().rposition(|it| *it == std::any::type_name::<T>()).map(|at| held.remove(at))
        });
        unsafe { self.0.unlock() }
    }
}
