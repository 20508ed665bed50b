//! A drain ends though another node's one-way messages on promises keep a tenant at work.

use grano::{Fallible, Node, Ref, Trace};

use crate::stage::{check, is_control, members, pause, secs, site};

#[derive(Trace)]
struct Worker;

#[grano::object]
impl Worker {
    pub async fn work(&self, millis: u64) {
        pause(millis).await;
    }

    pub async fn find(&self, worker: Ref<Worker>) -> Ref<Worker> {
        pause(50).await;
        worker
    }
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) = (members(|| Node::builder().grace(secs(20))).await?, site().await?);
    let carol = home.peer("carol").await?;
    let own = carol.host(Worker);
    let worker = alice.open::<Worker>(carol.mint_for(&own, "jobs").outright().await?.ticket()).await?;
    // They overlap, so there is no backlog, and no moment with none running.
    let (directory, millis) = (alice.host(Worker), if is_control() { 0u64 } else { 200 });
    tokio::spawn(async move {
        loop {
            let _ = directory.find(&worker).oneway().work(millis);
            pause(20).await;
        }
    });
    pause(1000).await;
    let drained = home.drain().await;
    check!(drained.is_ok(), "the drain gave up: {}", drained.unwrap_err());
    Ok(())
}
