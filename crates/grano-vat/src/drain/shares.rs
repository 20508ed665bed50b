//! One-way messages to other nodes' objects that pass a leaving tenant's gates. Its cut closes those wherever they are held.
//!
//! So the gates' maker has each holder shut their senders, and waits until all that those had accepted has started.
//! Its own work cannot be refused, so it asks them again when that has ended, and lends nothing meanwhile.
//! It does the same itself for its other tenants' objects.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_proto::{AwaitedHolder, HoldId, LinkId, SessionId, ShutFeeds, Stake};

use crate::cap::Cap;
use crate::gate::tenure::Tenure;
use crate::gate::{Gate, Gates};
use crate::owed::Extent;
use crate::vat::{Tables, Vat};
use crate::workers::Whole;

const REVIEW: Duration = Duration::from_millis(10);

/// A one-way message that has yet to start through held gates, until this is dropped.
pub(crate) struct ThroughGates(Gates);

/// The held gates that are shut. It is present while a task attends to them.
pub(crate) type ShutGates = Option<BTreeMap<HoldId, ShutGate>>;

/// The sessions whose recipients are awaited, each with the addresses of the gates that those were to get.
type Givers = BTreeMap<SessionId, BTreeSet<usize>>;

pub(crate) struct ShutGate {
    gate: Weak<Gate>,
    number: u64,
    /// The lanes behind it have been looked for.
    is_known: bool,
    /// Its maker has asked again, and those have yet to be awaited anew.
    is_again: bool,
    /// What its maker was last told.
    is_done: Option<bool>,
}

/// The maker.
impl Whole<'_> {
    /// Has the loans of every drain that is shutting shut, and no others. Returns those that `extent` waits for.
    pub(super) fn shut_loans_of(&mut self, extent: &Extent, anew: bool) -> BTreeSet<AwaitedHolder> {
        if !extent.is_stop() && !extent.reaches_elsewhere() {
            return BTreeSet::new();
        }
        let now = self.host.last_seen;
        self.shut_loans(|gate| extent.closes(gate) && !gate.is_closed() && !gate.has_failed(now), anew)
    }
}

impl Tables {
    /// For one of this node's own. One whose cut has been made stays shut until it is closed.
    #[inline]
    pub(crate) fn has_shut(&self, gate: &Gate) -> bool {
        self.drains.iter().any(|it| it.shuts_feeds && it.extent.closes(gate))
            || gate.tenures().any(|it| it.is_ended())
    }

    /// Whether a new loan of this gate must wait, since a drain would not hear of what was sent through it.
    pub(crate) fn has_stopped_lending(&self, gate: &Gate) -> bool {
        self.drains.iter().any(|it| it.has_asked_last && it.extent.closes(gate))
    }
}

impl Extent {
    fn closes(&self, gate: &Gate) -> bool {
        self.tenure()
            .is_none_or(|own| gate.tenures().any(|it| Arc::ptr_eq(it, own) || Arc::ptr_eq(it.whole(), own)))
    }
}

impl Vat {
    /// Shuts the lanes of the neighbours' objects that are behind the gates of `tenure`, while the result is kept.
    pub(super) fn shut_neighbours_lanes(
        self: &Arc<Self>,
        tenure: &Arc<Tenure>,
        extent: &Arc<Extent>,
    ) -> ShutFeeds {
        // First, so that an export is either seen below or born shut.
        tenure.shutters.fetch_add(1, SeqCst);
        let are_awaited = Arc::new(AtomicBool::new(tenure.guards_neighbours.load(SeqCst)));
        let (vat, tenure, extent, kept) =
            (self.clone(), tenure.clone(), extent.clone(), Arc::downgrade(&are_awaited));
        let shutting = async move {
            if tenure.guards_neighbours.load(SeqCst) {
                vat.shut_gated_lanes().await;
            }
            while let Some(are_awaited) = kept.upgrade() {
                let mut awaits_any = false;
                vat.lock().review_gated_lanes(|it| awaits_any |= extent.ends(it));
                are_awaited.store(awaits_any, SeqCst);
                drop(are_awaited);
                vat.sleep_until(vat.now() + REVIEW).await;
            }
            tenure.shutters.fetch_sub(1, SeqCst);
            while vat.lock().review_gated_lanes(|_| {}) {
                vat.sleep_until(vat.now() + REVIEW).await;
            }
        };
        self.spawn(shutting).detach();
        ShutFeeds { are_awaited: Some(are_awaited) }
    }

    /// Waits for those who have lately been handed another node's object through the gates that `extent` has just shut.
    pub(super) fn await_recipients_of(self: &Arc<Self>, extent: &Arc<Extent>) -> ShutFeeds {
        if !(extent.reaches_elsewhere() || extent.is_stop() && !self.gate_names.lock().is_empty()) {
            return ShutFeeds::default();
        }
        let are_awaited = Arc::new(AtomicBool::new(true));
        let (vat, extent, told) = (self.clone(), extent.clone(), are_awaited.clone());
        let waiting = async move {
            let mut givers = vat.await_recipients_through(|gate| !gate.is_held() && extent.closes(gate));
            while vat.review_givers(&mut givers) {
                vat.sleep_until(vat.now() + REVIEW).await;
            }
            told.store(false, SeqCst);
        };
        self.spawn(waiting).detach();
        ShutFeeds { are_awaited: Some(are_awaited) }
    }

    fn await_recipients_through(&self, is_meant: impl Fn(&Arc<Gate>) -> bool) -> Givers {
        let (mut givers, found) = (Givers::new(), self.lock().await_recipients_through(is_meant));
        for (gate, session) in found {
            givers.entry(session).or_default().insert(Arc::as_ptr(&gate).addr());
        }
        givers
    }

    /// Returns whether any is left.
    fn review_givers(&self, givers: &mut Givers) -> bool {
        givers.retain(|&session, _| self.lock().is_recounting(session));
        !givers.is_empty()
    }

    async fn shut_gated_lanes(&self) {
        let mut go_on = self.lock().shut_gated_lanes();
        while go_on(&mut self.lock()) {
            futures_lite::future::yield_now().await;
        }
    }
}

impl Cap {
    /// For a local object that is exported.
    #[inline]
    pub(crate) fn is_behind_shut_gate(&self) -> bool {
        let Some((_, host)) = self.hosted().filter(|_| !self.gates().is_empty()) else { return false };
        let mut is_shut = self.gates().are_shut();
        let others = self.gates().tenures().filter(|it| it.tenant().is_some_and(|it| it != host.id));
        for tenure in others.flat_map(|it| [it, it.whole()]) {
            tenure.guards_neighbours.store(true, SeqCst);
            is_shut |= tenure.shutters.load(SeqCst) > 0;
        }
        is_shut
    }
}

/// The holder.
impl Vat {
    pub(crate) fn shut_gate(self: &Arc<Self>, gate: &Weak<Gate>, hold: HoldId, number: Option<u64>) {
        let Some(strong) = gate.upgrade() else { return };
        strong.held.iter().for_each(|held| held.is_shut.store(number.is_some(), SeqCst));
        let mut shut = self.shut_gates.lock();
        let shut = shut.get_or_insert_with(|| {
            self.spawn(self.clone().keep_gates_shut()).detach();
            BTreeMap::new()
        });
        match number {
            Some(number) => {
                let (is_known, is_again) = shut.get(&hold).map_or((false, false), |it| (it.is_known, true));
                shut.insert(hold, ShutGate { gate: gate.clone(), number, is_known, is_again, is_done: None })
            }
            None => shut.remove(&hold),
        };
    }

    async fn keep_gates_shut(self: Arc<Self>) {
        let mut givers = Givers::new();
        loop {
            let (new, again) = self.take_new_shut_gates();
            if !new.is_empty() {
                for (session, gates) in
                    self.await_recipients_through(|it| new.contains(&Arc::as_ptr(it).addr()))
                {
                    givers.entry(session).or_default().extend(gates);
                }
                self.shut_gated_lanes().await;
            }
            if !again.is_empty() {
                let maker = |gate: &Arc<Gate>| again.get(&Arc::as_ptr(gate).addr()).copied();
                self.lock().await_gated_lanes_again(|it| it.gates().iter().filter_map(maker).collect());
            }
            self.review_givers(&mut givers);
            if !self.review_shut_gates(&givers) {
                return;
            }
            self.sleep_until(self.now() + REVIEW).await;
        }
    }

    /// Returns the gates whose lanes have yet to be looked for, and the maker of each that has been asked after again.
    fn take_new_shut_gates(&self) -> (BTreeSet<usize>, BTreeMap<usize, LinkId>) {
        let (mut shut, mut new, mut again) = (self.shut_gates.lock(), BTreeSet::new(), BTreeMap::new());
        for (hold, it) in shut.iter_mut().flatten() {
            new.extend((!std::mem::replace(&mut it.is_known, true)).then(|| it.gate.as_ptr().addr()));
            again.extend(std::mem::take(&mut it.is_again).then(|| (it.gate.as_ptr().addr(), hold.link())));
        }
        (new, again)
    }

    /// Tells the makers what has changed. Returns whether there is more to attend to.
    fn review_shut_gates(&self, givers: &Givers) -> bool {
        // In this order, since a message that has left its lane is counted at its gates.
        let (mut awaited, mut news) = (BTreeSet::from_iter(givers.values().flatten().copied()), Vec::new());
        let has_lanes = self
            .lock()
            .review_gated_lanes(|it| awaited.extend(it.gates().iter().map(|it| Arc::as_ptr(it).addr())));
        let (now, mut kept, mut shut) = (self.now(), Vec::new(), self.shut_gates.lock());
        shut.as_mut().expect("its task runs").retain(|&hold, it| {
            let Some(gate) = it.gate.upgrade().map(|gate| &*kept.push_mut(gate)) else { return false };
            let is_owed = gate.held.as_ref().is_some_and(|held| held.unstarted.load(SeqCst) > 0);
            let is_done = !is_owed && !awaited.contains(&Arc::as_ptr(gate).addr());
            if it.is_known && !it.is_again && it.is_done.replace(is_done) != Some(is_done) {
                news.push((hold, it.number, is_done));
            }
            !gate.has_failed(now)
        });
        let goes_on = shut.take_if(|it| it.is_empty() && !has_lanes).is_none();
        drop(shut);
        news.into_iter().for_each(|(hold, number, is_done)| self.lock().say_gate_sent(hold, number, is_done));
        goes_on
    }
}

impl Gates {
    /// Whether the maker of one of them is about to stop or to move.
    #[inline]
    pub(crate) fn are_shut(&self) -> bool {
        self.has_held()
            && self.iter().any(|gate| gate.held.as_ref().is_some_and(|it| it.is_shut.load(SeqCst)))
    }
}

impl ThroughGates {
    /// For a message to a local object.
    #[inline]
    pub fn of(target: &Cap, stake: Stake) -> Option<ThroughGates> {
        let gates = Some(target.gates()).filter(|it| it.has_held() && stake.is_for_one_way())?;
        gates.iter().flat_map(|gate| &gate.held).for_each(|held| _ = held.unstarted.fetch_add(1, SeqCst));
        Some(ThroughGates(gates.clone()))
    }
}

impl Drop for ThroughGates {
    fn drop(&mut self) {
        self.0.iter().flat_map(|gate| &gate.held).for_each(|held| _ = held.unstarted.fetch_sub(1, SeqCst));
    }
}
