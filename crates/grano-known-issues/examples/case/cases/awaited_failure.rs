//! Awaiting a promise gives its error, also when the method got that promise from another call.

use grano::{Error, Fallible, Promise, Ref, Result, Trace};

use crate::stage::{check, offer, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

struct Store;

#[grano::object]
impl Store {
    pub fn create(&mut self) -> Result<Ref<Doc>> {
        Err(Error::failed("over quota"))
    }
}

#[derive(Trace)]
struct Desk(Ref<Store>);

#[grano::object]
impl Desk {
    pub fn create(&self) -> Promise<Doc> {
        self.0.create()
    }
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_b, bob), (_c, carol)) = (site().await?, site().await?, site().await?);
    let store = offer(&carol, Store, &bob).await?;
    assert!(store.create().await.is_err());
    let desk = offer(&bob, Desk(store), &alice).await?;
    for _ in 0..20 {
        check!(desk.create().await.is_err(), "`create().await` gave `Ok`, though the store refused");
    }
    Ok(())
}
