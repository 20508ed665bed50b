//! A ticket that is minted for a shared call ends with the share, also if a plain tokio task mints it with a handle of its own.

use std::sync::Arc;

use grano::{Error, Fallible, Node, Peer, Result, Ticket, Trace};

use crate::stage::{check, home_with, is_control, site};

struct Doc;

#[grano::object]
impl Doc {}

#[derive(Trace)]
struct Desk(#[trace(skip)] Arc<Peer>);

#[grano::object]
impl Desk {
    pub async fn invite(&self) -> Result<Ticket> {
        let host = if is_control() { Arc::new(Peer::current().unwrap()) } else { self.0.clone() };
        let minting = tokio::spawn(async move { host.mint::<Doc>("plan").await });
        Ok(minting.await.map_err(Error::failed)??.into_ticket())
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol)) = (site().await?, home_with(Node::builder().restore(|_| Ok(Doc))).await?);
    let desk = carol.host(Desk(Arc::new(carol.clone())));
    let grant = carol.mint_for(&desk, "desk").await?;
    let Ok(ticket) = alice.open::<Desk>(grant.ticket()).await?.invite().await else { return Ok(()) };
    carol.revoke(grant.id()).await?;
    check!(alice.open::<Doc>(&ticket).await.is_err(), "the task's ticket opens after the revocation");
    Ok(())
}
