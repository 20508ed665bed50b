//! References that come out of a share, and are kept in use while it is revoked.

use std::time::Duration;

use grano::{Peer, Promise, Ref};
use tokio::time::{Instant, sleep};

use super::client::{self, Counter, any_counter, millis_below, noted, roll};
use super::handle::{Handle, log_answer};
use super::objects::{Cell, Desk};
use super::{moving, polls};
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
    match roll(4) {
        0 => _ = share_on(&mut share, length),
        1 => {
            if let Some(reopened) = client::any_pass().and_then(|pass| share.reopen(pass)) {
                persist(reopened, length);
            }
        }
        _ => {
            let polled = if roll(2) == 0 { share.fetch() } else { None };
            polls::entrust(polled.unwrap_or_else(|| share.fork()), length);
        }
    }
    if roll(2) == 0 && share.authority.gates.iter().all(|gate| gate.is_membrane) {
        tokio::spawn(moving::rearrange(share, length));
    }
}

/// Shares of shares: host after host adds a gate of its own, and returns the next one's object.
fn share_on(share: &mut Handle, length: Duration) -> Option<()> {
    let mut link = share.fetch()?;
    for _ in 0..=roll(3) {
        let lifetime = (roll(2) == 0).then(|| millis_below(length.as_millis() as u64 + 1));
        let next = link.borrow_for(lifetime).fetch().or_else(|| link.fetch());
        persist(link, length);
        link = next?;
    }
    persist(link, length);
    Some(())
}

/// Queues writes behind slow calls, so that a revocation which follows finds them at their host.
pub fn pile_up(mut busy: Handle) {
    for _ in 0..8 {
        busy.linger();
        (0..4).for_each(|_| busy.note(false));
    }
    busy.hurry();
    busy.cancel();
}

/// Uses a reference for `length`, and may pass it on for others to do the same.
pub fn persist(handle: Handle, length: Duration) {
    // What is guarded cannot be passed on, and any listener may be.
    if handle.authority.way != Way::Listener
        && roll(3) == 0
        && let Some(counter) = any_counter()
    {
        counter.desk.persist(handle.give(), length).on_reply(|taken| _ = noted("passing a reference", taken));
    }
    keep_using(handle, length);
}

/// The same for an argument of a call that may have come through a share, and so may be guarded.
pub fn take_in(handle: Handle, length: Duration) {
    match handle.authority.way {
        Way::Moved | Way::SentToListener => persist(handle, length),
        _ => keep_using(handle, length),
    }
}

fn keep_using(mut handle: Handle, length: Duration) {
    tokio::spawn(async move {
        let (end, mut tries_when_broken) = (Instant::now() + length, 3);
        let is_busy = !handle.authority.is_saved
            && roll(if handle.authority.way == Way::Listener { 10 } else { 60 }) == 0;
        while is_busy && Instant::now() < end && !client::is_resting() && queue_slow_calls(&mut handle).await
        {
        }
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

/// While this is repeated, whatever ends the reference finds a call waiting at its host. Returns whether it works.
async fn queue_slow_calls(handle: &mut Handle) -> bool {
    (0..3).for_each(|_| handle.linger());
    let stamp = handle.stamp(true);
    let answer = handle.cell.peek(stamp).await;
    let works = answer.is_ok();
    log_answer(stamp, answer);
    works
}

/// What a host does with a listener: it calls it, uses what it returns, and sends it objects.
pub async fn notify(host: Peer, tenant: Id, mut listener: Handle, length: Duration) {
    if roll(3) == 0 {
        persist(listener.fork(), length);
    }
    if roll(4) == 0 && !listener.authority.guards.is_empty() {
        pass_on_what_came_in(&host, tenant, &listener);
    }
    if roll(2) == 0 {
        let (object, stay) = (new_id(), client::stay_of(&host));
        let other = any_counter().filter(|_| roll(2) == 0 && client::may_lend(&listener.authority.guards));
        let tenant = other.as_ref().map_or(tenant, |other| other.tenant);
        let news = Handle::obtain(Authority::of(object, tenant), Origin::Made, stay, || match other {
            Some(other) => host.open::<Desk>(&other.ticket).make(object).into_ref(),
            None => Cell::live(&host, object),
        });
        listener.hand(news.give_as(listener.authority.sent_out(object, tenant)), false, length);
    }
    persist(listener, length);
}

/// A guarded reference is no argument for a third tenant, and nor is a promise that settles on it.
fn pass_on_what_came_in(host: &Peer, tenant: Id, listener: &Handle) {
    let is_third = |other: &Counter| ![tenant, listener.authority.tenant].contains(&other.tenant);
    let Some(other) = any_counter().filter(is_third) else { return };
    let (promise, resolver) = Promise::<Cell>::pending();
    let cell = if roll(2) == 0 { promise.into_ref() } else { listener.cell.clone() };
    drop(host.open::<Desk>(&other.ticket).sample(listener.smuggle(cell)));
    resolver.resolve(Ok(listener.cell.clone()));
}
