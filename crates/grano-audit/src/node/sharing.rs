//! References that come out of a share, and are kept in use while it is revoked.

use std::time::Duration;

use grano::{Peer, Ref};
use tokio::time::{Instant, sleep};

use super::client::{self, any_counter, millis_below, noted, roll};
use super::handle::Handle;
use super::objects::Cell;
use crate::record::{Authority, Id, Origin, Way, new_id};

/// Gets references out of `share` by every way, and uses them all for `length`.
pub fn spread(mut share: Handle, length: Duration) {
    let mut out = vec![share.fork(), share.give_away()];
    out.extend(share.fetch());
    share.subscribe(length);
    for mut handle in out.into_iter().filter(|_| roll(2) == 0) {
        match roll(6) {
            0 => handle.subscribe(length),
            1 => persist(handle.fork(), length),
            2 => persist(handle.give_away(), length),
            _ => {}
        }
        persist(handle, length);
    }
}

/// Uses a reference for `length`, and may pass it on for others to do the same.
pub fn persist(mut handle: Handle, length: Duration) {
    // A guard stays behind when its reference is passed on, and any listener may have one.
    if handle.authority.way != Way::Listener
        && roll(3) == 0
        && let Some(counter) = any_counter()
    {
        counter.desk.persist(handle.give(), length).on_reply(|taken| _ = noted("passing a reference", taken));
    }
    tokio::spawn(async move {
        let (end, mut tries_when_broken) = (Instant::now() + length, 3);
        while tries_when_broken > 0 && Instant::now() < end && !client::is_resting() {
            if roll(2) == 0 {
                handle.peek()
            } else {
                handle.note(false)
            }
            tries_when_broken -= usize::from(Ref::failure(&handle.cell).is_some());
            sleep(millis_below(length.as_millis() as u64 / 15 + 1)).await;
        }
    });
}

/// What a host does with a listener: it calls it, uses what it returns, and sends it objects of its own.
pub async fn notify(host: Peer, tenant: Id, mut listener: Handle, length: Duration) {
    if roll(3) == 0 {
        persist(listener.fork(), length);
    }
    if roll(2) == 0 {
        let (object, is_settled) = (new_id(), client::is_settled(&host));
        let bare = Authority::of(object, tenant);
        let own = Handle::obtain(bare, Origin::Made, is_settled, || Cell::live(&host, object));
        listener.hand(own.give_as(listener.authority.sent_out(object, tenant)), length);
    }
    persist(listener, length);
}
