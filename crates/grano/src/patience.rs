//! How long a caller waits, and the timers that end her wait.

use std::cell::Cell;
#[cfg(target_os = "linux")]
use std::sync::{Arc, LazyLock};

#[cfg(target_os = "linux")]
use futures_util::FutureExt;
use grano_vat::Instant;
#[cfg(target_os = "linux")]
use tokio::runtime::{Builder, Handle, Runtime};

use crate::Result;

/// When a call times out, if ever.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience(pub Option<Instant>);

thread_local! {
    static CURRENT: Cell<Patience> = const { Cell::new(Patience(None)) };
}

impl Patience {
    /// That of a call which is made now.
    #[inline]
    pub fn current() -> Self {
        CURRENT.get()
    }

    /// Makes it current while `work` runs.
    pub fn enter<R>(self, work: impl FnOnce() -> R) -> R {
        let _outer = scopeguard::guard(CURRENT.replace(self), |outer| CURRENT.set(outer));
        work()
    }

    /// Bounds the wait for a call's answer.
    #[cfg(target_os = "linux")]
    pub fn bound_call(self, call: Arc<grano_vat::Control>) {
        // Callers who are refused at once can ask again faster than one thread could end their tasks.
        let Some(end) = self.0.filter(|_| call.finished().now_or_never().is_none()) else { return };
        timers().spawn(async move {
            if tokio::time::timeout_at(end.into(), call.finished()).await.is_err() {
                call.give_up();
            }
        });
    }

    /// Bounds the wait for a promise that a method has returned. The call itself is over by then.
    pub async fn bound<T>(self, settled: impl Future<Output = Result<T>>) -> Result<T> {
        match self.0 {
            #[cfg(target_os = "linux")]
            Some(end) => {
                let timed = {
                    let timers = timers();
                    let _entered = timers.enter();
                    tokio::time::timeout_at(end.into(), settled)
                };
                let why = "the method has run, but the promise that it returned did not settle in time";
                timed.await.map_err(|_| crate::Error::new(crate::ErrorKind::TimedOut, why))?
            }
            _ => settled.await,
        }
    }
}

/// By tokio's clock, which a test may have paused.
#[cfg(target_os = "linux")]
pub(crate) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// A runtime whose timers follow the caller's clock, and go on when the caller's own runtime has stopped.
#[cfg(target_os = "linux")]
pub(crate) fn timers() -> Handle {
    static TIMERS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("grano-deadlines").enable_time();
        builder.build().expect("a thread for timers can start")
    });
    if is_clock_real() { TIMERS.handle().clone() } else { Handle::current() }
}

/// Tokio does not say whether a test has paused its clock, which then only that runtime can follow.
#[cfg(target_os = "linux")]
pub(crate) fn is_clock_real() -> bool {
    let (before, callers, after) = (Instant::now(), now(), Instant::now());
    (before..=after).contains(&callers)
}
