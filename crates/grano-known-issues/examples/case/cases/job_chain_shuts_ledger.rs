//! A hand-back that is put off for long jobs serves meanwhile, also if each job queues the next.

use grano::testing::give;
use grano::{Fallible, Node, Result};
use tokio::time::timeout;

use crate::stage::{check, eventually, is_control, members, pause, secs, site};

struct Worker;

#[grano::object]
impl Worker {
    pub async fn work(&mut self) -> Result<()> {
        pause(500).await;
        if !is_control() {
            grano::this::<Worker>().oneway().work()?;
        }
        pause(45_000).await;
        Ok(())
    }

    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    let ((home, keepers), (_a, alice)) = (members(Node::builder).await?, site().await?);
    home.peer("carol").await?;
    home.peer("dave").await?;
    let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
    assert!(eventually(secs(30), || keepers.iter().chain([&home]).all(is_in_step)).await);
    home.drain().await?;
    let guests = || keepers.iter().flat_map(Node::hosted_peers).collect::<Vec<_>>();
    assert!(eventually(secs(30), || guests().len() == 2).await);
    let (busy, other) = (&guests()[0], &guests()[1]);
    let (worker, bystander) = (busy.host(Worker), give(other, &other.host(Worker), &alice).await?);
    worker.oneway().work()?;
    pause(1000).await;
    home.undrain();
    // The first try holds calls for 40 s.
    pause(55_000).await;
    check!(timeout(secs(15), bystander.read()).await.is_ok(), "another tenant's calls are held again");
    Ok(())
}
