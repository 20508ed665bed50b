//! A first introduction between two peers of one process, with no ticket.

use crate::{Any, Error, Peer, Promise, Ref, Result};

/// Sends a reference from one peer to another, over the network if they are on different nodes.
///
/// A `Ref` that is merely moved to other code in the same process still calls as the peer that received
/// it, or skips the network if the object is in that process. This gives `to` a reference of its own.
///
/// Both peers must be transient, because this uses the entry point where a named peer takes tickets.
pub async fn give<T: ?Sized>(from: &Peer, reference: &Ref<T>, to: &Peer) -> Result<Ref<T>> {
    /// A peer has one entry point, so gifts take turns.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _turn = TURN.lock().await;
    from.raw().set_root(from.host(Courier(Some(reference.clone().cast()))).into_cap());
    let courier = Ref::<Courier>::from_cap(to.raw().root_of(&from.raw().core().contact(), from.key()));
    let gift: Promise<Any> = courier.collect();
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
