//! A share's holder takes references out of it and puts them back. Its host then uses what was put.

use std::time::Duration;

use grano::Ref;
use grano_vat::probe;
use grano_vat::untyped::{AsCap, Raw};

use super::client::{self, Pass, any_counter, roll};
use super::handle::Handle;
use super::sharing::persist;
use crate::record::{Authority, Origin, Stay};

/// `share` is the very reference that a membrane was made for.
pub async fn rearrange(mut share: Handle, length: Duration) -> Option<()> {
    match roll(10) {
        0..2 => move_own(share, length).await,
        2 => move_own(share.fetch()?, length).await,
        3 => move_fetched(share, length).await,
        4 => wash_off_a_gate(share, length).await,
        5 => wash_off_a_guard(share, length).await,
        6 => pass_a_share_to_itself(share, length),
        7 => move_to_a_subfolder(share, length).await,
        8 => misplace(share).await,
        _ => ask_the_host_to_wash(share).await,
    }
}

/// The folder gets its document back for good.
async fn move_own(mut folder: Handle, length: Duration) -> Option<()> {
    let document = folder.fork();
    let restored = document.authority.moved_back();
    put(folder, document, restored, length).await
}

/// The same, if another tenant hosts the document.
async fn move_fetched(mut folder: Handle, length: Duration) -> Option<()> {
    let mut document = folder.fetch()?;
    // A fetch is answered late, so a revocation may cut it. An echo is not, and can be piped.
    document.cell.resolved().await.ok()?;
    if roll(2) == 0 {
        document = folder.echo(&document, document.authority.clone());
    }
    let restored = document.authority.moved_back();
    put(folder, document, restored, length).await
}

/// Another object than the one that handed the document out keeps it only for as long as the share lasts.
async fn move_to_a_subfolder(mut share: Handle, length: Duration) -> Option<()> {
    let (subfolder, document) = (share.fork(), share.fork());
    let unchanged = document.authority.clone();
    put(subfolder, document, unchanged, length).await
}

/// Unless it asks for that, it can use the document only until its call ends.
async fn misplace(mut share: Handle) -> Option<()> {
    let (subfolder, document) = (share.fork(), share.fork());
    let gift = document.smuggle(document.cell.resolved().await.ok()?);
    subfolder.cell.misplace(gift).await.ok()?.try_it().await.ok()
}

/// A box that the holder can reach another way is no exception, though it is behind the gate once echoed.
async fn wash_off_a_gate(mut share: Handle, length: Duration) -> Option<()> {
    let (own_box, document) = (share.give_away(), share.fork());
    let echoed_box = share.echo(&own_box, share.authority.echoed(&own_box.authority));
    let unchanged = document.authority.clone();
    put(echoed_box, document, unchanged, length).await
}

/// The same with a share of that box, through which the holder then fetches the folder, so both have the same gates.
pub async fn wash_in_a_shared_box(mut share: Handle, pass: Pass, length: Duration) -> Option<()> {
    let own_box = share.give_away();
    let mut shared_box = share.echo(&own_box, share.authority.echoed(&own_box.authority)).borrow_for(None);
    let document = shared_box.reopen(pass)?.fork();
    let unchanged = document.authority.clone();
    put(shared_box, document, unchanged, length).await
}

/// A share of a share keeps its own gate too.
fn pass_a_share_to_itself(mut share: Handle, length: Duration) -> Option<()> {
    let mut again = share.borrow();
    again.hand(again.give(), false, length);
    Some(())
}

/// Only the peer that put a gate on another's object may have it taken off.
async fn ask_the_host_to_wash(mut share: Handle) -> Option<()> {
    let document = share.fetch()?;
    let (folder, cell) = (share.cell.resolved().await.ok()?, document.cell.resolved().await.ok()?);
    // On the sharer's node this would be the sharer's own request, and on the host's there is nobody to ask.
    if !Ref::is_local(&folder) && !Ref::is_local(&cell) {
        let washed = || Ref::from_cap(probe::take_gates_off(client::me().raw(), cell.as_cap()));
        Handle::obtain(document.authority.clone(), Origin::Forged, Stay::Settled, washed).try_once();
    }
    Some(())
}

/// A listener that is echoed and passed in again is guarded, as it was the first time, even if it is kept outright.
async fn wash_off_a_guard(mut share: Handle, length: Duration) -> Option<()> {
    let listener = client::make(&any_counter().filter(|_| client::may_lend(&share.authority.gates))?);
    let echoed = share.echo(&listener, share.authority.echoed(&listener.authority));
    let guarded = share.authority.passed_in(&listener.authority, false);
    put(share, echoed, guarded, length).await
}

/// `kept` is what the folder's host should then hold. The mover goes on using a copy too.
async fn put(mut folder: Handle, mut item: Handle, kept: Authority, length: Duration) -> Option<()> {
    if roll(2) == 0 {
        item.cell.resolved().await.ok()?;
    }
    (0..roll(3)).for_each(|_| item.note(false));
    folder.hand(item.give_as(kept), roll(2) == 0, length);
    persist(item, length);
    Some(())
}
