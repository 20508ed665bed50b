//! Puts openraft's tasks and timers on the ledger's executor. Its channels stay tokio's, which need no runtime.

use std::time::Duration;

use openraft::{AsyncRuntime, Instant};
use openraft_rt_tokio::{TokioInstant, TokioRuntime as Tokio};

use crate::tasks::{self, Executor, JoinError};

#[derive(Debug)]
pub(crate) struct Runtime(Tokio);

impl AsyncRuntime for Runtime {
    type JoinError = JoinError;
    type JoinHandle<T: Send + 'static> = tasks::JoinHandle<T>;
    type Sleep = tasks::Sleep;
    type Instant = TokioInstant;
    type TimeoutError = tasks::Elapsed;
    type Timeout<R, T: Future<Output = R> + Send> = tasks::Timeout<T>;
    type ThreadLocalRng = <Tokio as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <Tokio as AsyncRuntime>::Mpsc;
    type Watch = <Tokio as AsyncRuntime>::Watch;
    type Oneshot = <Tokio as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <Tokio as AsyncRuntime>::Mutex<T>;

    fn spawn<T: Future<Output: Send + 'static> + Send + 'static>(future: T) -> Self::JoinHandle<T::Output> {
        tasks::spawn(future)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        tasks::sleep(duration)
    }

    fn sleep_until(deadline: TokioInstant) -> Self::Sleep {
        tasks::sleep(deadline - TokioInstant::now())
    }

    fn timeout<R, F: Future<Output = R> + Send>(duration: Duration, future: F) -> Self::Timeout<R, F> {
        tasks::timeout(duration, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(deadline: TokioInstant, future: F) -> Self::Timeout<R, F> {
        tasks::timeout(deadline - TokioInstant::now(), future)
    }

    fn is_panic(error: &JoinError) -> bool {
        *error == JoinError::Panicked
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        Tokio::thread_rng()
    }

    fn new(threads: usize) -> Self {
        Self(Tokio::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(async {
            let executor = Executor::new(tokio::runtime::Handle::current());
            tokio::spawn(executor.clone().run());
            let mut future = std::pin::pin!(future);
            std::future::poll_fn(|context| executor.enter(|| future.as_mut().poll(context))).await
        })
    }
}
