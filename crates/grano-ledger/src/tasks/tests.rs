use std::thread::{self, ThreadId};

use tokio::runtime::Builder;

use super::*;

/// Runs `future` on a thread of its own, until it ends or the sender is dropped.
fn on_a_thread(future: impl Future<Output = ()> + Send + 'static) -> (ThreadId, oneshot::Sender<()>) {
    let (stop, stopped) = oneshot::channel();
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let thread =
        thread::spawn(move || drop(runtime.block_on(futures_util::future::select(future.boxed(), stopped))));
    (thread.thread().id(), stop)
}

async fn await_runner(executor: &Executor, thread: ThreadId) {
    let here = async || {
        sleep(ms(1)).await;
        thread::current().id()
    };
    let arrival = async { while executor.spawn(here()).await != Ok(thread) {} };
    tokio::time::timeout(ms(60_000), arrival).await.expect("the tasks never moved");
}

#[tokio::test]
async fn tasks_and_their_timers_move_to_a_guest_and_back() {
    let executor = Executor::new(Handle::current());
    let (own, _stays) = on_a_thread(executor.clone().run());
    await_runner(&executor, own).await;
    let (guest, leave) =
        on_a_thread(executor.clone().run_as_guest(|time| tokio::time::sleep_until(time.into())));
    await_runner(&executor, guest).await;

    let after_long_work = executor.spawn(async {
        thread::sleep(2 * LONG);
        sleep(2 * LONG).await;
        thread::current().id()
    });
    assert_eq!(after_long_work.await, Ok(own));
    await_runner(&executor, guest).await;

    let sleeper = executor.spawn(async { sleep(ms(100)).await });
    drop(leave);
    assert_eq!(sleeper.await, Ok(()));
    await_runner(&executor, own).await;
}

#[tokio::test]
async fn a_panic_ends_one_task_and_closing_ends_them_all() {
    let executor = Executor::new(Handle::current());
    let running = tokio::spawn(executor.clone().run());
    let sleeper = executor.spawn(async { sleep(ms(600_000)).await });
    assert_eq!(
        executor.spawn(async { panic!("as the test asked") }).await,
        Err::<(), _>(JoinError::Panicked)
    );
    assert_eq!(executor.spawn(async { 7 }).await, Ok(7));
    drop(executor.close());
    running.await.unwrap();
    assert_eq!(
        (sleeper.await, executor.spawn(async {}).await),
        (Err(JoinError::Closed), Err(JoinError::Closed))
    );
    assert_eq!(Arc::strong_count(&executor), 1);
}
