//! The other side of a session, as the sender of its messages. They end with the session, as a native peer's do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use event_listener::Event;
use grano_proto::OTHERS_PATIENCE;
use grano_vat::relay::{self, FarHost, Hearing, Lineup, notify_all, until};
use grano_vat::wire::{ObjectId, PartyId};
use grano_vat::{Cap, Error, Payload, Resolver, Responder, Result, Time, Vat};
use parking_lot::Mutex;

const NOT_READ: &str = "a refusal was not read in time";

/// Its messages are numbered, and those that start at an object are always the first so many.
#[derive(Default)]
pub struct Party {
    /// Absent if its wire cannot show what it has heard. Nothing then waits for that.
    id: Option<PartyId>,
    standing: Mutex<Standing>,
    /// Why it has been cut off from any object, if its session has yet to end.
    gap: OnceLock<String>,
    changed: Event,
}

#[derive(Default)]
struct Standing {
    next: u64,
    /// The first message that may not start.
    cut: Option<u64>,
    /// The same for single objects on this node.
    cuts: BTreeMap<ObjectId, u64>,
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

/// A reference, and the promise that becomes it once the messages ahead have started.
type Gift = (Cap, Resolver);

fn lost_gift() -> Error {
    Error::not_delivered("the giver's earlier messages on this reference were lost")
}

fn refused(why: &Error) -> String {
    format!("a one-way message was refused: {}", why.message())
}

impl Party {
    /// One whose wire can show what it has [heard](Party::heard). The default's cannot.
    pub fn that_confirms(vat: &Vat) -> Arc<Party> {
        vat.add_party(|id| Party { id: Some(id), ..Party::default() })
    }

    /// The number that its next message will have.
    pub fn next_number(&self) -> u64 {
        self.standing.lock().next
    }

    /// Sends its next message. An error, which also goes to `responder`, means that it was not queued.
    pub fn send(self: &Arc<Self>, target: &Cap, payload: Payload, responder: Responder) -> Result<()> {
        let mut standing = self.standing.lock();
        let number = standing.next;
        standing.next += 1;
        standing.waiting.insert(number);
        if !responder.wants_reply() {
            standing.waiting_sends.insert(number);
            standing.last_send = Some(number);
        }
        drop(standing);
        target.relay(self.clone(), number, payload, responder)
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

    /// It has heard that these calls were [refused](Party::refuse).
    pub fn heard(&self, numbers: &[u64], vat: &Vat) {
        let (now, mut standing) = (vat.now(), self.standing.lock());
        numbers.iter().for_each(|number| _ = standing.unheard.remove(number));
        let (total, since) = standing.held_others;
        standing.held_others = (total + since.map_or(Duration::ZERO, |since| now - since), None);
        let far: Vec<_> = numbers.iter().filter_map(|number| standing.unheard_far.remove(number)).collect();
        drop(standing);
        far.into_iter().for_each(|tell| tell(Hearing::Heard));
        vat.resume_parties();
    }

    /// It is passing on a reference that it has from this node. Whoever gets that may not overtake its messages.
    pub fn pass_on(&self, cap: &Cap, vat: &Vat) {
        if !cap.is_pending() {
            if self.has_waiting() {
                cap.note_passed_by(self);
            }
            return;
        }
        let mut standing = self.standing.lock();
        standing.last_promise = standing.next;
        // Calls that wait until its replies have left must now go on.
        if standing.unsent.1 {
            drop(standing);
            vat.resume_parties();
        }
    }

    /// `cap`, once the messages that wait at its object have started. It breaks if they never will.
    ///
    /// They may have been forwarded for whoever gets it, whose later messages would then hide their loss.
    pub fn behind_messages(&self, cap: Cap) -> Cap {
        let Some(object) = cap.local_id() else { return cap };
        let mut standing = self.standing.lock();
        let is_cut_off = standing.cut.is_some() && (self.gap.get().is_some() || !standing.has_left);
        if is_cut_off || standing.cuts.contains_key(&object) {
            return Cap::broken(lost_gift());
        }
        let Some(last) = standing.last_queued(object, u64::MAX) else { return cap };
        // So that a goodbye does not drop them.
        standing.last_send = standing.last_send.max(Some(last));
        // Its caller may be the very method that those are behind.
        let (promise, resolver) = Cap::promised_gift();
        standing.gifts.entry(last).or_default().push((cap, resolver));
        promise
    }

    /// Counts a reply until the result is dropped. While those take more than `room`, its calls wait at their objects.
    pub fn count_unsent(self: &Arc<Self>, bytes: usize, room: usize, vat: &Arc<Vat>) -> Box<dyn Send + Sync> {
        let (unsent, is_choked) = &mut self.standing.lock().unsent;
        *unsent += bytes;
        *is_choked |= *unsent > room;
        Box::new(scopeguard::guard((self.clone(), vat.clone()), move |(party, vat)| {
            if party.remove_unsent(bytes, room) {
                vat.resume_parties_soon();
            }
        }))
    }

    /// Returns whether its calls may go on again.
    fn remove_unsent(&self, bytes: usize, room: usize) -> bool {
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

    /// Whether any of its one-way messages waits on this node.
    pub fn has_waiting_sends(&self) -> bool {
        !self.standing.lock().waiting_sends.is_empty()
    }

    /// The number of the first one-way message that waits on this node, unless it is behind a gap.
    pub fn first_send_to_start(&self) -> Option<u64> {
        let standing = self.standing.lock();
        standing.waiting_sends.first().copied().filter(|&first| standing.admit(first).is_ok())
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

    /// That one-way message was not queued. Later ones to other objects still start, until the party can be told.
    pub fn leave_gap_at(&self, target: &Cap, number: u64, why: &Error) {
        match target.local_id() {
            Some(object) => _ = self.standing.lock().cuts.entry(object).or_insert(number),
            None if target.failure().is_some() => {}
            // Another node could not tell which of the later ones to drop.
            None => return self.cut_from(number, refused(why)),
        }
        self.gap.get_or_init(|| refused(why));
        notify_all(&self.changed);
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
        let (gifts, is_good) = (self.gifts.remove(&number)?, self.admit_at(object, number).is_ok());
        let Some(earlier) = self.last_queued(object, number).filter(|_| is_good) else {
            return Some((gifts, is_good));
        };
        self.gifts.entry(earlier).or_default().extend(gifts);
        None
    }

    fn is_seen_out(&self) -> bool {
        self.cut.is_some_and(|cut| self.waiting.first().is_none_or(|&first| first >= cut))
    }

    fn admit_at(&self, object: ObjectId, number: u64) -> Result<()> {
        match self.cuts.get(&object).is_some_and(|&cut| number >= cut) {
            true => Err(Error::not_delivered("an earlier one-way message to this object was lost")),
            false => self.admit(number),
        }
    }

    fn admit(&self, number: u64) -> Result<()> {
        match self.cut.is_some_and(|cut| number >= cut) {
            true => Err(Error::not_delivered("the caller's session has ended")),
            false => Ok(()),
        }
    }
}

impl Party {
    /// Others would wait behind this message. It fails, and cuts the party off, once they have done so for too long.
    fn hold_others(&self, number: u64, now: Time) -> Result<()> {
        let mut standing = self.standing.lock();
        let (total, since) = &mut standing.held_others;
        let is_too_long = *total + (now - *since.get_or_insert(now)) > OTHERS_PATIENCE;
        drop(standing);
        if is_too_long {
            self.cut_from(number, NOT_READ.into());
        }
        self.standing.lock().admit(number)
    }
}

impl relay::Party for Party {
    fn id(&self) -> Option<PartyId> {
        self.id
    }

    fn enter_queue(&self, number: u64, object: ObjectId) {
        self.standing.lock().queued.insert((object, number));
    }

    fn clear(&self, number: u64, lineup: &mut Lineup<'_>) -> Result<bool> {
        let standing = self.standing.lock();
        standing.admit_at(lineup.object(), number)?;
        let follows_refusal =
            !standing.has_left && standing.unheard.first().is_some_and(|&first| first < number);
        let is_choked =
            standing.unsent.1 && standing.cut.is_none() && !standing.waiting_sends.contains(&number);
        // Anybody may have been given its object since, as that promise.
        let precedes_promise = number < standing.last_promise;
        drop(standing);
        // A relay's own messages to its proxies count on passing no party's.
        if !follows_refusal && !is_choked || lineup.is_for_relay() {
            return Ok(true);
        } else if !follows_refusal {
            // Nobody else waits for a party to read its replies, nor does a stop or a move.
            return Ok(precedes_promise
                || lineup.is_draining
                || lineup.follows_aside
                || lineup.has_followers());
        }
        if precedes_promise {
            self.hold_others(number, lineup.now)?;
            lineup.hold_everybody();
        } else if !lineup.follows_aside && lineup.hold_followers() {
            self.hold_others(number, lineup.now)?;
        }
        Ok(false)
    }

    fn admit_out(&self, number: u64) -> Result<()> {
        let mut standing = self.standing.lock();
        standing.admit(number)?;
        if standing.waiting_sends.contains(&number) {
            standing.last_send_out = standing.last_send_out.max(Some(number));
        }
        Ok(())
    }

    fn end_wait(&self, number: u64, object: Option<ObjectId>) -> Vec<(Cap, Resolver)> {
        let mut standing = self.standing.lock();
        standing.waiting.remove(&number);
        standing.waiting_sends.remove(&number);
        if standing.waiting.is_empty() {
            standing.held_others = Default::default();
        }
        let is_awaited = standing.is_seen_out();
        let (gifts, is_good) =
            object.and_then(|object| standing.leave_queue(object, number)).unwrap_or_default();
        drop(standing);
        if is_awaited {
            notify_all(&self.changed);
        }
        if is_good {
            gifts
        } else {
            gifts.into_iter().map(|gift| (Cap::broken(lost_gift()), gift.1)).collect()
        }
    }

    fn note_far_failure(&self, number: u64, tell: FarHost, error: &Error) {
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

    fn leave_gap(&self, number: u64, why: &Error) {
        self.cut_from(number, refused(why));
    }

    fn lose(&self, number: u64, why: &Error) {
        if !self.standing.lock().has_left {
            self.leave_gap(number, why);
        }
    }

    fn cut_off_as_deaf(&self) -> bool {
        let is_cut = !self.standing.lock().has_left;
        if is_cut {
            self.cut_from(0, NOT_READ.into());
        }
        is_cut
    }

    fn may_have_sends(&self) -> bool {
        let standing = self.standing.lock();
        !standing.has_left || !standing.waiting_sends.is_empty()
    }
}
