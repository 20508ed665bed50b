//! A revocation also ends what an OCapN client's listener was given by an OCapN object in the share.

use grano::{Any, Fallible, Ref, Result, Trace};

use crate::ocapn::Party;
use crate::stage::{check, is_control};

struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&mut self) {}
}

#[derive(Default, Trace)]
struct Shelf(Vec<Ref<Any>>);

#[grano::object]
impl Shelf {
    pub fn put(&mut self, item: Ref<Any>) {
        self.0.push(item);
    }

    pub fn first(&self) -> &Ref<Any> {
        &self.0[0]
    }

    pub async fn watch(&self, listener: Ref<Shelf>) -> Result<()> {
        listener.put(&self.0[0]).await
    }
}

// Carol's document lies on Dave's shelf, and his shelf on hers, which she shares with Alice.
pub async fn run() -> Fallible<()> {
    let (alice, carol, dave) = (Party::start().await?, Party::start().await?, Party::start().await?);
    let daves = carol.ocapn.open::<Shelf>(&dave.ocapn.publish(&dave.me.host(Shelf::default()))).await?;
    daves.put(carol.me.host(Doc).cast()).await?;
    let shelf = carol.me.host(Shelf(vec![daves.cast()]));
    let grant = carol.me.mint_for(&shelf, "shelf").await?;

    let shared = match is_control() {
        true => alice.me.open::<Shelf>(grant.ticket()),
        false => alice.ocapn.open::<Shelf>(&carol.ocapn.sturdy_ref(grant.ticket())),
    };
    let listener = alice.me.host(Shelf::default());
    shared.first().await?.cast::<Shelf>().watch(&listener).await?;
    let doc = listener.first().await?.cast::<Doc>();
    doc.append().await?;

    carol.me.revoke(grant.id()).await?;
    check!(doc.append().await.is_err(), "the document was written to after the revocation");
    Ok(())
}
