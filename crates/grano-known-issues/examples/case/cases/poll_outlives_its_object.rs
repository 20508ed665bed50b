//! A long poll ends when its saved object is deleted.

use grano::testing::give;
use grano::{Fallible, Node, Reply};
use tokio::time::timeout;

use crate::stage::{check, home_with, pause, secs, site};

#[derive(serde::Serialize, serde::Deserialize)]
struct Feed;

#[grano::object]
impl Feed {
    pub fn poll(&self) -> Reply<()> {
        Reply::later(std::future::pending())
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, home_with(Node::builder().saved::<Feed>()).await?);
    let feed = give(&carol, &carol.create("news", Feed).await?, &alice).await?;
    let poll = feed.poll();
    pause(1000).await;
    carol.delete::<Feed>("news").await?;
    check!(timeout(secs(30), poll).await.is_ok(), "30 s after the deletion, the poll has no answer");
    Ok(())
}
