//! An OCapN client that calls a third node's object through a share does not act under the sharer's key.

use grano::{Fallible, Ref, Trace};

use crate::ocapn::Party;
use crate::stage::{check, offer, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn who(&self) -> Option<String> {
        grano::caller().map(|caller| caller.peer.to_string())
    }
}

#[derive(Trace)]
struct Folder(Ref<Doc>);

#[grano::object]
impl Folder {
    pub fn doc(&self) -> &Ref<Doc> {
        &self.0
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    let (_d, dave) = site().await?;
    let folder = carol.offer(Folder(offer(&dave, Doc, &carol.me).await?), &alice).await?;
    let caller = folder.doc().await?.who().await?;
    check!(caller != Some(carol.me.key().to_string()), "`caller()` names the sharer, for a client's call");
    Ok(())
}
