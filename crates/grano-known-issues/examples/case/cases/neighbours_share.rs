//! One tenant's shares of another node's object do not get a neighbour's share refused.

use grano::{Fallible, Node, Ref, Result};

use crate::stage::{check, offer, site, site_with};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

#[derive(grano::Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn doc(&self) -> &Ref<Doc> {
        &self.0
    }

    pub fn share(&self) -> Result<Ref<Folder>> {
        Ok(grano::this::<Folder>().revocable()?.0)
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (c, carol), (_e, erin)) = (site().await?, site().await?, site().await?);
    // With the default budget it takes 171,000 shares.
    let (d, dave) = site_with(Node::builder().memory_budget(64 << 20)).await?;
    let folder = offer(&carol, Folder(offer(&dave, Doc, &carol).await?), &alice).await?;
    let neighbour = c.transient_peer();
    let plain = offer(&neighbour, Folder(offer(&d.transient_peer(), Doc, &neighbour).await?), &erin).await?;

    let mut held = Vec::new();
    for _ in 0..120 {
        let docs: Vec<_> = (0..100).map(|_| folder.share().doc()).collect();
        for doc in docs {
            held.extend(doc.resolved().await);
        }
        let read = async { plain.share().doc().await?.read().await }.await;
        check!(read.is_ok(), "beside {} shares, a neighbour's share failed: {read:?}", held.len());
    }
    Ok(())
}
