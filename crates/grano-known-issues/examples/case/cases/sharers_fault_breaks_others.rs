//! A third node's fault breaks no reference that is behind no gate of that node's.
//!
//! Dave's feed is in Carol's shared folder, and its notice waits at Alice's busy listener when Carol's node dies.

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Result, Trace};

use crate::forwards::Doc;
use crate::stage::{check, is_control, offer, pause};

struct Feed;

#[grano::object]
impl Feed {
    pub fn notify(&self, listener: Ref<Doc>) -> Result<()> {
        listener.oneway().append(1, 0)
    }
}

#[derive(Trace)]
struct Folder(Ref<Feed>);

#[grano::object]
impl Folder {
    pub fn feed(&self) -> Ref<Feed> {
        self.0.clone()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let unrelated = offer(&dave, Doc, &alice).await?;
    let (folder, _revoker) = carol.host(Folder(offer(&dave, Feed, &carol).await?)).revocable()?;
    let (feed, listener) = (give(&carol, &folder, &alice).await?.feed().await?, alice.host(Doc));
    listener.oneway().append(0, if is_control() { 1_000 } else { 13_000 })?;
    feed.notify(&listener).await?;
    network.isolate(&carol);
    pause(60_000).await;
    let outcome = unrelated.append(2, 0).await;
    check!(outcome.is_ok(), "an unrelated reference gave {outcome:?}");
    Ok(())
}
