//! A tenant's send on a promise that never settles does not keep her ledger from its home.

use grano::{Fallible, Node, Ref};

use crate::stage::{check, eventually, is_control, members, offer, secs, site};

struct Shop;

#[grano::object]
impl Shop {
    pub async fn till(&self) -> Ref<Shop> {
        std::future::pending().await
    }

    pub fn credit(&self) {}
}

pub async fn run() -> Fallible<()> {
    let ((home, keepers), (_shop, owner)) = (members(Node::builder).await?, site().await?);
    home.peer("carol").await?;
    let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
    assert!(eventually(secs(30), || keepers.iter().chain([&home]).all(is_in_step)).await);
    home.drain().await?;
    let guest = || keepers.iter().flat_map(Node::hosted_peers).next();
    assert!(eventually(secs(30), || guest().is_some()).await);
    let till = offer(&owner, Shop, &guest().expect("just seen")).await?.till();
    if !is_control() {
        till.oneway().credit()?;
    }
    home.undrain();
    let is_back = eventually(secs(30), || home.ledger_status()[0].is_serving).await;
    check!(is_back, "the ledger is not back at its home after 30 s");
    Ok(())
}
