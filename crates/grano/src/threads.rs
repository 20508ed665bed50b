//! The threads for the runtime's own blocking work. Methods fill tokio's pool with theirs, so this has another.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::patience::is_clock_real;

/// One [`Turns`] has this many threads at most, of the many that the process may have.
const THREADS_IN_TURNS: usize = 32;
const THREADS: usize = 1024;

/// Like [`Handle::spawn_blocking`]. `work` still runs in that runtime's context.
pub(crate) fn spawn_own<T: Send + 'static>(
    runtime: &Handle,
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    static POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder.max_blocking_threads(THREADS).thread_name("grano-disk");
        builder.build().expect("it needs no thread and no file yet")
    });
    let is_real = {
        let _context = runtime.enter();
        is_clock_real()
    };
    // A paused clock stands still only for its own runtime's work.
    let (pool, runtime) = (if is_real { POOL.handle() } else { runtime }, runtime.clone());
    pool.spawn_blocking(move || {
        let _context = runtime.enter();
        work()
    })
}

type Job = Box<dyn FnOnce() + Send>;

/// One tenant's queue for those threads, for work that its callers can ask for without limit.
///
/// It is no semaphore, since a waiter that is not being polled would keep its permit.
#[derive(Default)]
pub(crate) struct Turns(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    threads: usize,
}

impl Turns {
    /// The result never comes if `work` panics. Nor does it run once nobody waits for it.
    pub fn run<T: Send + 'static>(
        &self,
        runtime: &Handle,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (result, awaited) = oneshot::channel();
        let mut queue = self.0.lock();
        queue.jobs.push_back(Box::new(move || {
            if !result.is_closed() {
                _ = result.send(work());
            }
        }));
        if queue.threads < THREADS_IN_TURNS {
            queue.threads += 1;
            drop(queue);
            let queue = self.0.clone();
            spawn_own(runtime, move || {
                while let Some(job) = Queue::next(&queue) {
                    _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(job));
                }
            });
        }
        awaited
    }
}

impl Queue {
    /// With none, its thread ends.
    fn next(this: &Mutex<Queue>) -> Option<Job> {
        let mut queue = this.lock();
        let job = queue.jobs.pop_front();
        if job.is_none() {
            queue.threads -= 1;
            queue.jobs.shrink_to_fit();
        }
        job
    }
}
