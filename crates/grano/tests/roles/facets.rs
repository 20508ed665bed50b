//! A facet that is minted in hand.

use grano::testing::{Network, give};
use grano::{Data, Forward, Node, Peer, Ref, Result, This, Ticket, Trace};

use crate::assert_forbidden;

#[derive(Default, Data)]
struct Doc {
    edits: u32,
}

#[grano::object(roles(viewer))]
impl Doc {
    pub fn edit(&mut self) {
        self.edits += 1;
    }

    #[role(viewer)]
    pub fn cover(&self) -> Ref<Cover> {
        Ref::new(Cover(grano::this::<Self>()))
    }
}

#[derive(Trace)]
struct Cover(Ref<Doc>);

#[grano::object(roles(viewer))]
impl Cover {
    pub fn edit(&self) -> Forward<()> {
        self.0.forward().edit()
    }

    #[role(viewer)]
    pub async fn share(_: &This<Self>) -> Result<Ticket> {
        let mint = Peer::current().unwrap().mint_for(&grano::this::<Self>(), "doc");
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }
}

#[tokio::test(start_paused = true)]
async fn a_viewers_facet_does_not_narrow_other_tickets_for_its_name() -> Result<()> {
    let restore = |peer: Peer, key: String| async move { peer.load::<Doc>(&key).await.map(Cover) };
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Doc>().restore_with(restore)).await?;
    let (carol, alice) = (node.peer("carol").await?, network.peer().await);
    let doc = carol.create("doc", Doc::default()).await?;
    let hers = give(&carol, &doc.narrow(Doc::VIEWER), &alice).await?.cover().await?;
    let shared = hers.share().await;

    let whole = carol.mint::<Cover>("doc").outright().await?;
    alice.open::<Cover>(whole.ticket()).edit().await?;
    match shared {
        Ok(ticket) => assert_forbidden(alice.open::<Cover>(&ticket).edit().await),
        Err(error) => assert!(error.message().contains("use `mint` with its key"), "{error}"),
    }
    Ok(())
}
