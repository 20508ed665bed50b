//! A party on another wire, whose messages a relay passes on. They end with its session, as a native peer's do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use event_listener::Event;
use grano_proto::OTHERS_PATIENCE;
use grano_wire::{Error, ObjectId, PartyId, Result, Time};
use parking_lot::Mutex;

use crate::flat;
use crate::wait::{notify_all, until};

const NOT_READ: &str = "a refusal was not read in time";

/// One session on that wire. Its messages are numbered, and those that start are always the first so many.
///
/// Its relay slows it down and pays for what waits, so none of its calls is refused for its ration.
#[derive(Default)]
pub struct Party {
    /// Absent if its wire cannot show what it has heard. Nothing then waits for that.
    id: Option<PartyId>,
    standing: Mutex<Standing>,
    /// Why it has been cut off, if its session has yet to end.
    gap: OnceLock<String>,
    changed: Event,
}

#[derive(Default)]
struct Standing {
    next: u64,
    /// The first message that may not start.
    cut: Option<u64>,
    /// The one-way messages that wait on this node, the last of all, and the last that has left for another.
    waiting_sends: BTreeSet<u64>,
    last_send: Option<u64>,
    last_send_out: Option<u64>,
    /// All its messages that wait on this node.
    waiting: BTreeSet<u64>,
    /// Those that are in mailboxes, and the references that it has given away behind them.
    queued: BTreeSet<(ObjectId, u64)>,
    gifts: BTreeMap<u64, Vec<Gift>>,
    /// The bytes of its large replies that have yet to leave, and whether those are too many.
    unsent: (usize, bool),
    /// Its refused calls, until it has heard of them. A break could take the refusal and leave a gap that it cannot see.
    unheard: BTreeSet<u64>,
    /// Those of them that other nodes refused, which hold its later messages too.
    unheard_far: BTreeMap<u64, FarHost>,
    has_ended: bool,
    has_left: bool,
    /// It has passed on a promise behind the messages before this one. That could stand for any object.
    last_promise: u64,
    /// For how long it has held others up since it last had nothing waiting, and from when it is doing so now.
    held_others: (Duration, Option<Time>),
}

/// Tells the node that has failed a party's call what has come of that.
pub(crate) type FarHost = Box<dyn FnOnce(Hearing) + Send>;

pub(crate) enum Hearing {
    Heard,
    Never(PartyId),
}

/// A node's parties, as other nodes name them.
#[derive(Default)]
pub(crate) struct Parties {
    last: u32,
    all: BTreeMap<PartyId, Weak<Party>>,
}

impl Parties {
    pub fn add(&mut self) -> Arc<Party> {
        if self.last.is_multiple_of(256) {
            self.all.retain(|_, party| party.strong_count() > 0);
        }
        self.last = self.last.wrapping_add(1);
        let party = Arc::new(Party { id: Some(self.last.into()), ..Party::default() });
        self.all.insert(self.last.into(), Arc::downgrade(&party));
        party
    }

    pub fn has(&self, id: PartyId) -> bool {
        self.all.get(&id).is_some_and(|party| party.strong_count() > 0)
    }

    /// Returns false if it has gone, or said goodbye.
    pub fn cut_off(&self, id: PartyId) -> bool {
        let Some(party) = self.all.get(&id).and_then(Weak::upgrade) else { return false };
        let is_cut = !party.has_left();
        if is_cut {
            party.cut_from(0, NOT_READ.into());
        }
        flat::run(move || drop(party));
        is_cut
    }
}

/// A message's number among its party's, until it starts or leaves this node.
pub(crate) struct Slip {
    party: Arc<Party>,
    number: u64,
    /// Present once it is in a mailbox.
    object: Option<ObjectId>,
}

/// Is told that the messages ahead of it have started, or that they never will.
type Gift = Box<dyn FnOnce(Result<()>) + Send>;

fn lost_gift() -> Error {
    Error::not_delivered("the giver's earlier messages on this reference were lost")
}

impl Party {
    /// The number that its next message will have.
    pub fn next_number(&self) -> u64 {
        self.standing.lock().next
    }

    pub(crate) fn slip(self: &Arc<Self>, is_one_way: bool) -> Box<Slip> {
        let mut standing = self.standing.lock();
        let number = standing.next;
        standing.next += 1;
        standing.waiting.insert(number);
        if is_one_way {
            standing.waiting_sends.insert(number);
            standing.last_send = Some(number);
        }
        Box::new(Slip { party: self.clone(), number, object: None })
    }

    /// Its session has broken. None of its messages that are on this node will start.
    pub fn cut_off(&self) {
        self.standing.lock().cut = Some(0);
        self.end();
    }

    /// It will hear nothing more, so other nodes need wait no longer.
    fn end(&self) {
        let mut standing = self.standing.lock();
        standing.has_ended = true;
        let (unheard, has_left) = (std::mem::take(&mut standing.unheard_far), standing.has_left);
        drop(standing);
        unheard
            .into_values()
            .for_each(|tell| tell(self.id.filter(|_| !has_left).map_or(Hearing::Heard, Hearing::Never)));
        notify_all(&self.changed);
    }

    /// Another node has failed its call of that number, which it has yet to be told.
    pub(crate) fn note_far_failure(&self, number: u64, tell: FarHost, error: &Error) {
        // It may have been a refusal, until a revocation or a break took its place.
        if !error.is_refusal() {
            return tell(Hearing::Heard);
        }
        let mut standing = self.standing.lock();
        standing.unheard_far.insert(number, tell);
        if standing.has_ended {
            drop(standing);
            self.end();
        }
    }

    /// It has said goodbye. Its one-way messages still start, and so do the calls ahead of them, to leave no gap.
    pub fn leave(&self) {
        let mut standing = self.standing.lock();
        let first_unneeded = standing.last_send.map_or(0, |last| last + 1);
        standing.cut.get_or_insert(first_unneeded);
        standing.has_left = true;
        drop(standing);
        self.end();
    }

    /// Completes if its message of that number may no longer start.
    pub async fn dropped(&self, number: u64) {
        until(&self.changed, || self.standing.lock().admit(number).is_err()).await;
    }

    /// Its call of that number has been refused. Its later messages wait at their objects until it has heard so.
    pub fn refuse(&self, number: u64) {
        self.standing.lock().unheard.extend(self.id.map(|_| number));
    }

    pub(crate) fn note_heard(&self, numbers: &[u64], now: Time) {
        let mut standing = self.standing.lock();
        numbers.iter().for_each(|number| _ = standing.unheard.remove(number));
        let (total, since) = standing.held_others;
        standing.held_others = (total + since.map_or(Duration::ZERO, |since| now - since), None);
        let far: Vec<_> = numbers.iter().filter_map(|number| standing.unheard_far.remove(number)).collect();
        drop(standing);
        far.into_iter().for_each(|tell| tell(Hearing::Heard));
    }

    /// Returns whether calls may have been set aside until its replies have left. Now they must go on.
    pub(crate) fn note_promise_passed(&self) -> bool {
        let mut standing = self.standing.lock();
        standing.last_promise = standing.next;
        standing.unsent.1
    }

    /// If any of its messages wait at `object`, puts the gift that `make` gives behind them, and returns the rest.
    pub(crate) fn queue_gift<T>(
        &self,
        object: ObjectId,
        make: impl FnOnce() -> (T, Gift),
    ) -> Result<Option<T>> {
        let mut standing = self.standing.lock();
        if self.gap.get().is_some() || standing.cut.is_some() && !standing.has_left {
            return Err(lost_gift());
        }
        let Some(last) = standing.last_queued(object, u64::MAX) else { return Ok(None) };
        // So that a goodbye does not drop them.
        standing.last_send = standing.last_send.max(Some(last));
        let (rest, gift) = make();
        standing.gifts.entry(last).or_default().push(gift);
        Ok(Some(rest))
    }

    pub(crate) fn add_unsent(&self, bytes: usize, room: usize) {
        let (unsent, is_choked) = &mut self.standing.lock().unsent;
        *unsent += bytes;
        *is_choked |= *unsent > room;
    }

    /// Returns whether its calls may go on again.
    pub(crate) fn remove_unsent(&self, bytes: usize, room: usize) -> bool {
        let (unsent, is_choked) = &mut self.standing.lock().unsent;
        *unsent -= bytes;
        *unsent <= room / 2 && std::mem::take(is_choked)
    }

    /// Whether too many of its replies have yet to leave.
    pub fn is_behind(&self) -> bool {
        self.standing.lock().unsent.1
    }

    /// Whether any of its messages waits on this node.
    pub fn has_waiting(&self) -> bool {
        !self.standing.lock().waiting.is_empty()
    }

    pub(crate) fn has_left(&self) -> bool {
        self.standing.lock().has_left
    }

    pub(crate) fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// Whether any of its one-way messages waits on this node.
    pub fn has_waiting_sends(&self) -> bool {
        !self.standing.lock().waiting_sends.is_empty()
    }

    /// Completes when its session has ended, and nothing that is still to start waits on this node.
    pub async fn seen_out(&self) {
        until(&self.changed, || self.standing.lock().is_seen_out()).await;
    }

    /// Whether this call must start although the session has ended, since a one-way message follows it.
    pub fn is_followed(&self, number: u64) -> bool {
        let standing = self.standing.lock();
        standing.last_send_out > Some(number) || standing.admit(number).is_ok()
    }

    /// Its one-way message of that number is refused. Later ones must not hide that.
    pub fn leave_gap(&self, number: u64, why: &Error) {
        self.cut_from(number, format!("a one-way message was refused: {}", why.message()));
    }

    fn cut_from(&self, number: u64, why: String) {
        let mut standing = self.standing.lock();
        standing.cut = Some(standing.cut.map_or(number, |cut| cut.min(number)));
        drop(standing);
        self.gap.get_or_init(|| why);
        notify_all(&self.changed);
    }

    /// Completes if it has been cut off so as to leave no gap, with what it has yet to be told.
    pub async fn gap(&self) -> String {
        until(&self.changed, || self.gap.get().is_some()).await;
        self.gap.get().expect("just seen").clone()
    }
}

impl Standing {
    fn last_queued(&self, object: ObjectId, before: u64) -> Option<u64> {
        self.queued.range((object, 0)..(object, before)).next_back().map(|&(_, number)| number)
    }

    /// A message has left its mailbox. Returns the gifts that waited for nothing else, and whether they are good.
    fn leave_queue(&mut self, object: ObjectId, number: u64) -> Option<(Vec<Gift>, bool)> {
        self.queued.remove(&(object, number));
        let (gifts, is_good) = (self.gifts.remove(&number)?, self.admit(number).is_ok());
        let Some(earlier) = self.last_queued(object, number).filter(|_| is_good) else {
            return Some((gifts, is_good));
        };
        self.gifts.entry(earlier).or_default().extend(gifts);
        None
    }

    fn is_seen_out(&self) -> bool {
        self.cut.is_some_and(|cut| self.waiting.first().is_none_or(|&first| first >= cut))
    }

    fn admit(&self, number: u64) -> Result<()> {
        match self.cut.is_some_and(|cut| number >= cut) {
            true => Err(Error::not_delivered("the caller's session has ended")),
            false => Ok(()),
        }
    }
}

impl Slip {
    /// For a message that is about to start.
    pub fn admit(&self) -> Result<()> {
        self.party.standing.lock().admit(self.number)
    }

    pub fn enter_queue(&mut self, object: ObjectId) {
        self.object = Some(object);
        self.party.standing.lock().queued.insert((object, self.number));
    }

    /// Whether it is a call whose reply would join too many that have yet to leave.
    pub fn is_choked(&self) -> bool {
        let standing = self.party.standing.lock();
        standing.unsent.1 && standing.cut.is_none() && !standing.waiting_sends.contains(&self.number)
    }

    pub fn party_and_number(&self) -> (Arc<Party>, u64) {
        (self.party.clone(), self.number)
    }

    pub fn party_id(&self) -> Option<PartyId> {
        self.party.id
    }

    pub fn party_address(&self) -> usize {
        self.party.address()
    }

    /// Whether an earlier call was refused, and its party has yet to hear of that.
    pub fn follows_refusal(&self) -> bool {
        let standing = self.party.standing.lock();
        !standing.has_left && standing.unheard.first().is_some_and(|&first| first < self.number)
    }

    /// Whether anybody may have been given its object since, as a promise.
    pub fn precedes_promise(&self) -> bool {
        self.number < self.party.standing.lock().last_promise
    }

    /// Others would wait behind this message. It fails, and cuts the party off, once they have done so for too long.
    pub fn hold_others(&self, now: Time) -> Result<()> {
        let mut standing = self.party.standing.lock();
        let (total, since) = &mut standing.held_others;
        let is_too_long = *total + (now - *since.get_or_insert(now)) > OTHERS_PATIENCE;
        drop(standing);
        if is_too_long {
            self.party.cut_from(self.number, NOT_READ.into());
        }
        self.admit()
    }

    /// For one that is about to leave for another node.
    pub fn admit_out(&self) -> Result<()> {
        let mut standing = self.party.standing.lock();
        standing.admit(self.number)?;
        if standing.waiting_sends.contains(&self.number) {
            standing.last_send_out = standing.last_send_out.max(Some(self.number));
        }
        Ok(())
    }

    /// For a one-way message that is refused.
    pub fn leave_gap(&self, why: &Error) {
        self.party.leave_gap(self.number, why);
    }
}

impl Drop for Slip {
    fn drop(&mut self) {
        let mut standing = self.party.standing.lock();
        standing.waiting.remove(&self.number);
        standing.waiting_sends.remove(&self.number);
        if standing.waiting.is_empty() {
            standing.held_others = Default::default();
        }
        let is_awaited = standing.is_seen_out();
        let gifts = self.object.and_then(|object| standing.leave_queue(object, self.number));
        drop(standing);
        if let Some((gifts, is_good)) = gifts {
            flat::run(move || {
                gifts.into_iter().for_each(|gift| gift(is_good.then_some(()).ok_or_else(lost_gift)))
            });
        }
        if is_awaited {
            notify_all(&self.party.changed);
        }
    }
}
