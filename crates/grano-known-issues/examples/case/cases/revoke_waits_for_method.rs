//! A revocation does not wait for the end of a method that has started and blocks.

use grano::{Fallible, Node};
use tokio::time::timeout;

use crate::stage::{check, home_with, is_control, pause, secs, site};

struct Store;

#[grano::object]
impl Store {
    pub fn query(&self) {
        std::thread::sleep(secs(if is_control() { 0 } else { 60 }));
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) =
        (site().await?, home_with(Node::builder().restore(|_| Ok(Store))).await?);
    let grant = carol.mint::<Store>("store").await?;
    let _query = alice.open::<Store>(grant.ticket()).await?.query();
    pause(2000).await;
    check!(timeout(secs(25), carol.revoke(grant.id())).await.is_ok(), "`revoke` has not returned in 25 s");
    Ok(())
}
