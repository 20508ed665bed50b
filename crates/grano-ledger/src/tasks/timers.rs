//! The tasks' timers. Whoever runs the tasks waits for the first of them, so one that is cancelled in time wakes nobody.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures_util::FutureExt;
use tokio::time::Instant;

use super::Executor;

impl Executor {
    pub(super) fn fire_timers(&self) {
        let now = Instant::now();
        let due: Vec<_> = self
            .state
            .lock()
            .timers
            .extract_if(..=(now, u64::MAX), |_, _| true)
            .map(|(_, waker)| waker)
            .collect();
        due.into_iter().for_each(Waker::wake);
    }
}

/// Only a task of the executor may poll it.
pub(crate) struct Sleep {
    deadline: Instant,
    /// Where it is listed, and under which number.
    entry: Option<(Arc<Executor>, u64)>,
}

fn sleep_until(deadline: Instant) -> Sleep {
    Sleep { deadline, entry: None }
}

pub(crate) fn sleep(duration: Duration) -> Sleep {
    sleep_until(Instant::now() + duration)
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if Instant::now() >= self.deadline {
            return Poll::Ready(());
        }
        let deadline = self.deadline;
        let (executor, number) = self.entry.get_or_insert_with(|| {
            let executor = Executor::current();
            let mut state = executor.state.lock();
            state.timers_made += 1;
            let number = state.timers_made;
            drop(state);
            (executor, number)
        });
        let _replaced = executor.state.lock().timers.insert((deadline, *number), context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some((executor, number)) = &self.entry {
            let _waker = executor.state.lock().timers.remove(&(self.deadline, *number));
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the time ran out")]
pub(crate) struct Elapsed;

pin_project_lite::pin_project! {
    pub(crate) struct Timeout<F> {
        #[pin]
        work: F,
        limit: Sleep,
    }
}

pub(crate) fn timeout_at<F>(deadline: Instant, work: F) -> Timeout<F> {
    Timeout { work, limit: sleep_until(deadline) }
}

pub(crate) fn timeout<F>(duration: Duration, work: F) -> Timeout<F> {
    Timeout { work, limit: sleep(duration) }
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, Elapsed>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        match this.work.poll(context) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => this.limit.poll_unpin(context).map(|()| Err(Elapsed)),
        }
    }
}
