//! Frees objects of this node that refer only to each other.
//!
//! This is trial deletion, in slices, while turns go on. A pass numbers the objects that may hold references,
//! records their edges, and then reads their counts. An object is live if its count differs from the edges
//! recorded to it, if it was *touched* (given a turn, or reached through a `WeakCap`) since
//! it was numbered, or if a live object leads to it.
//!
//! The counts are not read at one instant, so a holder could hop from a node not yet read to one already
//! read. But a reference leaves an object only in a turn, which touches it. It leaves a gate or a resolved
//! promise without a trace, so those are read before what they wrap.
//!
//! An object with no edge that could be part of a cycle goes dormant, and costs nothing until it is touched.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::{AtomicU32, fence};
use std::sync::{Arc, Weak};

use grano_proto::rules::mark;
use grano_wire::Time;

use crate::cap::{Cap, Kind, Object, Servant};
use crate::flat::contain_panic;
use crate::peer::Peer;
use crate::run::Command;
use crate::vat::Vat;

#[derive(Default)]
pub(crate) struct Books {
    pub listed: Vec<Weak<Object>>,
    /// Suspects that were touched.
    pub touched: Vec<u32>,
    /// The current pass has decided that all remaining suspects are garbage.
    pub condemned: bool,
    /// [`Time::NEVER`] during a pass.
    pub next_pass: Time,
    pub neighbourly: crate::cap::dead::Neighbourly,
}

/// Nodes handled by one job.
const SLICE: usize = 64;

// The values of an object's standing. Touching matters from `DORMANT` up.
/// Its type holds no references.
pub(crate) const PLAIN: u32 = 0;
/// The next pass will look at it.
const LISTED: u32 = 1;
const DORMANT: u32 = 2;
const COLLECTED: u32 = 3;
/// Node `n` of the current pass, not known to be live, has the value `SUSPECT + n`.
const SUSPECT: u32 = 4;

/// The standing of a new object.
pub(crate) fn standing_of(servant: &dyn Servant) -> AtomicU32 {
    if servant.holds_references() { LISTED } else { PLAIN }.into()
}

impl Vat {
    /// For an object that has just found its host.
    pub(crate) fn enrol(&self, object: &Arc<Object>) {
        if object.standing() != PLAIN {
            self.books.lock().listed.push(Arc::downgrade(object));
        }
    }

    /// Starts a pass, unless one is under way.
    pub(crate) fn collect_cycles_now(self: &Arc<Self>) {
        let mut books = self.books.lock();
        if books.next_pass != Time::NEVER {
            books.next_pass = Time(0);
        }
        drop(books);
        self.collect_cycles();
    }

    /// Starts a pass if one is due.
    pub(crate) fn collect_cycles(self: &Arc<Self>) {
        self.find_dead_references();
        self.begin_pass(|due| self.now() >= due).into_iter().for_each(Pass::resume);
    }

    /// Frees the cycles of a node that has halted without [clearing out](Self::clear_out), on this thread.
    pub fn collect_last_cycles(self: &Arc<Self>) {
        // A cycle may be held by another's garbage, so passes go on until one frees nothing.
        while let Some(mut pass) = self.begin_pass(|due| due != Time::NEVER) {
            let mut has_freed = false;
            while pass.step() {
                has_freed |= !pass.garbage.is_empty();
            }
            if !has_freed {
                return;
            }
        }
    }

    fn begin_pass(self: &Arc<Self>, is_due: impl FnOnce(Time) -> bool) -> Option<Pass> {
        let mut books = self.books.lock();
        if books.listed.is_empty() || !is_due(books.next_pass) {
            return None;
        }
        books.next_pass = Time::NEVER;
        let waiting = std::mem::take(&mut books.listed);
        drop(books);
        let nodes = Vec::with_capacity(waiting.len());
        let (edges, wrappers, live, garbage) = Default::default();
        Some(Pass { vat: self.clone(), phase: Phase::Number, waiting, nodes, edges, wrappers, live, garbage })
    }
}

impl Object {
    #[inline]
    fn standing(&self) -> u32 {
        self.standing.load(SeqCst)
    }

    fn change_standing(&self, from: u32, to: u32) -> bool {
        self.standing.compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }

    /// Must follow each locking of the servant for a turn, and each upgrade of a weak pointer.
    /// Returns false if the object has been collected.
    #[inline]
    pub(crate) fn touch(self: &Arc<Self>) -> bool {
        self.standing() < DORMANT || self.wake()
    }

    pub(crate) fn is_collected(&self) -> bool {
        let is_final = |host: &Arc<Peer>| (host.vat.books.lock(), self.standing()).1 == COLLECTED;
        self.standing() == COLLECTED && self.owner().is_some_and(is_final)
    }

    /// Takes its state out if it has just this many holders, none of which can use it. Returns whether it is collected.
    pub(crate) fn collect_if_held_only(self: &Arc<Self>, holders: usize) -> bool {
        let Some(host) = self.owner().filter(|_| Arc::strong_count(self) == holders) else {
            return self.standing() == COLLECTED;
        };
        // Either an upgrade's touch sees this, and waits for the lock, or this sees the upgrade's count.
        let (books, before) = (host.vat.books.lock(), self.standing.swap(COLLECTED, SeqCst));
        fence(SeqCst);
        if Arc::strong_count(self) != holders {
            self.standing.store(before, SeqCst);
            return false;
        }
        drop(books);
        let servant = self.servant.write().take();
        self.remains(servant).into_iter().for_each(|it| host.vat.command(Command::Dispose(host.id, it)));
        true
    }

    fn wake(self: &Arc<Self>) -> bool {
        let mut books = self.owner().expect("only hosted objects are listed").vat.books.lock();
        let outcome = self.standing.fetch_update(SeqCst, SeqCst, |standing| {
            (standing != COLLECTED && !(standing >= SUSPECT && books.condemned)).then_some(LISTED)
        });
        match outcome {
            Ok(DORMANT) => books.listed.push(Arc::downgrade(self)),
            Ok(standing) => books.touched.extend(standing.checked_sub(SUSPECT)),
            Err(_) => {}
        }
        outcome.is_ok()
    }
}

/// Pointers are weak, so that a pass delays no ordinary freeing.
enum Subject {
    Object(Weak<Object>),
    /// A gated or guarded reference, or a resolved promise.
    Wrapper(Weak<dyn Send + Sync>),
    /// An object that has died or gone dormant.
    Gone,
}

struct Node {
    subject: Subject,
    edges: Range<usize>,
    /// How many recorded edges lead here.
    incoming: usize,
    is_live: bool,
}

/// Each phase but `Spread` carries the position that it has reached.
enum Phase {
    Number,
    Trace(usize),
    /// Counts down, because a wrapper's number is higher than its target's.
    Count(usize),
    Spread,
    Empty(usize),
    Finish,
}

struct Pass {
    vat: Arc<Vat>,
    phase: Phase,
    waiting: Vec<Weak<Object>>,
    nodes: Vec<Node>,
    edges: Vec<u32>,
    /// The wrappers' numbers, by address.
    wrappers: BTreeMap<usize, u32>,
    /// Nodes found to be live, whose edges have yet to be followed.
    live: Vec<u32>,
    garbage: Vec<(Box<dyn Send>, Arc<Peer>)>,
}

impl Pass {
    fn resume(mut self) {
        self.vat.clone().chore(move || {
            if (0..SLICE).all(|_| self.step()) {
                self.resume();
            }
        });
    }

    /// Handles one node. Returns false once the pass is over.
    fn step(&mut self) -> bool {
        self.phase = match self.phase {
            Phase::Number => match self.waiting.pop() {
                Some(object) => {
                    self.number(object);
                    Phase::Number
                }
                None => Phase::Trace(0),
            },
            Phase::Trace(at) if at < self.nodes.len() => {
                self.trace(at);
                Phase::Trace(at + 1)
            }
            Phase::Trace(end) => Phase::Count(end),
            Phase::Count(0) => Phase::Spread,
            Phase::Count(above) => {
                self.count(above - 1);
                Phase::Count(above - 1)
            }
            Phase::Spread => self.spread(),
            Phase::Empty(at) if at < self.nodes.len() => {
                self.empty(at);
                Phase::Empty(at + 1)
            }
            Phase::Empty(_) => Phase::Finish,
            Phase::Finish => return self.finish(),
        };
        true
    }

    fn add(&mut self, subject: Subject, edges: Range<usize>) -> u32 {
        self.nodes.push(Node { subject, edges, incoming: 0, is_live: false });
        self.nodes.len() as u32 - 1
    }

    fn object(&self, at: usize) -> Option<Arc<Object>> {
        match &self.nodes[at].subject {
            Subject::Object(object) => object.upgrade(),
            Subject::Wrapper(_) | Subject::Gone => None,
        }
    }

    fn number(&mut self, weak: Weak<Object>) {
        if let Some(object) = weak.upgrade() {
            object.change_standing(LISTED, SUSPECT + self.add(Subject::Object(weak), 0..0));
        }
    }

    fn trace(&mut self, at: usize) {
        let Some(object) = self.object(at) else { return };
        let host = object.owner().expect("only hosted objects are listed");
        // With no edges recorded, all that a busy object refers to looks held from outside.
        let Some(servant) = object.servant.try_write() else { return self.live.push(at as u32) };
        let (mut targets, mut may_cycle, mut finished) = (Vec::new(), false, false);
        contain_panic(|| {
            if let Some(servant) = &*servant {
                servant.trace(&mut |cap| {
                    // A promise may come to stand for a local object without any turn of its holder.
                    may_cycle |= cap.is_pending() || cap.object().is_some_and(|to| to.standing() != PLAIN);
                    targets.extend(self.node_for(cap, host));
                });
            }
            finished = true;
        });
        if finished && !may_cycle && object.change_standing(SUSPECT + at as u32, DORMANT) {
            self.nodes[at].subject = Subject::Gone;
        }
        drop(servant);
        self.nodes[at].edges = self.record(&targets);
    }

    fn record(&mut self, targets: &[u32]) -> Range<usize> {
        targets.iter().for_each(|&target| self.nodes[target as usize].incoming += 1);
        self.edges.extend(targets);
        self.edges.len() - targets.len()..self.edges.len()
    }

    /// The node that `cap` points at, if it leads to a suspect. Adds nodes for any wrappers on the way.
    fn node_for(&mut self, mut cap: &Cap, holder: &Arc<Peer>) -> Option<u32> {
        let object = cap.object()?;
        // An object that has no host yet is not listed, and would hide a cycle through it.
        let is_ours = Arc::ptr_eq(&object.adopt(holder).vat, &self.vat);
        let mut target = object.standing().checked_sub(SUSPECT).filter(|_| is_ours)?;
        let mut unknown = Vec::new();
        loop {
            let (wrapper, inner): (Weak<dyn Send + Sync>, _) = match &cap.0 {
                Kind::Promise(promise) => (Arc::downgrade(promise) as _, promise.resolution()),
                Kind::Gated(gated) => (Arc::downgrade(gated) as _, None),
                Kind::Wrapped(wrapped) => (Arc::downgrade(wrapped) as _, Some(&wrapped.cap)),
                _ => break,
            };
            if let Some(&known) = self.wrappers.get(&wrapper.as_ptr().addr()) {
                target = known;
                break;
            }
            unknown.push(wrapper);
            let Some(inner) = inner else { break };
            cap = inner;
        }
        for wrapper in unknown.into_iter().rev() {
            let (address, edge) = (wrapper.as_ptr().addr(), self.record(&[target]));
            target = self.add(Subject::Wrapper(wrapper), edge);
            self.wrappers.insert(address, target);
        }
        Some(target)
    }

    fn count(&mut self, at: usize) {
        // Pairs with the fence in `WeakCap::upgrade`: either the upgrade sees a suspect, or this sees its count.
        fence(SeqCst);
        let Node { subject, incoming, .. } = &self.nodes[at];
        let count = match subject {
            Subject::Object(object) => object.strong_count(),
            Subject::Wrapper(wrapper) => wrapper.strong_count(),
            Subject::Gone => return,
        };
        // Whatever a holder did before it let go is seen from here on.
        fence(Acquire);
        // A node that has died counts as live, because the edges recorded from it are no longer there.
        if count == 0 || count != *incoming {
            self.live.push(at as u32);
        }
    }

    fn spread(&mut self) -> Phase {
        let Some(at) = self.live.pop() else {
            let mut books = self.vat.books.lock();
            self.live = std::mem::take(&mut books.touched);
            books.condemned = self.live.is_empty();
            return if books.condemned { Phase::Empty(0) } else { Phase::Spread };
        };
        let node = &mut self.nodes[at as usize];
        if !std::mem::replace(&mut node.is_live, true) {
            self.live.extend(&self.edges[node.edges.clone()]);
            if let Some(object) = self.object(at as usize) {
                object.change_standing(SUSPECT + at, LISTED);
            }
        }
        Phase::Spread
    }

    /// Takes a condemned object's state out, which opens its cycles. None is dropped before all are out,
    /// so that a destructor's message cannot start a turn on a part of the garbage.
    fn empty(&mut self, at: usize) {
        if !self.nodes[at].is_live
            && let Some(object) = self.object(at)
        {
            mark("an object in a cycle was collected");
            object.change_standing(SUSPECT + at as u32, COLLECTED);
            let servant = object.servant.write().take();
            let host = object.owner().expect("only hosted objects are listed");
            self.garbage.extend(object.remains(servant).map(|remains| (remains, host.clone())));
        }
    }

    fn finish(&mut self) -> bool {
        if let Some((remains, host)) = self.garbage.pop() {
            self.vat.command(Command::Dispose(host.id, remains));
            return true;
        }
        self.wrappers.pop_last();
        let mut books = self.vat.books.lock();
        match self.nodes.pop() {
            Some(Node { subject: Subject::Object(object), is_live: true, .. }) => books.listed.push(object),
            Some(_) => {}
            None => {
                (books.condemned, books.next_pass) =
                    (false, self.vat.now() + self.vat.config.collection_pause());
                return false;
            }
        }
        true
    }
}
