//! A first introduction between two peers of one process, with no ticket.

use crate::node::random_key;
use crate::{Any, Error, Peer, Promise, Ref, Result};

/// Sends a reference from one peer to another, over the network if they are on different nodes.
///
/// A `Ref` belongs to the node that made or received it. Moving it to other code in the same process does
/// not change that, so calls on it would not cross the network that the test cuts.
pub async fn give<T: ?Sized>(from: &Peer, reference: &Ref<T>, to: &Peer) -> Result<Ref<T>> {
    /// A peer has one entry point, so gifts take turns.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _turn = TURN.lock().await;
    // A named peer's entry point opens its tickets, so a neighbour stands in for it.
    let stand_in = (!from.is_transient()).then(|| Peer::from_raw(from.raw().vat().add_peer(random_key())));
    let from = stand_in.as_ref().unwrap_or(from);
    from.raw().set_root(from.host(Courier(Some(reference.clone().cast()))).into_cap());
    let courier = Ref::<Courier>::from_cap(to.raw().root_of(&from.raw().vat().contact(), from.key()));
    let gift: Promise<Any> = courier.collect();
    // A peer with an entry point is never freed.
    let _entry_point = scopeguard::guard((), |()| from.raw().clear_root());
    gift.await.map(Ref::cast)
}

#[derive(crate::Trace)]
struct Courier(Option<Ref<Any>>);

#[crate::object]
impl Courier {
    pub fn collect(&mut self) -> Result<Ref<Any>> {
        self.0.take().ok_or_else(|| Error::failed("the gift has been collected"))
    }
}
