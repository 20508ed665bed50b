//! A call that will never run keeps neither its place nor its room.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, CallOptions, ErrorKind, Node, Promise, Quotas, Result};
use tokio::time::{sleep, timeout};

use crate::support::{Census, Doc};

const SECOND: Duration = Duration::from_secs(1);

struct Sheet;

#[grano::object]
impl Sheet {
    pub async fn export(&self) {
        std::future::pending().await
    }

    pub fn read(&self) {}

    pub fn write(&mut self, _cells: Bytes) {}
}

#[tokio::test(start_paused = true)]
async fn readers_go_on_once_a_waiting_write_can_never_run() -> Result<()> {
    let network = Network::new();
    let carol = network.peer().await;
    for fate in ["cancelled", "late", "revoked", "cut off"] {
        for is_local in [false, fate != "cut off"] {
            let sheet = carol.host(Sheet);
            let ((share, revoker), bob) = (sheet.revocable()?, network.peer().await);
            let bobs = if is_local { share } else { give(&carol, &share, &bob).await? };
            let _export = sheet.export();
            let options = CallOptions::new().timeout(if fate == "late" { 2 * SECOND } else { 99 * SECOND });
            let (_write, canceller) = options.cancellable(|| bobs.write(Bytes::new()));
            sleep(SECOND).await;
            let read = sheet.read();
            match fate {
                "cancelled" => canceller.cancel(),
                "revoked" => revoker.revoke().await,
                "cut off" => network.isolate(&bob),
                _ => {}
            }
            assert_eq!(timeout(15 * SECOND, read).await, Ok(Ok(())), "{fate}, local: {is_local}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn calls_that_time_out_behind_another_take_no_room() -> Result<()> {
    let network = Network::new();
    let quotas = Quotas { inbox_bytes: 4 << 20, waiting_bytes: 4 << 20, ..Quotas::default() };
    let node = network.node(Node::builder().quotas(quotas)).await?;
    let carol = node.transient_peer();
    let (busy, (promise, _resolver)) = (carol.host(Sheet), Promise::<Sheet>::pending());
    let _export = busy.export();
    for (sheet, size) in [(busy, 256 << 10), (promise.into_ref(), 1 << 20)] {
        let retries = carol.spawn(async move {
            let (_first, cells) = (sheet.write(Bytes::new()), Bytes::from(vec![7; size]));
            for _ in 0..40 {
                let error =
                    CallOptions::new().timeout(SECOND).apply(|| sheet.write(&cells)).await.unwrap_err();
                assert!(matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::Cancelled), "{error}");
            }
        });
        retries.await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_timed_out_on_a_pending_promise_lets_go_of_its_argument() -> Result<()> {
    let (network, census) = (Network::new(), Census::default());
    let carol = network.peer().await;
    let (promise, resolver) = Promise::<Doc>::pending();
    let (target, other) = (promise.into_ref(), carol.host(Doc::default()));
    let (first, doc) = (target.is_here(&other), carol.host(Doc::counted(&census)));
    let late = CallOptions::new().timeout(100 * SECOND).apply(|| target.is_here(doc));
    let last = target.is_here(&other);

    assert!(late.await.is_err());
    sleep(10 * SECOND).await;
    assert_eq!(census.alive(), 0);
    resolver.resolve(Ok(other));
    assert!(first.await? && last.await?);
    Ok(())
}
