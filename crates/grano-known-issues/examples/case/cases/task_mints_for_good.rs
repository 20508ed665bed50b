//! A ticket that is minted under `access()` ends with its caller's share, also if a tokio task asked for it as another tenant.

use grano::{Fallible, Node, Peer, Result, Ticket};

use crate::stage::check;

/// With a tenant who shares nothing.
struct Plan(Peer);

#[grano::object]
impl Plan {
    pub async fn share(&self) -> Fallible<Ticket> {
        let host = Peer::current().unwrap();
        let own = self.0.open::<Plan>(host.mint::<Plan>("roof").outright().await?.ticket()).await?;
        Ok(tokio::spawn(async move { own.mint().await }).await??)
    }

    pub async fn mint(&self) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint::<Plan>("roof").under(&grano::access()?).await?.into_ticket())
    }
}

pub async fn run() -> Fallible<()> {
    let clients = Node::builder().start().await?;
    let helper = clients.transient_peer();
    let node = Node::builder().temporary().restore(move |_| Ok(Plan(helper.clone()))).start().await?;
    let (carol, bob) = (node.peer("carol").await?, node.transient_peer());
    let grant = carol.mint::<Plan>("roof").outright().await?;
    // Refusing the mint would be right too.
    let Ok(ticket) = bob.open::<Plan>(grant.ticket()).await?.share().await else { return Ok(()) };
    carol.revoke(grant.id()).await?;
    check!(bob.open::<Plan>(&ticket).await.is_err(), "his second ticket opens after his revocation");
    Ok(())
}
