//! Gates, which every message through a reference must find open, and the sets of them that references share.
//!
//! A set is a counted row: one gate, added to a smaller set. The row sums up what all its gates say, and closing
//! a gate is pushed down to every row that has it. So a message looks at one row however many gates there are,
//! and a revocation visits rows, not references.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use event_listener::{Event, EventListener};
use grano_proto::Tab;
use grano_proto::rules::Rule;
use grano_wire::{Error, ErrorKind, GateName, PublicKey, Result, Time};
use parking_lot::Mutex;

use crate::expiry::Expiry;
use crate::flat;
use crate::tenure::Tenure;
use crate::term::Term;
use crate::wait::{notify_all, until};

/// The most gates that one reference can be behind, with their ancestors.
pub const MAX_GATES: usize = 1024;
/// The most of those that other nodes made. Each message looks at all of them.
const MAX_HELD_GATES: u8 = grano_wire::MAX_NAMED_GATES as u8;
/// About what a row takes without its terms, with its places in two maps.
const ROW_BYTES: usize = 640;

/// Names gates and rows. Unlike addresses, these sort the same way in each replay of a simulation.
fn next_serial() -> u64 {
    NEXT_SERIAL.fetch_add(1, Relaxed)
}

static NEXT_SERIAL: AtomicU64 = AtomicU64::new(1);

/// A point among the closings of gates, for [`Excused::ClosedSince`].
pub(crate) fn moment() -> u64 {
    NEXT_SERIAL.load(Relaxed)
}

/// The closed gates that a late result may cross.
pub(crate) enum Excused {
    /// Its own call closed them, with copies of these errors.
    ClosedWith(Vec<Error>),
    /// They were still open at the [`moment`] when it was made.
    ClosedSince(u64),
}

impl Excused {
    fn covers(&self, gate: &Gate) -> bool {
        let Some((why, closed_at)) = gate.closing.get() else { return false };
        match self {
            Excused::ClosedWith(own) => {
                own.iter().any(|own| own.is_copy_of(why) || !Rule::ExcuseOwnGateOnly.holds())
            }
            Excused::ClosedSince(made_at) => closed_at >= made_at,
        }
    }
}

/// What a gate depends on besides being open, and how far it reaches.
#[derive(Clone, Debug, Default)]
pub struct GateSpec {
    /// The leadership under which it was opened.
    pub tenure: Option<Arc<Tenure>>,
    /// When it closes by itself, unless that is [moved](Gate::move_expiry).
    pub expires: Option<Time>,
    /// The creator's name for it, such as a grant's identifier, or zero.
    pub tag: u128,
    /// The peer whose grant it is. No other peer answers for it.
    pub host: Option<PublicKey>,
    /// Whatever is behind it is behind these too.
    pub parents: Gates,
    /// References that cross it in a call or a result come to depend on it.
    pub is_membrane: bool,
}

/// The revocable part of a reference. Every copy of the reference shares it.
pub struct Gate {
    spec: GateSpec,
    serial: u64,
    expires: Expiry,
    /// Why it was closed, and at what [`moment`].
    closing: OnceLock<(Error, u64)>,
    /// The rows that add this gate to a set, by the serial of that set and whether they are claimed.
    rows: Mutex<BTreeMap<(u64, bool), Weak<Row>>>,
    /// The rows through which a turn was starting, or that another node held, when it closed.
    draining: Mutex<Vec<Weak<Row>>>,
    /// Present if another node made it.
    pub(crate) held: Option<Held>,
    /// What other nodes call it, with whatever must be dropped when it is.
    pub(crate) name: OnceLock<(GateName, Box<dyn Send + Sync>)>,
    /// The peer that has let other peers' objects out through it.
    pub(crate) maker: OnceLock<PublicKey>,
    /// See [`Gate::stand_in`].
    stand_in: Mutex<Weak<Gate>>,
    is_stand_in: bool,
}

/// What another node's gate depends on here.
pub(crate) struct Held {
    pub link: Arc<Term>,
    /// It begins with the maker's answer, and ends when the original expires.
    pub own: Arc<Term>,
}

pub(crate) fn expired() -> Error {
    Error::new(ErrorKind::Revoked, "the grant has expired")
}

impl Gate {
    /// An open gate.
    pub fn new(spec: GateSpec) -> Arc<Gate> {
        Gate::with_terms(spec, None)
    }

    pub(crate) fn with_terms(spec: GateSpec, held: Option<Held>) -> Arc<Gate> {
        Arc::new(Gate::open(spec, held))
    }

    fn open(spec: GateSpec, held: Option<Held>) -> Gate {
        let (closing, rows, draining, name, maker, stand_in, is_stand_in) = Default::default();
        Gate {
            expires: Expiry::at(spec.expires.unwrap_or(Time::NEVER)),
            spec,
            serial: next_serial(),
            closing,
            rows,
            draining,
            held,
            name,
            maker,
            stand_in,
            is_stand_in,
        }
    }

    /// What to add when another node names this gate. Anyone who has learnt its name can, so a reference must not
    /// come to pass for one that was fetched through it. See [`Gates::tags`].
    pub fn stand_in(self: &Arc<Self>) -> Result<Arc<Gate>> {
        let parents = Gates::NONE.with(self)?;
        if self.is_stand_in || !parents.row().is_some_and(|row| row.has_tag) {
            return Ok(self.clone());
        }
        let parents = parents.claimed();
        let mut known = self.stand_in.lock();
        Ok(known.upgrade().unwrap_or_else(|| {
            let spec = GateSpec { parents, is_membrane: true, host: self.spec.host, ..GateSpec::default() };
            let mut gate = Gate::open(spec, None);
            (gate.is_stand_in, gate.maker) = (true, self.maker.clone());
            let gate = Arc::new(gate);
            *known = Arc::downgrade(&gate);
            gate
        }))
    }

    /// The gate that this one stands in for, or else itself.
    pub fn original(self: &Arc<Self>) -> &Arc<Gate> {
        self.spec.parents.iter().next().filter(|_| self.is_stand_in).unwrap_or(self)
    }

    /// Whether it stands for a gate that another node made.
    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// What its maker calls it, if that is another node.
    pub fn held_as(&self) -> Option<GateName> {
        self.held.as_ref().and(self.name.get()).map(|(name, _)| *name)
    }

    /// False while another node's gate waits for its maker's word.
    pub(crate) fn is_answered(&self) -> bool {
        self.held.as_ref().is_none_or(|held| held.own.has_begun())
    }

    /// Whether it is known to be the gate of another peer of this node.
    pub fn is_of_another_than(&self, peer: &PublicKey) -> bool {
        self.sharer().is_some_and(|sharer| sharer != peer)
    }

    /// The peer of this node whose gate it is known to be.
    pub(crate) fn sharer(&self) -> Option<&PublicKey> {
        self.spec.host.as_ref().or(self.maker.get())
    }

    fn terms(&self) -> impl Iterator<Item = &Arc<Term>> {
        self.held.iter().flat_map(|held| [&held.link, &held.own])
    }

    /// Whether it has closed, expired, lapsed or lost its ledger. Its ancestors do not count.
    pub(crate) fn has_failed(&self, now: Time) -> bool {
        self.closing.get().is_some()
            || self.expires.has_passed(now)
            || self.spec.tenure.as_ref().is_some_and(|tenure| tenure.is_ended())
            || self.terms().any(|term| term.failure(now).is_some())
    }

    /// What it was made with.
    pub fn spec(&self) -> &GateSpec {
        &self.spec
    }

    /// Clears no more turns. Await [`Gate::drained`] before telling anyone so.
    pub fn close(&self, why: Error) {
        let (why, _) = self.closing.get_or_init(|| (why, next_serial()));
        // A row that is closed already is no place to stop: whoever closed it may not have finished.
        self.visit_rows(|row| {
            row.close(why);
            if row.is_in_use() {
                self.draining.lock().push(Arc::downgrade(row));
            }
            Rule::CloseWholeSet.holds()
        });
    }

    /// Visits the rows that have it, each before those that add to it, if `visit` says to go on to them.
    fn visit_rows(&self, mut visit: impl FnMut(&Arc<Row>) -> bool) {
        let mut next: Vec<_> = self.rows.lock().values().cloned().collect();
        while let Some(weak) = next.pop() {
            if let Some(row) = weak.upgrade().filter(&mut visit) {
                next.extend(row.children.lock().values().cloned());
            }
        }
    }

    /// Has it expire at another time, unless it has expired. Other nodes that hold it are told.
    pub fn move_expiry(&self, to: Time, now: Time) {
        if self.expires.move_to(to, now) {
            self.visit_rows(|row| row.follow_expiry(now));
        }
    }

    /// Whether it or an ancestor has expired. That is final.
    pub fn has_expired(&self, now: Time) -> bool {
        self.expires.has_passed(now) || self.spec.parents.row().is_some_and(|row| row.expires.has_passed(now))
    }

    /// Whether [`Gate::close`] was called, on it or on an ancestor.
    pub fn is_closed(&self) -> bool {
        self.closing.get().is_some() || self.spec.parents.row().is_some_and(Row::is_closed)
    }

    /// Whether it was called on this very gate.
    pub fn is_closed_itself(&self) -> bool {
        self.closing.get().is_some()
    }

    /// After [`Gate::close`], waits until every turn that was cleared before it has started, on any node.
    pub async fn drained(&self) {
        let rows: Vec<_> = self.draining.lock().clone();
        for row in rows.iter().filter_map(Weak::upgrade) {
            until(&row.changed, || row.is_quiet() && row.lent.load(SeqCst) == 0).await;
        }
    }

    /// Takes the turns that are still in their synchronous part to have started. What they answer is then judged.
    pub(crate) fn stop_waiting_for_turns(&self) {
        let rows: Vec<_> = self.draining.lock().clone();
        for row in rows.iter().filter_map(Weak::upgrade) {
            row.quiet.store(true, SeqCst);
            notify_all(&row.changed);
        }
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.spec.parents.drop_flat();
    }
}

impl fmt::Debug for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Gate({:x})", self.spec.tag)
    }
}

/// A set of gates, with all their ancestors. It is one pointer, and equal sets that were made in the same order
/// compare equal.
#[derive(Clone, Default)]
pub struct Gates(Option<Arc<Row>>);

/// See [`Gates::downgrade`].
pub struct WeakGates(Weak<Row>);

impl WeakGates {
    /// It is empty if nothing has the set any more.
    pub(crate) fn upgrade(&self) -> Gates {
        Gates(self.0.upgrade())
    }
}

/// What each message reads comes first, to share a cache line with the count.
#[repr(C)]
struct Row {
    /// Turns that were cleared through this row and have not yet run their synchronous part.
    starting: AtomicU32,
    closed: AtomicBool,
    /// It is shut, and no such turn is left.
    quiet: AtomicBool,
    has_membrane: bool,
    has_tag: bool,
    /// Its gate was added on another node's word alone. See [`Gate::stand_in`].
    is_claimed: bool,
    held: u8,
    expires: Expiry,
    /// Gates of several ledgers seldom meet, so the first lease is kept apart from any others.
    tenure: Option<Arc<Tenure>>,
    other_tenures: Box<[Arc<Tenure>]>,
    /// Those of the gates that other nodes made.
    terms: Box<[Arc<Term>]>,
    /// Other nodes that may have this row's own gate open.
    lent: AtomicU32,
    /// The part that is passed on, or `None` if that is all of it.
    membranes: OnceLock<Option<Gates>>,
    gate: Arc<Gate>,
    rest: Gates,
    len: usize,
    serial: u64,
    reason: OnceLock<Error>,
    /// See [`Gates::found_dead`].
    found_dead: OnceLock<Time>,
    changed: Event,
    /// Present if another node asked for it, or a membrane made it.
    charge: OnceLock<Box<dyn Send + Sync>>,
    /// The rows that add a gate to this one, by their serials.
    children: Mutex<BTreeMap<u64, Weak<Row>>>,
}

impl Gates {
    pub(crate) const NONE: &Gates = &Gates(None);

    #[inline]
    fn row(&self) -> Option<&Row> {
        self.0.as_deref()
    }

    pub(crate) fn downgrade(&self) -> WeakGates {
        WeakGates(self.0.as_ref().map_or_else(Weak::new, Arc::downgrade))
    }

    /// Whether it has no gate.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// How many gates it has.
    pub fn len(&self) -> usize {
        self.row().map_or(0, |row| row.len)
    }

    /// A number that no other set has had.
    pub(crate) fn serial(&self) -> u64 {
        self.row().map_or(0, |row| row.serial)
    }

    fn rows(&self) -> impl Iterator<Item = &Row> {
        std::iter::successors(self.row(), |row| row.rest.row())
    }

    /// Its gates, each before its ancestors. Of those with a tag, the last to be added comes first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Gate>> {
        self.rows().map(|row| &row.gate)
    }

    /// Its tagged gates, in that order, except those that another node has put on.
    pub fn tags(&self) -> impl Iterator<Item = &Arc<Gate>> {
        self.rows().filter(|row| row.gate.spec.tag != 0 && !row.is_claimed).map(|row| &row.gate)
    }

    /// The same gates, none of which is among its [`tags`](Self::tags).
    pub fn claimed(&self) -> Gates {
        self.with_claims(|_| true)
    }

    /// The same gates, of which just these are claimed.
    fn with_claims(&self, is_claimed: impl Fn(&Gate) -> bool) -> Gates {
        let mut oldest_first = Vec::from_iter(self.iter()).into_iter().rev();
        let set = oldest_first.try_fold(Gates::default(), |set, gate| set.add(gate, is_claimed(gate)));
        set.expect("it is no larger than before")
    }

    /// Those of its gates that are no other's ancestor, in the order of [`Gates::iter`].
    pub fn innermost(&self) -> Vec<&Arc<Gate>> {
        self.innermost_of(|_| true)
    }

    fn innermost_of(&self, counts: impl Fn(&Gate) -> bool) -> Vec<&Arc<Gate>> {
        let (mut ancestors, mut found) = (BTreeSet::new(), Vec::new());
        for gate in self.iter().filter(|gate| counts(gate)) {
            if !ancestors.contains(&gate.serial) {
                ancestors.extend(gate.spec.parents.iter().map(|gate| gate.serial));
                found.push(gate);
            }
        }
        found
    }

    /// Whether both have the same gates, in whatever order they were added.
    #[inline]
    pub(crate) fn is_same_set(&self, other: &Gates) -> bool {
        let serials = |set: &Gates| set.iter().map(|gate| gate.serial).collect::<BTreeSet<_>>();
        self == other || self.len() == other.len() && self.len() > 1 && serials(self) == serials(other)
    }

    /// This set, and `gate` with its ancestors. It fails beyond [`MAX_GATES`].
    pub fn with(&self, gate: &Arc<Gate>) -> Result<Gates> {
        self.union(&gate.spec.parents.add(gate, false)?)
    }

    /// The gates of both. It fails beyond [`MAX_GATES`].
    pub fn union(&self, added: &Gates) -> Result<Gates> {
        if self.is_empty() || self == added {
            return Ok(added.clone());
        } else if added.is_empty() {
            return Ok(self.clone());
        }
        // Each gate that is added costs a row. But tagged gates keep their order.
        let is_turned = !self.row().is_some_and(|row| row.has_tag) && self.len() <= added.len();
        let (base, added) = if is_turned { (added, self) } else { (self, added) };
        let (mut ours, mut theirs, mut present, mut missing) = (base, added, Vec::new(), Vec::new());
        while ours != theirs {
            match (ours.row(), theirs.row()) {
                (Some(row), _) if row.len >= theirs.len() => {
                    present.push(row.gate.serial);
                    ours = &row.rest;
                }
                (_, Some(row)) => {
                    missing.push(row);
                    theirs = &row.rest;
                }
                _ => unreachable!("empty sets are equal"),
            }
        }
        if present.is_empty() {
            return Ok(added.clone());
        }
        present.sort_unstable();
        missing.retain(|row| present.binary_search(&row.gate.serial).is_err());
        missing.into_iter().rev().try_fold(base.clone(), |set, row| set.add(&row.gate, row.is_claimed))
    }

    /// For a gate that it lacks, and whose ancestors it has.
    fn add(&self, gate: &Arc<Gate>, is_claimed: bool) -> Result<Gates> {
        if self.len() >= MAX_GATES {
            return Err(Error::overloaded(format_args!(
                "a reference can be behind {MAX_GATES} gates at most"
            )));
        } else if gate.is_held() && self.row().is_some_and(|row| row.held == MAX_HELD_GATES) {
            return Err(Error::overloaded(format_args!(
                "a reference can be behind {MAX_HELD_GATES} shares of other nodes at most"
            )));
        }
        let (mut rows, place) = (gate.rows.lock(), (self.serial(), is_claimed));
        if let Some(row) = rows.get(&place).and_then(Weak::upgrade) {
            return Ok(Gates(Some(row)));
        }
        let row = Arc::new(Row::new(self, gate, is_claimed));
        rows.insert(place, Arc::downgrade(&row));
        if let Some(rest) = self.row() {
            rest.children.lock().insert(row.serial, Arc::downgrade(&row));
        }
        row.follow_expiry(Time(0));
        // Either a closer finds the row, or this finds the reason. The lock keeps it from others until then.
        let inherited = || self.row().filter(|row| row.is_closed())?.reason.get();
        if let Some(why) = gate.closing.get().map(|(why, _)| why).or_else(inherited) {
            row.close(why);
        }
        Ok(Gates(Some(row)))
    }

    /// Returns what puts the rows of a set that are made from now on, for as long as they last, on `tab`.
    pub(crate) fn meter(tab: &Tab) -> impl Fn(&Gates) {
        let since = next_serial();
        move |set| {
            for row in set.rows().take_while(|row| row.serial > since) {
                row.charge.get_or_init(|| Box::new(tab.charge(ROW_BYTES + size_of_val(&*row.terms))));
            }
        }
    }

    /// For a union of `parts`: the places for the charges of the rows that it added, and that nobody pays for.
    #[inline]
    pub(crate) fn unpaid<'a>(
        &'a self,
        parts: [&'a Gates; 2],
    ) -> impl Iterator<Item = &'a OnceLock<Box<dyn Send + Sync>>> {
        let sets = std::iter::successors(Some(self), |set| Some(&set.row()?.rest));
        let added = sets.take_while(move |set| !parts.contains(set)).filter_map(Gates::row);
        added.map(|row| &row.charge).take_while(|charge| charge.get().is_none())
    }

    /// Whether any of its gates is a membrane.
    #[inline]
    pub(crate) fn has_membrane(&self) -> bool {
        self.row().is_some_and(|row| row.has_membrane)
    }

    /// Its membranes, with their ancestors.
    #[inline]
    pub fn membranes(&self) -> &Gates {
        let mut set = self;
        while let Some(row) = set.row().filter(|row| row.has_membrane) {
            if row.gate.spec.is_membrane {
                return row.membranes.get_or_init(|| set.gather_membranes()).as_ref().unwrap_or(set);
            }
            set = &row.rest;
        }
        Gates::NONE
    }

    fn gather_membranes(&self) -> Option<Gates> {
        let mut innermost = self.innermost_of(|gate| gate.spec.is_membrane).into_iter().rev();
        let part = innermost.try_fold(Gates::default(), |part, gate| part.with(gate));
        let part =
            Some(part.expect("a part is no larger than the whole")).filter(|part| part.len() < self.len())?;
        let claimed: BTreeSet<_> =
            self.rows().filter(|row| row.is_claimed).map(|row| row.gate.serial).collect();
        let is_claimed = |gate: &Gate| claimed.contains(&gate.serial);
        let is_right = part.rows().all(|row| row.is_claimed == is_claimed(&row.gate));
        Some(if is_right { part } else { part.with_claims(is_claimed) })
    }

    /// Why no message may pass, if one of the gates has closed, expired, lapsed or lost its ledger.
    /// The first reason that is found stands, so what has broken does not later say that it was revoked.
    #[inline]
    pub fn failure(&self, now: Time) -> Option<Error> {
        let row = self.row()?;
        let why = if row.is_closed() {
            return row.reason.get().cloned();
        } else if row.expires.has_passed(now) {
            expired()
        } else {
            let lapse = || row.terms.iter().find_map(|term| term.failure(now));
            row.tenures().find_map(|tenure| tenure.failure()).or_else(lapse)?
        };
        Some(row.reason.get_or_init(|| why).clone())
    }

    /// That failure, if one of the gates has been closed.
    pub fn closing(&self) -> Option<Error> {
        self.row().filter(|row| row.is_closed())?.reason.get().cloned()
    }

    /// Whether any of its gates gives access that can be taken back, as opposed to keeping an object in order.
    #[inline]
    pub(crate) fn is_revocable(&self) -> bool {
        self.row().is_some_and(|row| row.has_membrane || row.has_tag)
    }

    /// Those gates, unless they are excused.
    fn revocable<'a>(&'a self, excused: &'a Excused) -> impl Iterator<Item = &'a Arc<Gate>> {
        self.iter().filter(|gate| (gate.spec.is_membrane || gate.spec.tag != 0) && !excused.covers(gate))
    }

    /// All of those, with their ancestors.
    pub(crate) fn revocable_part(&self) -> Result<Gates> {
        self.revocable(&Excused::ClosedWith(Vec::new()))
            .try_fold(Gates::default(), |part, gate| part.with(gate))
    }

    /// The failure, if one of those gates is to blame.
    pub(crate) fn loss_of_access(&self, now: Time, excused: &Excused) -> Option<Error> {
        self.failure(now).filter(|_| self.revocable(excused).any(|gate| gate.has_failed(now)))
    }

    /// The failure, whichever gate is to blame. One that keeps a saved object in order may be.
    pub(crate) fn loss(&self, now: Time, excused: &Excused) -> Option<Error> {
        self.failure(now).filter(|_| self.iter().any(|gate| gate.has_failed(now) && !excused.covers(gate)))
    }

    /// Whether a keeper may have revoked one of those gates, because its ledger lacks its lease.
    pub(crate) fn is_in_doubt(&self, now: Time, excused: &Excused) -> bool {
        let has_lapsed = |tenure: &Arc<Tenure>| !tenure.holds_at(now);
        self.tenures().any(has_lapsed)
            && self.revocable(excused).filter_map(|gate| gate.spec.tenure.as_ref()).any(has_lapsed)
    }

    /// The failure that holders may be told of. A break waits for the turns that are starting, because
    /// nothing may begin after it. Meanwhile new messages queue behind those turns, and fail there.
    pub(crate) fn visible_failure(&self, now: Time) -> Option<Error> {
        self.failure(now).filter(|error| !error.is_broken() || self.row().is_some_and(Row::is_quiet))
    }

    /// When this was first asked and there was such a failure.
    pub(crate) fn found_dead(&self, now: Time) -> Option<Time> {
        self.visible_failure(now)?;
        Some(*self.row()?.found_dead.get_or_init(|| now))
    }

    /// Whether a revocation may have returned. For a turn that is starting, that is because it took too long.
    #[inline]
    pub(crate) fn is_quiet(&self) -> bool {
        self.row().is_some_and(|row| row.quiet.load(SeqCst))
    }

    /// Whether something may have found it open, and be on its way through.
    pub(crate) fn is_entered(&self) -> bool {
        self.row().is_some_and(|row| !row.is_quiet() && row.starting.load(SeqCst) > 0)
    }

    /// Whether its messages must wait, because a ledger's lease has lapsed.
    #[inline]
    pub(crate) fn awaits_lease(&self, now: Time) -> bool {
        self.row().is_some_and(|row| row.tenures().any(|tenure| !tenure.holds_at(now)))
            && self.failure(now).is_none()
    }

    #[inline]
    pub(crate) fn needs_lease(&self) -> bool {
        self.row().is_some_and(|row| row.tenure.is_some())
    }

    /// That of a held gate may yet be put off a little.
    pub(crate) fn expiry(&self) -> Time {
        let Some(row) = self.row() else { return Time::NEVER };
        let held = self.iter().filter_map(|gate| gate.held.as_ref()).take(row.held.into());
        held.map(|held| held.own.until()).fold(row.expires.time(), Time::min)
    }

    pub(crate) fn tenures(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        self.row().into_iter().flat_map(Row::tenures)
    }

    /// What may bring a failure, other than its expiry.
    pub(crate) fn changes(&self) -> impl Iterator<Item = EventListener> {
        self.row().into_iter().flat_map(|row| {
            let leases = row.tenures().map(|it| &it.changed).chain(row.terms.iter().map(|it| &it.changed));
            leases.chain([&row.changed]).map(Event::listen)
        })
    }

    /// A long chain would overflow the stack.
    fn drop_flat(&mut self) {
        if let Some(row) = self.0.take() {
            flat::run(move || drop(row));
        }
    }
}

impl PartialEq for Gates {
    #[inline]
    fn eq(&self, other: &Gates) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

impl Eq for Gates {}

impl Hash for Gates {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.serial().hash(state);
    }
}

impl fmt::Debug for Gates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl Row {
    fn new(rest: &Gates, gate: &Arc<Gate>, is_claimed: bool) -> Row {
        let (GateSpec { tenure, tag, is_membrane, .. }, above) = (&gate.spec, rest.row());
        let known = || above.into_iter().flat_map(Row::tenures);
        let new = tenure.iter().filter(|new| !known().any(|old| Arc::ptr_eq(old, new)));
        let mut tenures = known().chain(new).cloned();
        let terms = above.map_or(&[][..], |row| &row.terms);
        let new_terms = gate.terms().filter(|new| !terms.iter().any(|old| Arc::ptr_eq(old, new)));
        let (starting, lent, closed, quiet, membranes, reason, changed, charge, children) =
            Default::default();
        Row {
            starting,
            closed,
            quiet,
            has_membrane: *is_membrane || rest.has_membrane(),
            has_tag: *tag != 0 || above.is_some_and(|row| row.has_tag),
            is_claimed,
            held: above.map_or(0, |row| row.held) + u8::from(gate.is_held()),
            expires: Expiry::at(Time::NEVER),
            tenure: tenures.next(),
            other_tenures: tenures.collect(),
            terms: terms.iter().chain(new_terms).cloned().collect(),
            lent,
            membranes,
            gate: gate.clone(),
            rest: rest.clone(),
            len: rest.len() + 1,
            serial: next_serial(),
            reason,
            found_dead: OnceLock::new(),
            changed,
            charge,
            children,
        }
    }

    #[inline]
    fn tenures(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        self.tenure.iter().chain(&self.other_tenures)
    }

    #[inline]
    fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    fn is_in_use(&self) -> bool {
        self.starting.load(SeqCst) > 0 || self.lent.load(SeqCst) > 0
    }

    /// Takes the earliest expiry of its gates. Returns whether that has moved.
    fn follow_expiry(&self, now: Time) -> bool {
        // So that an older reading is not stored last.
        let alone = self.children.lock();
        let above = self.rest.row().map_or(Time::NEVER, |row| row.expires.time());
        let has_moved = self.expires.move_to(self.gate.expires.time().min(above), now);
        drop(alone);
        if has_moved && self.changed.total_listeners() > 0 {
            notify_all(&self.changed);
        }
        has_moved
    }

    fn close(&self, why: &Error) {
        self.reason.get_or_init(|| why.clone());
        self.closed.store(true, SeqCst);
        // A waiter listens before it looks.
        if self.changed.total_listeners() > 0 {
            notify_all(&self.changed);
        }
    }

    /// Once true it stays so, although refused turns go on entering and leaving.
    #[inline]
    fn is_quiet(&self) -> bool {
        let is_shut = self.is_closed()
            || self.tenures().any(|tenure| tenure.is_ended())
            || self.terms.iter().any(|term| term.is_over());
        if is_shut && self.starting.load(SeqCst) == 0 {
            self.quiet.store(true, SeqCst);
        }
        is_shut && self.quiet.load(SeqCst)
    }
}

impl Drop for Row {
    fn drop(&mut self) {
        // Another row may have taken its place already.
        let (mut rows, place) = (self.gate.rows.lock(), (self.rest.serial(), self.is_claimed));
        if rows.get(&place).is_some_and(|row| row.strong_count() == 0) {
            rows.remove(&place);
        }
        drop(rows);
        if let Some(rest) = self.rest.row() {
            rest.children.lock().remove(&self.serial);
        }
        self.rest.drop_flat();
    }
}

/// A turn's place in its target's gates, from before they are checked until its synchronous part has run.
/// So either the turn sees a closing, or the closer sees the turn.
#[derive(Default)]
pub(crate) struct Entered(Gates);

impl Entered {
    #[inline]
    pub fn new(gates: &Gates) -> Entered {
        gates.row().into_iter().for_each(|row| _ = row.starting.fetch_add(1, SeqCst));
        Entered(gates.clone())
    }
}

impl Drop for Entered {
    #[inline]
    fn drop(&mut self) {
        if let Some(row) = self.0.row()
            && row.starting.fetch_sub(1, SeqCst) == 1
            && row.is_quiet()
        {
            notify_all(&row.changed);
        }
    }
}

/// A holder's message that has yet to start. Its references do not show a break until none is left.
#[derive(Default)]
pub(crate) struct OnItsWay(pub Entered);

impl Drop for OnItsWay {
    #[inline]
    fn drop(&mut self) {
        // It may go under the lock, and wakes the watchers.
        if !self.0.0.is_empty() {
            let entered = std::mem::take(&mut self.0);
            flat::run(move || drop(entered));
        }
    }
}

/// Another node's place in a gate, from before that is checked until the node can start nothing through it.
pub(crate) struct Lent(Gates);

impl Lent {
    pub fn new(gates: &Gates) -> Lent {
        gates.row().into_iter().for_each(|row| _ = row.lent.fetch_add(1, SeqCst));
        Lent(gates.clone())
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let Some(row) = self.0.row()
            && row.lent.fetch_sub(1, SeqCst) == 1
            && row.is_closed()
        {
            notify_all(&row.changed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn membrane(parents: &Gates) -> Arc<Gate> {
        Gate::new(GateSpec { parents: parents.clone(), is_membrane: true, tag: 1, ..GateSpec::default() })
    }

    fn of(gate: &Arc<Gate>) -> Gates {
        Gates::NONE.with(gate).unwrap()
    }

    fn revoke(gate: &Gate) {
        gate.close(Error::new(ErrorKind::Revoked, "revoked"));
    }

    fn is_open(gates: &Gates) -> bool {
        gates.failure(Time(0)).is_none()
    }

    fn serials(gates: &Gates) -> Vec<u64> {
        let mut serials: Vec<_> = gates.iter().map(|gate| gate.serial).collect();
        serials.sort_unstable();
        serials
    }

    #[test]
    fn the_longest_chain_closes_from_any_link_and_leaves_nothing() {
        let mut chain = vec![membrane(Gates::NONE)];
        while chain.len() < MAX_GATES {
            chain.push(membrane(&of(chain.last().unwrap())));
        }
        let (first, last) = (Arc::downgrade(&chain[0]), of(&chain[MAX_GATES - 1]));
        assert_eq!((last.len(), last.innermost().len(), last.membranes()), (MAX_GATES, 1, &last));
        assert_eq!(last.with(&membrane(Gates::NONE)).unwrap_err().kind(), ErrorKind::Overloaded);
        revoke(&chain[500]);
        assert!(is_open(&of(&chain[499])) && !chain[499].is_closed());
        assert!(!is_open(&last) && chain[501].is_closed());
        drop(chain);
        // A small stack shows any recursion.
        std::thread::Builder::new().stack_size(64 << 10).spawn(|| drop(last)).unwrap().join().unwrap();
        assert_eq!(first.strong_count(), 0);
    }

    #[test]
    fn objects_with_gates_of_their_own_add_one_row_each_to_a_chain() {
        let chain = (0..100).fold(Gates::default(), |chain, _| of(&membrane(&chain)));
        let own = Gate::new(GateSpec::default());
        let both = of(&own).union(&chain).unwrap();
        assert_eq!((&both.row().unwrap().rest, both.membranes()), (&chain, &chain));
        assert_eq!(both.union(&chain).unwrap(), both);
        assert_eq!(of(&own).union(&chain).unwrap(), both);
        drop(both);
        assert!(chain.row().unwrap().children.lock().is_empty() && own.rows.lock().is_empty());
    }

    #[test]
    fn random_unions_have_just_their_gates_and_close_with_any_of_them() {
        for seed in 0..200_u64 {
            let mut draws = (0_u64..).map(|n| xxhash_rust::xxh3::xxh3_64_with_seed(&n.to_le_bytes(), seed));
            let mut below = |end: usize| draws.next().unwrap() as usize % end;
            let (mut gates, mut sets) = (vec![membrane(Gates::NONE)], vec![Gates::default()]);
            for _ in 0..80 {
                let (one, other) = (sets[below(sets.len())].clone(), sets[below(sets.len())].clone());
                match below(20) {
                    0 => revoke(&gates[below(gates.len())]),
                    1..8 => {
                        let (is_membrane, tag) = (below(2) == 0, below(2) as u128);
                        gates.push(Gate::new(GateSpec {
                            parents: one,
                            is_membrane,
                            tag,
                            ..GateSpec::default()
                        }));
                        sets.push(of(gates.last().unwrap()));
                    }
                    _ => {
                        let mut expected = [serials(&one), serials(&other)].concat();
                        expected.sort_unstable();
                        expected.dedup();
                        sets.push(one.union(&other).unwrap());
                        assert_eq!(serials(sets.last().unwrap()), expected);
                    }
                }
            }
            for set in &sets {
                assert_eq!(is_open(set), set.iter().all(|gate| gate.closing.get().is_none()));
                let membranes = set.iter().filter(|gate| gate.spec.is_membrane);
                let passed_on = BTreeSet::from_iter(membranes.flat_map(|gate| serials(&of(gate))));
                assert_eq!(serials(set.membranes()), Vec::from_iter(passed_on));
            }
        }
    }
}
