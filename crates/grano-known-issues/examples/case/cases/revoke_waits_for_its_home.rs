//! A revocation at a home that is away does not wait for the ledger to come back.

use grano::{Fallible, Node};
use tokio::time::timeout;

use crate::stage::{check, is_control, members, secs};

struct Store;

#[grano::object]
impl Store {}

pub async fn run() -> Fallible<()> {
    let (home, _keepers) = members(|| Node::builder().restore(|_| Ok(Store))).await?;
    let carol = home.peer("carol").await?;
    let grant = carol.mint::<Store>("store").await?;
    if !is_control() {
        home.drain().await?;
    }
    check!(timeout(secs(20), carol.revoke(grant.id())).await.is_ok(), "`revoke` has not returned in 20 s");
    Ok(())
}
