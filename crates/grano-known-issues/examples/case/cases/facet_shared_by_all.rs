//! Bob's ticket does not open the facet that Alice made, also if that hides its reference from `Trace`.

use grano::{Fallible, GrantId, Node, Peer, Ref, Reply, Result, Ticket, Trace};

use crate::stage::{check, home_with, is_control, site};

#[derive(serde::Serialize, serde::Deserialize)]
struct Doc;

#[grano::object]
impl Doc {
    pub fn whose_access(&self) -> Option<GrantId> {
        grano::grant()
    }

    pub fn viewer(&self) -> Ref<Viewer> {
        Ref::new(Viewer(grano::this()))
    }
}

#[derive(Trace)]
struct Viewer(#[trace(skip)] Ref<Doc>);

#[grano::object]
impl Viewer {
    pub fn whose_access(&self) -> Reply<Option<GrantId>> {
        self.0.whose_access()
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current().unwrap().mint_for(&grano::this::<Viewer>(), "plan").await?.into_ticket())
    }
}

pub async fn run() -> Fallible<()> {
    let viewer = |peer: Peer, key: String| async move { Ok(Viewer(peer.load(&key).await?)) };
    let (_c, carol) = home_with(Node::builder().saved::<Doc>().restore_with(viewer)).await?;
    let ((_a, alice), (_b, bob)) = (site().await?, site().await?);
    carol.create("plan", Doc).await?;
    let (alices, bobs) = (carol.mint::<Doc>("plan").await?, carol.mint::<Viewer>("plan").await?);
    let viewer = alice.open::<Doc>(alices.ticket()).viewer().await?;
    if !is_control() {
        viewer.share().await?;
    }
    let access = bob.open::<Viewer>(bobs.ticket()).whose_access().await?;
    check!(access != Some(alices.id()), "Bob acts under Alice's grant");
    Ok(())
}
