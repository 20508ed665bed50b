//! The executor of one node's tasks, Raft's among them. It runs one at a time, but belongs to no thread.
//!
//! A write passes through a dozen tasks, and through the transport twice. If they run on the ledger's
//! own thread, each crossing wakes a thread. So the thread that carries the messages can run them
//! instead, as a *guest*. They go back to the ledger's thread whenever the guest is slow to come, or they
//! keep it long.

mod timers;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    future::poll_fn,
    panic::AssertUnwindSafe,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::{Mutex, MutexGuard};
use tokio::{runtime::Handle, sync::oneshot, time::Instant};

pub(crate) use self::timers::{Elapsed, Sleep, Timeout, sleep, timeout, timeout_at};
use crate::time::ms;

/// The longest that tasks may keep a guest at a time, and that they may wait for one.
const LONG: Duration = ms(2);
const LATE: Duration = ms(20);
/// After either, how long they stay on the ledger's own thread.
const STAY_HOME: Duration = ms(250);

thread_local! {
    static CURRENT: RefCell<Option<Arc<Executor>>> = const { RefCell::new(None) };
}

type Task = BoxFuture<'static, ()>;

pub(crate) struct Executor {
    /// Locked while they run.
    tasks: Mutex<FuturesUnordered<Task>>,
    state: Mutex<State>,
    /// Entered wherever they run, for its clock and for a transport that uses its sockets.
    tokio: Handle,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Runner {
    Own,
    Guest,
}

struct State {
    /// Who runs the tasks. Only that one changes it.
    runner: Runner,
    /// For each runner that is there.
    wakers: [Option<Waker>; 2],
    stays_home_until: Instant,
    activity: Activity,
    spawned: Vec<Task>,
    /// By deadline, and by a serial number.
    timers: BTreeMap<(Instant, u64), Waker>,
    timers_made: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    Idle,
    Woken(std::time::Instant),
    Running { has_more: bool },
    Closed,
}

impl Executor {
    pub(crate) fn new(tokio: Handle) -> Arc<Self> {
        let _context = tokio.enter();
        let state = State {
            runner: Runner::Own,
            wakers: [None, None],
            stays_home_until: Instant::now(),
            activity: Activity::Idle,
            spawned: Vec::new(),
            timers: BTreeMap::new(),
            timers_made: 0,
        };
        Arc::new(Self { tasks: Mutex::default(), state: Mutex::new(state), tokio: tokio.clone() })
    }

    fn current() -> Arc<Self> {
        CURRENT.with_borrow(Clone::clone).expect("only the ledger's tasks start tasks and timers")
    }

    /// Lets `work` start tasks and timers. Panics do not pass through here, since tasks catch their own.
    pub(crate) fn enter<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let _context = self.tokio.enter();
        let outer = CURRENT.replace(Some(self.clone()));
        let result = work();
        CURRENT.set(outer);
        result
    }

    pub(crate) fn spawn<F>(&self, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, outcome) = oneshot::channel();
        let task = AssertUnwindSafe(future).catch_unwind().map(|result| drop(sender.send(result.ok())));
        let mut state = self.state.lock();
        if state.activity != Activity::Closed {
            state.spawned.push(task.boxed());
            Self::rouse(state);
        }
        JoinHandle(outcome)
    }

    /// Runs the tasks, whenever no guest does, until the executor is closed.
    pub(crate) async fn run(self: Arc<Self>) {
        self.run_as(Runner::Own, tokio::time::sleep_until).await;
    }

    /// The same for a guest, which brings its own timer. It may be dropped at any time.
    pub(crate) async fn run_as_guest<S: Future>(
        self: Arc<Self>,
        sleep_until: impl Fn(std::time::Instant) -> S,
    ) {
        struct Visit<'a>(&'a Executor);
        impl Drop for Visit<'_> {
            fn drop(&mut self) {
                let mut state = self.0.state.lock();
                let _waker = state.wakers[Runner::Guest as usize].take();
                Executor::pass_to(Runner::Own, state);
            }
        }
        let _visit = Visit(&self);
        self.run_as(Runner::Guest, |deadline| sleep_until(deadline.into_std())).await;
    }

    async fn run_as<S: Future>(self: &Arc<Self>, me: Runner, sleep_until: impl Fn(Instant) -> S) {
        let (mut alarm, mut alarm_at) = (std::pin::pin!(None), None);
        let running = poll_fn(|context| {
            let Poll::Pending = self.take_turn(me, context) else { return Poll::Ready(()) };
            let state = self.state.lock();
            let first = state.timers.first_key_value().filter(|_| state.runner == me).map(|(key, _)| key.0);
            drop(state);
            if std::mem::replace(&mut alarm_at, first) != first {
                alarm.set(first.map(&sleep_until));
            }
            if alarm.as_mut().as_pin_mut().is_some_and(|alarm| alarm.poll(context).is_ready()) {
                alarm.set(None);
                alarm_at = None;
                context.waker().wake_by_ref();
            }
            Poll::Pending
        });
        // tokio's budget would have the tasks give way before their work is done.
        tokio::task::unconstrained(running).await;
    }

    /// Runs what is ready, if that is up to `me`. `Ready` once the executor is closed.
    fn take_turn(self: &Arc<Self>, me: Runner, context: &Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        state.wakers[me as usize].get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        let began = std::time::Instant::now();
        let is_late = match state.activity {
            Activity::Closed => return Poll::Ready(()),
            _ if state.runner != me => return Poll::Pending,
            Activity::Woken(time) => began > time + LATE,
            Activity::Idle | Activity::Running { .. } => false,
        };
        state.activity = Activity::Running { has_more: false };
        drop(state);
        self.enter(|| {
            let (mut tasks, waker) = (self.tasks.lock(), Waker::from(self.clone()));
            self.fire_timers();
            loop {
                let mut state = self.state.lock();
                let Activity::Running { has_more } = &mut state.activity else { return Poll::Ready(()) };
                *has_more = false;
                tasks.extend(state.spawned.drain(..));
                drop(state);
                while let Poll::Ready(Some(())) = tasks.poll_next_unpin(&mut Context::from_waker(&waker)) {}
                let is_long = began.elapsed() > LONG;
                let state = self.state.lock();
                match state.activity {
                    Activity::Running { has_more: true } if !is_long => {}
                    Activity::Running { has_more } => {
                        Self::end_turn(state, has_more, is_long || is_late);
                        return Poll::Pending;
                    }
                    _ => return Poll::Ready(()),
                }
            }
        })
    }

    fn end_turn(mut state: MutexGuard<'_, State>, has_more: bool, was_slow: bool) {
        let now = Instant::now();
        if was_slow {
            state.stays_home_until = now + STAY_HOME;
        }
        state.activity = if has_more { Activity::Woken(std::time::Instant::now()) } else { Activity::Idle };
        let suits_a_guest = state.wakers[Runner::Guest as usize].is_some() && now >= state.stays_home_until;
        let next = if suits_a_guest { Runner::Guest } else { Runner::Own };
        if has_more || next != state.runner {
            Self::pass_to(next, state);
        }
    }

    fn pass_to(runner: Runner, mut state: MutexGuard<'_, State>) {
        state.runner = runner;
        let waker = state.wakers[runner as usize].clone();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    fn rouse(mut state: MutexGuard<'_, State>) {
        match &mut state.activity {
            Activity::Idle => {
                state.activity = Activity::Woken(std::time::Instant::now());
                Self::pass_to(state.runner, state);
            }
            Activity::Running { has_more } => *has_more = true,
            Activity::Woken(_) | Activity::Closed => {}
        }
    }

    /// No task runs once this has returned. Dropping the result drops them.
    pub(crate) fn close(&self) -> impl Sized + use<> {
        let mut state = self.state.lock();
        state.activity = Activity::Closed;
        let (spawned, wakers) = (std::mem::take(&mut state.spawned), std::mem::take(&mut state.wakers));
        drop(state);
        wakers.into_iter().flatten().for_each(Waker::wake);
        (spawned, std::mem::take(&mut *self.tasks.lock()))
    }
}

impl Wake for Executor {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        Self::rouse(self.state.lock());
    }
}

/// Starts a task beside the running one. Dropping the handle does not cancel it.
pub(crate) fn spawn<F>(future: F) -> JoinHandle<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    Executor::current().spawn(future)
}

pub(crate) struct JoinHandle<T>(oneshot::Receiver<Option<T>>);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum JoinError {
    #[error("the task panicked")]
    Panicked,
    #[error("the ledger has stopped")]
    Closed,
}

impl<T> JoinHandle<T> {
    pub(crate) fn is_finished(&self) -> bool {
        !self.0.is_empty()
    }
}

impl<T> Future for JoinHandle<T> {
    type Output = Result<T, JoinError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map(|sent| sent.map_err(|_| JoinError::Closed)?.ok_or(JoinError::Panicked))
    }
}

#[cfg(test)]
mod tests;
