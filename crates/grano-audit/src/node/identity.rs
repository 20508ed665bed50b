//! Two handles in one holder's hands: what their identities are, and whether those to one object share one order.

use grano::Ref;
use tokio::time::sleep;

use super::client::{any_counter, millis_below, noted, roll};
use super::handle::{Gift, Handle};
use crate::record::{Event, log};

/// Gets a second handle by some route, compares the two, and then has another peer compare them.
pub async fn meet(mut one: Handle) {
    let mut other = match roll(7) {
        0..2 => one.itself(),
        2..4 => one.bounce(),
        4..6 => one.borrow(),
        _ => one.fork(),
    };
    compare(&mut one, &mut other).await;

    let Some(counter) = any_counter() else { return };
    let shelf = counter.desk.shelve(one.give());
    if roll(2) == 0 {
        sleep(millis_below(20)).await;
    }
    // The second one then reaches its new holder while the host still keeps it behind these.
    (0..roll(3)).for_each(|_| other.linger());
    noted("comparing", shelf.compare(other.give()).await);
}

/// If they are one object, writes through either and shares the other.
async fn compare(one: &mut Handle, other: &mut Handle) {
    one.glance();
    other.glance();
    let (Some(first), Some(second)) = (one.identify().await, other.identify().await) else { return };
    let (written, shared) = if roll(2) == 0 { (one, other) } else { (other, one) };
    if let Some(counter) = any_counter().filter(|_| first == second) {
        (0..=roll(20)).for_each(|_| written.note(false));
        let gift = shared.give();
        log(Event::Follows { handle: gift.handle, after: written.next });
        counter.take(gift);
    }
    written.peek();
    shared.peek();
}

impl Handle {
    /// Writes down the identity, if it is known already.
    pub fn glance(&self) {
        if let Ok(Some(identity)) = Ref::try_identity(&self.cell) {
            log(Event::Identified { handle: self.next.handle, identity });
        }
    }

    async fn identify(&self) -> Option<grano::Identity> {
        let identity = Ref::identity(&self.cell).await.ok()?;
        log(Event::Identified { handle: self.next.handle, identity });
        Some(identity)
    }
}

/// Keeps a reference and compares a later one with it, as `subscribe` and `unsubscribe` do.
#[derive(grano::Trace)]
pub struct Shelf {
    #[trace(skip)]
    kept: Handle,
}

#[grano::object]
impl Shelf {
    pub(super) fn new(kept: Handle) -> Self {
        kept.glance();
        Self { kept }
    }

    pub async fn compare(&mut self, gift: Gift) {
        compare(&mut self.kept, &mut gift.accept()).await;
    }
}
