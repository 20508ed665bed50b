//! A first introduction between two peers of one process, with no ticket.

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::node::random_key;
use crate::{Any, Error, Peer, PublicKey, Ref, Result};

/// Sends a reference from one peer to another, over the network if they are on different nodes.
///
/// A `Ref` belongs to the node that made or received it. Moving it to other code in the same process does
/// not change that, so calls on it would not cross the network that the test cuts.
pub async fn give<T: ?Sized>(from: &Peer, reference: &Ref<T>, to: &Peer) -> Result<Ref<T>> {
    let _turn = turn_of(from).lock_owned().await;
    // A named peer's entry point opens its tickets, so a neighbour stands in for it.
    let stand_in = (!from.is_transient()).then(|| Peer::from_raw(from.raw().vat().add_peer(random_key())));
    let from = stand_in.as_ref().unwrap_or(from);
    from.raw().set_root(from.host(Courier(Some(reference.clone().cast()))).into_cap());
    let courier = Ref::<Courier>::from_cap(to.raw().root_of(&from.raw().vat().contact(), from.key()));
    // As `to`, so that a neighbour gets a reference of its own.
    let gift = to.spawn(async move { courier.collect().await });
    // A peer with an entry point is never freed.
    let _entry_point = scopeguard::guard((), |()| from.raw().clear_root());
    gift.await?.map(|(gift,)| Ref::from_cap(gift.into_cap().renewed()))
}

/// A peer has one entry point, so its gifts take turns.
fn turn_of(giver: &Peer) -> Arc<Mutex<()>> {
    static TURNS: parking_lot::Mutex<Vec<(PublicKey, Arc<Mutex<()>>)>> = parking_lot::Mutex::new(Vec::new());
    let mut turns = TURNS.lock();
    turns.retain(|(_, turn)| Arc::strong_count(turn) > 1);
    let turn = turns.iter().find(|(key, _)| *key == giver.key()).map(|(_, turn)| turn.clone());
    turn.unwrap_or_else(|| turns.push_mut((giver.key(), Arc::default())).1.clone())
}

#[derive(crate::Trace)]
struct Courier(Option<Ref<Any>>);

#[crate::object]
impl Courier {
    /// In a tuple, since awaiting a bare promise would wait until it settles.
    pub fn collect(&mut self) -> Result<(Ref<Any>,)> {
        self.0.take().map(|gift| (gift,)).ok_or_else(|| Error::failed("the gift has been collected"))
    }
}
