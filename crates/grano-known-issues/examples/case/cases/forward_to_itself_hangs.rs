//! Every call is answered, unless a method waits for a later one.
//!
//! A facet forwards Alice's first call to itself and her second to another object. Her third passes it the facet.

use grano::testing::{Network, give};
use grano::{Fallible, Forward, Ref, Trace};
use tokio::time::timeout;

use crate::stage::{check, is_control, secs};

#[derive(Trace)]
struct Folder(Option<Ref<Folder>>);

#[grano::object]
impl Folder {
    pub fn read(&self) {}

    pub fn read_itself(&self) -> Forward<()> {
        grano::this::<Self>().forward().read()
    }

    pub fn read_child(&self) -> Forward<()> {
        self.0.as_ref().expect("it has one").forward().read()
    }

    pub fn look_at(&self, _folder: Option<Ref<Folder>>) {}
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let folder = give(&carol, &carol.host(Folder(Some(carol.host(Folder(None))))), &alice).await?;
    let (first, _second) = (folder.read_itself(), folder.read_child());
    let _third = folder.look_at(Some(folder.clone()).filter(|_| !is_control()));
    check!(timeout(secs(120), first).await.is_ok(), "her first call is never answered");
    Ok(())
}
