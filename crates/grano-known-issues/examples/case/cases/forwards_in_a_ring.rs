//! Facets on two nodes that forward a burst to each other, and back, finish it.

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Fallible, Forward, Ref, Trace};
use tokio::time::timeout;

use crate::stage::{check, is_control, secs};

#[derive(Trace)]
struct Hop(Option<Ref<Hop>>);

#[grano::object]
impl Hop {
    pub fn point_at(&mut self, next: Ref<Hop>) {
        self.0 = Some(next);
    }

    pub fn pass(&self, hops: u32, body: Bytes) -> Forward<()> {
        match &self.0 {
            Some(next) if hops > 0 => next.forward().pass(hops - 1, body),
            _ => Forward::now(()),
        }
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let (carols, daves) = (carol.host(Hop(None)), dave.host(Hop(None)));
    carols.point_at(give(&dave, &daves, &carol).await?).await?;
    daves.point_at(give(&carol, &carols, &dave).await?).await?;
    let held = [give(&carol, &carols, &alice).await?, give(&dave, &daves, &alice).await?];

    let (hops, page) = (if is_control() { 1u32 } else { 3 }, Bytes::from(vec![0; 100_000]));
    let calls = held.iter().cycle().take(600).map(|hop| hop.pass(hops, page.clone()).into_future());
    let outcome = timeout(secs(120), try_join_all(calls)).await;
    check!(outcome.is_ok(), "the facets wait for each other");
    outcome??;
    Ok(())
}
