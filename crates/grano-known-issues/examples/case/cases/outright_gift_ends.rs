//! An outright gift outlasts the sharer, also if code that runs as no peer fetched it on the sharer's node.

use grano::testing::{Network, give};
use grano::{Fallible, Node, Ref, Trace};

use crate::stage::{check, is_control, offer};

struct Doc;

#[grano::object]
impl Doc {
    pub fn copy(&self) -> Ref<Doc> {
        Ref::outright(&Ref::new(Doc))
    }

    pub fn read(&self) {}
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn doc(&self) -> Ref<Doc> {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, dave) = (network.node(Node::builder()).await?, network.peer().await);
    let (alice, carol) = (node.transient_peer(), node.transient_peer());
    let (share, _revoker) = carol.host(Folder(offer(&dave, Doc, &carol).await?)).revocable()?;
    let shared = give(&carol, &share, &alice).await?;
    let fetch = async move { shared.doc().copy().await };
    let copy = if is_control() { alice.spawn(fetch).await?? } else { fetch.await? };
    node.remove_transient_peer(&carol).await?;
    let read = copy.read().await;
    check!(read.is_ok(), "the gift ended with its sharer: {read:?}");
    Ok(())
}
