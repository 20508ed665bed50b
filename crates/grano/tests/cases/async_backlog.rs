//! A host with too much async work refuses new calls, so that the others do not wait long.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use grano::Node;
use tokio::time::{Instant, sleep_until};

use crate::support::{case, offer, secs, site};

const STEPS: u32 = 10;
const STEP: Duration = Duration::from_micros(200);

struct Worker;

#[grano::object]
impl Worker {
    /// The wait between its steps is over at once.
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
#[test]
fn calls_of_many_short_steps_build_up_under_four_seconds_of_work() {
    case(async {
        let (host, (_node, alice)) = (Node::builder().threads(1).listen("127.0.0.1:0").await?, site().await?);
        let worker = offer(&host.transient_peer(), Worker, &alice).await?;
        let (began, unanswered, mut most) = (Instant::now(), Arc::new(()), 0);
        for number in 0..7500 {
            sleep_until(began + secs(1) * number / 1500).await;
            let call = unanswered.clone();
            worker.in_steps().on_reply(move |_| drop(call));
            most = most.max(Arc::strong_count(&unanswered));
        }
        assert!(most < 2000, "{most} calls waited at once");
        worker.ready().await;
        worker.in_steps().await?;
        Ok(())
    });
}
