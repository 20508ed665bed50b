//! Output that waits for a save which cannot be made yet, because memory holds a waiting method's half change.

use std::collections::VecDeque;
use std::future::pending;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;
use std::time::{Duration, Instant};

use grano_vat::turn::{self, Lanes, Output};
use grano_vat::{Pause, WeakCap};

use super::outbox::stopped;
use super::overlap::Overlap;
use super::parcel::{Parcel, Stake};
use super::within;

/// The method that is halfway may be waiting for one of the answers, so after this they fail.
const LIMIT: Duration = Duration::from_secs(10);
/// How long the object takes messages between two pauses.
const SLICE: Duration = Duration::from_millis(20);
/// With this much held, the object takes no more messages.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Deferral {
    /// In order. Nobody is waiting for the first `overdue` of them any more.
    held: Vec<Held>,
    overdue: usize,
    /// Of the rest.
    bytes: usize,
    lanes: Lanes,
    /// Whether any of it is a one-way message's work.
    pub has_one_way: bool,
    parked: VecDeque<Parked>,
    /// Whether another method has got halfway since this was last looked at.
    is_prolonged: bool,
    object: Option<WeakCap>,
    /// How often the object has been paused to make a moment for the save, and when the present slice or pause ends.
    pauses: u32,
    next_change: Option<Instant>,
    pause: Option<Pause>,
    while_full: Option<Pause>,
}

struct Held {
    parcel: Parcel,
    since: Instant,
    /// The code that made it has not ended, and may be waiting for its calls.
    is_waiting: bool,
}

/// A late answer that has been woken.
struct Parked {
    stake: Arc<Stake>,
    task: Waker,
    since: Instant,
}

impl Deferral {
    pub fn hold(&mut self, parcel: Parcel, is_waiting: bool) {
        self.lanes.add(&parcel.output);
        self.bytes += parcel.output.bytes();
        self.has_one_way |= parcel.is_of_one_way();
        self.held.push(Held { parcel, since: Instant::now(), is_waiting });
        if self.bytes > MAX_BYTES && self.while_full.is_none() {
            self.while_full = self.pause_object();
        }
    }

    /// Takes out and holds whatever would pass a held message.
    pub fn hold_behind(&mut self, parcel: &mut Parcel) {
        let behind = self.lanes.take_behind(&mut parcel.output);
        if !behind.is_empty() {
            self.hold(parcel.with(behind), true);
        }
    }

    /// Wakes a late answer again when this ends.
    pub fn park(&mut self, stake: &Arc<Stake>, task: &Waker) {
        if !stake.is_parked.swap(true, Relaxed) {
            self.parked.push_back(Parked { stake: stake.clone(), task: task.clone(), since: Instant::now() });
        }
    }

    pub fn prolong(&mut self) {
        self.is_prolonged = true;
        self.find_object();
    }

    /// Only a method's own step knows the object.
    fn find_object(&mut self) {
        self.object = self.object.take().or_else(|| turn::this()?.downgrade());
    }

    fn pause_object(&mut self) -> Option<Pause> {
        self.find_object();
        self.object.as_ref()?.upgrade()?.pause()
    }

    /// Returns all that is held, in order.
    pub fn end(mut self) -> impl Iterator<Item = Parcel> {
        // Or a stream of methods could keep the late answers parked for ever.
        let precedence = (!self.parked.is_empty()).then(|| self.pause_object()).flatten().map(Arc::new);
        for Parked { stake, task, .. } in self.parked {
            stake.precedence.lock().clone_from(&precedence);
            stake.is_parked.store(false, Relaxed);
            task.wake();
        }
        self.held.into_iter().map(|Held { parcel, .. }| {
            parcel.stake.iter().for_each(|stake| stake.is_deferred.store(false, Relaxed));
            parcel
        })
    }

    /// While changes keep overlapping there is no moment to save at, so this pauses the object to make one.
    /// The methods that are halfway may need it to take a message, so each pause ends, and the next is longer.
    fn hasten(&mut self, now: Instant) {
        if self.next_change.is_none_or(|next| now >= next) {
            let pauses = take(&mut self.is_prolonged) && self.pause.is_none();
            self.pause = pauses.then(|| self.pause_object()).flatten();
            self.pauses += u32::from(pauses);
            self.next_change = pauses.then(|| now + (SLICE * 2u32.saturating_pow(self.pauses)).min(LIMIT));
        }
    }

    /// Fails what has been awaited for too long. The rest stays: its changes stand, and go with the next save.
    fn take_overdue(&mut self, now: Instant, mut fail: impl FnMut(Parcel)) {
        let why = "a method has been halfway through a change for 10 s";
        while let Some(held) = self.held.get_mut(self.overdue).filter(|held| now >= held.since + LIMIT) {
            self.bytes -= held.parcel.output.bytes();
            self.overdue += 1;
            fail(held.parcel.take_overdue(held.is_waiting, why));
        }
        while let Some(Parked { stake, task, .. }) = self.parked.pop_front_if(|it| now >= it.since + LIMIT) {
            stake.is_overdue.store(true, Relaxed);
            fail(Parcel::new(Output::default(), Some(stake)).take_overdue(false, why));
            task.wake();
        }
        if self.overdue > self.held.len() / 2 {
            let (rest, mut index) = (self.held.len() - self.overdue, 0..);
            self.held.retain(|held| index.next() >= Some(self.overdue) || !held.parcel.output.is_empty());
            self.overdue = self.held.len() - rest;
        }
        self.while_full.take_if(|_| self.bytes <= MAX_BYTES);
    }
}

/// Starts the task that looks after the object's deferrals, for as long as it has one.
pub(super) fn keep_time(overlap: &Arc<Overlap>) {
    let (peer, errand) = (overlap.outbox.peer.clone(), overlap.outbox.term.tenure.errand());
    let overlap = scopeguard::guard(overlap.clone(), abandon);
    peer.spawn(async move {
        let _errand = errand;
        while tick(&overlap) {
            within(&overlap.outbox.tenant.services().runtime, SLICE, pending::<()>()).await;
        }
        scopeguard::ScopeGuard::into_inner(overlap);
    });
}

fn tick(overlap: &Arc<Overlap>) -> bool {
    let (mut turn, now) = (overlap.enter(), Instant::now());
    if let Some(deferral) = &mut turn.deferral {
        deferral.hasten(now);
        deferral.take_overdue(now, |parcel| overlap.outbox.queue(parcel));
    }
    let goes_on = turn.deferral.is_some();
    turn.is_timed = goes_on;
    turn.leave();
    goes_on
}

/// For when the peer's tasks have stopped, and so no save will come.
fn abandon(overlap: Arc<Overlap>) {
    let deferral = overlap.enter().deferral.take();
    for parcel in deferral.into_iter().flat_map(|deferral| deferral.end()) {
        parcel.let_out(&overlap.outbox.peer, Some(stopped()));
    }
}
