//! A host with too much async work refuses new calls, and answers the others within 8 s.

use std::task::Poll;
use std::time::Duration;

use grano::{ErrorKind, Fallible, Node};
use tokio::time::{Instant, sleep_until};

use crate::stage::{check, is_control, offer, secs, site};

const STEPS: u32 = 10;
const STEP: Duration = Duration::from_micros(200);

struct Worker;

#[grano::object]
impl Worker {
    pub fn at_once(&self) {
        std::thread::sleep(STEP * STEPS);
    }

    /// The same work, with a wait between its steps that is over at once.
    pub async fn in_steps(&self) {
        for _ in 0..STEPS {
            std::thread::sleep(STEP);
            let mut has_waited = false;
            std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
            })
            .await;
        }
    }
}

/// The host can do at most 500 calls a second, and gets 1,500 a second for 5 s.
pub async fn run() -> Fallible<()> {
    let (host, (_node, alice)) = (Node::builder().threads(1).listen("127.0.0.1:0").await?, site().await?);
    let worker = offer(&host.transient_peer(), Worker, &alice).await?;
    let (began, mut calls) = (Instant::now(), Vec::new());
    for number in 0..7500 {
        sleep_until(began + secs(1) * number / 1500).await;
        let (sent, reply) = (Instant::now(), if is_control() { worker.at_once() } else { worker.in_steps() });
        calls.push(tokio::spawn(async move { reply.await.map(|()| sent.elapsed()) }));
    }
    let mut longest = Duration::ZERO;
    for call in calls {
        match call.await? {
            Err(error) if error.kind() == ErrorKind::Overloaded => {}
            answer => longest = longest.max(answer?),
        }
    }
    check!(longest < secs(8), "an accepted call took {longest:.1?}");
    Ok(())
}
