//! Two handles in one holder's hands: whether they are equal, and whether equal ones share one order.

use grano::{Promise, Ref};
use grano_vat::probe;
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

use super::client::{any_counter, millis_below, noted, roll};
use super::handle::{Gift, Handle, issue};
use super::objects::Cell;
use crate::record::{Event, Id, Origin, log};

/// Gets a second handle by some route, compares the two, and then has another peer compare them.
pub async fn meet(mut one: Handle) {
    let mut other = match roll(7) {
        0..2 => one.itself(),
        2..4 => one.bounce(),
        4..6 => one.borrow(),
        _ => one.fork(),
    };
    // A promise that is hashed before it is awaited keeps its hash, and so equals only its own copies.
    let is_hashed_early = roll(8) == 0;
    if is_hashed_early {
        other.log_hash();
    }
    let (Ok(_), Ok(_)) = (one.cell.resolved().await, other.cell.resolved().await) else { return };
    if is_hashed_early {
        return other.log_hash();
    }
    compare(&mut one, &mut other);

    let Some(counter) = any_counter() else { return };
    let shelf = counter.desk.shelve(one.give());
    if roll(2) == 0 {
        sleep(millis_below(20)).await;
    }
    if let Some(identity) = one.cell.as_cap().identity().filter(|_| roll(3) == 0) {
        let (claim, _never_resolved) = probe::claim(identity);
        let handle = issue(&one.authority, Origin::Forged);
        noted("passing a forgery", shelf.doubt(Promise::from_cap(claim), handle).await);
    }
    // The second one then reaches its new holder while the host still keeps it behind these.
    (0..roll(3)).for_each(|_| other.linger());
    noted("comparing", shelf.compare(other.give()).await);
}

/// If they are equal, writes through either and shares the other.
fn compare(one: &mut Handle, other: &mut Handle) {
    let is_equal = one.cell == other.cell;
    log(Event::Compared { handles: [one.next.handle, other.next.handle], is_equal });
    let (written, shared) = if roll(2) == 0 { (one, other) } else { (other, one) };
    if let Some(counter) = any_counter().filter(|_| is_equal) {
        (0..=roll(20)).for_each(|_| written.note(false));
        let gift = shared.give();
        log(Event::Follows { handle: gift.handle, after: written.next });
        counter.take(gift);
    }
    for handle in [written, shared] {
        handle.log_hash();
        handle.peek();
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
        kept.log_hash();
        Self { kept }
    }

    pub fn compare(&mut self, gift: Gift) {
        compare(&mut self.kept, &mut gift.accept());
    }

    pub fn doubt(&self, claim: Promise<Cell>, handle: Id) {
        let claim: Ref<Cell> = claim.into_ref();
        log(Event::Compared { handles: [self.kept.next.handle, handle], is_equal: claim == self.kept.cell });
    }
}
