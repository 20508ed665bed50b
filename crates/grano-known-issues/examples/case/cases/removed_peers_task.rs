//! A removed peer's reference to a neighbour's object stops working, also in a plain tokio task.

use grano::Fallible;

use crate::stage::{check, offer, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&mut self) {}
}

pub async fn run() -> Fallible<()> {
    let (node, carol) = site().await?;
    let alice = node.transient_peer();
    let doc = offer(&carol, Doc, &alice).await?;
    node.remove_transient_peer(&alice).await?;
    check!(doc.append().await.is_err(), "a removed peer's reference still writes");
    Ok(())
}
