//! What a node does after its drain: delivering what it has sent, and dropping what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use event_listener::Event;
use grano_proto::{LONGEST_LEAVE, PeerId};
use grano_wire::{PublicKey, Time};
use parking_lot::Mutex;

use crate::gate::tenure::Errand;
use crate::owed::{Callbacks, Reach};
use crate::peer::Peer;
use crate::run::Tenant;
use crate::vat::Vat;
use crate::wait::{notify_all, until};

/// See `drain::leaving`.
#[derive(Default)]
pub(crate) struct Stopping {
    pub began: OnceLock<Time>,
    /// When the node must have left its links. It is set at the cut.
    pub deadline: OnceLock<Time>,
    pub has_committed: AtomicBool,
    /// Each [`Errand`](crate::Errand) is a copy of one of these.
    pub errands: Arc<()>,
    pub other_wires: Arc<()>,
    /// The peers that have senders on those.
    pub relays: Mutex<BTreeSet<PeerId>>,
    /// See [`Peer::note_unconfirmed`].
    pub unconfirmed: Mutex<BTreeMap<PublicKey, usize>>,
    pub callbacks: Arc<Callbacks>,
    /// A drain has gone on to its next step.
    pub changed: Event,
}

/// How long the tasks of a node that has closed have to tell of its breaks.
const FOR_BREAKS: Duration = Duration::from_millis(250);
/// The longest that a node spends on dropping its objects.
const LONGEST_CLEARANCE: Duration = Duration::from_secs(20);

impl Vat {
    /// Counts as owed work of the node's, which a stop waits for while it serves, until the result is dropped.
    pub fn owe(&self) -> impl Send + use<> {
        self.lock().host.owed.tokens.token(Reach::Nobody, None)
    }

    /// Says that a stop has begun, though it may not yet be draining.
    pub fn announce_stop(&self) {
        self.stopping.began.get_or_init(|| self.now());
        notify_all(&self.stopping.changed);
    }

    /// Whether that has been said.
    pub fn is_stopping(&self) -> bool {
        self.stopping.began.get().is_some()
    }

    /// Whether any tenant has had an object whose references may follow it.
    pub fn has_followers(&self) -> bool {
        self.peers().iter().any(|peer| peer.has_followers.load(SeqCst))
    }

    /// Whether the node is stopping, unless it has no work that needs its ledgers.
    pub fn outlook(&self) -> Option<bool> {
        let is_stopping = self.is_stopping();
        // The holders of its followers may send at any moment, until its own stop has shut them.
        let is_behind =
            |peer: &Arc<Peer>| peer.has_followers.load(SeqCst) || peer.owed.tokens.count(|_| true) > 0;
        let has_work = is_stopping || self.has_errands() || self.peers().iter().any(is_behind);
        (has_work && !self.stopping.has_committed.load(SeqCst)).then_some(is_stopping)
    }

    /// Whether any one-way message waits on a promise.
    pub fn has_parked_sends(&self) -> bool {
        self.rounds.has_promised()
    }

    /// See [`Errand`].
    pub fn errand(&self) -> Errand {
        Errand(self.stopping.errands.clone())
    }

    /// Whether there is any.
    pub(super) fn has_errands(&self) -> bool {
        // Either this sees a new errand, or its owner sees that the node has stopped.
        std::sync::atomic::fence(SeqCst);
        Arc::strong_count(&self.stopping.errands) > 1
    }

    /// Whether a stop has made its cut. An errand that is taken after this has been seen is not waited for.
    pub fn has_stopped_work(&self) -> bool {
        std::sync::atomic::fence(SeqCst);
        self.stopping.deadline.get().is_some()
    }

    /// For connections of another protocol. Once its work has stopped, the node stays until the result is dropped.
    pub fn other_wire(&self) -> Errand {
        Errand(self.stopping.other_wires.clone())
    }

    /// Completes when a stop begins.
    pub async fn until_stopping(&self) {
        until(&self.stopping.changed, || self.stopping.began.get().is_some()).await;
    }

    /// Completes at its cut.
    pub async fn until_work_stopped(&self) {
        until(&self.stopping.changed, || self.has_stopped_work()).await;
    }

    /// How long a node that has made its cut may go on delivering.
    pub fn time_to_leave(&self) -> Duration {
        self.stopping.deadline.get().map_or(LONGEST_LEAVE, |&deadline| deadline - self.now())
    }

    /// Makes a stop's cut, and returns when the node must have left. A long drain leaves less time for that.
    pub(super) fn cut(&self) -> Time {
        let now = self.now();
        let began = *self.stopping.began.get_or_init(|| now);
        let deadline =
            *self.stopping.deadline.get_or_init(|| (began + LONGEST_LEAVE).max(now + LONGEST_LEAVE / 4));
        std::sync::atomic::fence(SeqCst);
        deadline
    }

    /// Begins to [leave](Self::leave), except that the node's `own` peer goes on talking to `members`, so
    /// that a keeper still hears of a guest's removal.
    ///
    /// Call the result now and then, until it says that nothing of the guests' has yet to start, or that the time is up.
    pub fn linger(
        self: &Arc<Self>,
        own: &Peer,
        members: Vec<PublicKey>,
        guests: Vec<Arc<Peer>>,
    ) -> impl FnMut() -> bool + Send + use<> {
        let limit = self.cut();
        let mut tenants = self.peers();
        tenants.retain(|peer| peer.id != own.id);
        let (vat, ids) = (self.clone(), guests.iter().map(|guest| guest.id).collect::<BTreeSet<_>>());
        let mut state = self.lock_all();
        state.leave_all_but(own.id, members);
        state.sends_of(|peer| ids.contains(&peer), true);
        drop(state);
        move || {
            // Two nodes that linger together must not each wait for messages that the other will never start.
            tenants.iter().for_each(|peer| peer.empty_mailbox());
            let has_unsent = guests
                .iter()
                .any(|guest| !guest.is_removed() && guest.owed.tokens.count(|it| it.reach.is_promised()) > 0);
            let mut state = vat.lock();
            let mut sends = state.sends_of(|peer| ids.contains(&peer), false);
            let has_forwards = state.has_far_forwards(|peer| ids.contains(&peer));
            state.have_started(&mut sends) && !has_unsent && !has_forwards || vat.now() >= limit
        }
    }

    /// Whether every link has ended and no more is needed, or the shutdown has taken all its time.
    pub fn has_left(&self) -> bool {
        let state = self.lock();
        let is_delivering = Arc::strong_count(&self.stopping.other_wires) > 1 && self.has_stopped_work();
        state.has_left() && !is_delivering || self.stopping.deadline.get().is_some_and(|&it| self.now() > it)
    }

    /// [Closes](Self::close) a node that has left, and has its jobs drop every object that the program does not hold.
    ///
    /// Call the result now and then, until it says that this is over.
    pub fn clear_out(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        self.close();
        let (vat, began, mut before) = (self.clone(), self.now(), None);
        move || {
            let waited = vat.now() - began;
            if !vat.are_tasks_cancelled() {
                if vat.is_fenced() && !vat.workers.iter().any(|it| vat.has_jobs_at(it))
                    || waited >= FOR_BREAKS
                {
                    vat.cancel_tasks();
                }
                return false;
            }
            let objects = vat.objects_at_rest().filter(|_| !vat.lock().drop_exports());
            // A cycle may be held by another's garbage, so passes go on until one frees nothing.
            if objects.is_some() && std::mem::replace(&mut before, objects) == objects {
                return true;
            } else if objects.is_some() {
                vat.collect_cycles_now();
            }
            waited >= LONGEST_CLEARANCE
        }
    }

    /// How many objects the node hosts, if it has no job that could drop one.
    fn objects_at_rest(&self) -> Option<usize> {
        let is_collecting = self.books.lock().next_pass == Time::NEVER;
        let state = self.lock_all();
        // A method that blocks its thread has had its time, and may keep the rest of its peer's work waiting.
        let is_at_rest =
            |it: &Tenant| it.starting > 0 || it.running == 0 && it.remains.is_empty() && it.tasks.is_empty();
        let is_at_rest = state.tenants().all(is_at_rest)
            && state
                .states()
                .all(|it| it.host.inbox.is_empty() && it.host.effects.is_empty() && !it.has_chores());
        let peers: Vec<_> = state.host.peers().collect();
        drop(state);
        (is_at_rest && !is_collecting).then(|| peers.iter().map(|peer| peer.objects.load(Relaxed)).sum())
    }
}
