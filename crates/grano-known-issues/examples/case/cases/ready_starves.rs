//! Each of a peer's tasks that awaits `ready()` gets a part of that peer's ration.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grano::{Fallible, Node};

use crate::stage::{Worker, check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let node = || Node::builder().threads(1).listen("127.0.0.1:0");
    let (host, holder) = (node().await?, node().await?);
    let (carol, alice) = (host.transient_peer(), holder.transient_peer());
    let (mut workers, mut loops) = (Vec::new(), Vec::new());
    for _ in 0..if is_control() { 1 } else { 6 } {
        workers.push(offer(&carol, Worker, &alice).await?);
    }
    for worker in workers {
        let sent = Arc::new(AtomicUsize::new(0));
        let count = sent.clone();
        let task = alice.spawn(async move {
            worker.ready().await;
            while worker.oneway().work().is_ok() {
                count.fetch_add(1, Relaxed);
                worker.ready().await;
            }
        });
        loops.push((sent, task));
    }
    // The first burst needs no ration, and has to be worked off.
    pause(10_000).await;
    loops.iter().for_each(|(sent, _)| sent.store(0, Relaxed));
    pause(5_000).await;
    let sent: Vec<_> = loops.iter().map(|(sent, _)| sent.load(Relaxed)).collect();
    assert!(sent.iter().any(|&it| it > 0), "the first burst is still being worked off");
    check!(!sent.contains(&0), "a task that awaits ready sent nothing in 5 s: {sent:?}");
    Ok(())
}
