//! Whose work a drain waits for, and how far it has got.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::time::Duration;

use grano_proto::{PeerId, ShutFeeds, moving, shutting_down};
use grano_wire::{Error, ObjectId};
use parking_lot::Mutex;

use super::token::Reach;
use crate::gate::tenure::Tenure;

/// A tenant that is behind for this long takes no new one-way messages. Tasks get as long in a hold.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// A chain of more messages than this is taken for a circle, and a method that sends more for a loop, if time runs out.
pub(crate) const LONGEST_CHAIN: u8 = 16;
pub(crate) enum Extent {
    /// All but the node's own peer, which carries the ledger's traffic.
    Node { own: Option<PeerId> },
    /// The tenants of one ledger or just one of them, and whatever else is reached through their gates.
    Ledger { tenure: Arc<Tenure>, tenants: BTreeSet<PeerId> },
}

impl Extent {
    pub fn tenure(&self) -> Option<&Arc<Tenure>> {
        match self {
            Extent::Node { .. } => None,
            Extent::Ledger { tenure, .. } => Some(tenure),
        }
    }

    pub fn is_stop(&self) -> bool {
        self.tenure().is_none()
    }

    /// Such a move gives up rather than refuse a neighbour's messages that pass none of its gates.
    pub fn is_one_tenant(&self) -> bool {
        self.tenure().is_some_and(|tenure| tenure.tenant().is_some())
    }

    pub fn has_moved(&self) -> bool {
        self.tenure().is_some_and(|tenure| tenure.is_ended())
    }

    /// Whether all of this tenant's work counts. `None` is the program outside any peer.
    pub fn has(&self, peer: Option<PeerId>) -> bool {
        match self {
            Extent::Node { own } => peer.is_none() || peer != *own,
            Extent::Ledger { tenants, .. } => peer.is_some_and(|peer| tenants.contains(&peer)),
        }
    }

    /// Whether an object on another node may be behind one of its gates.
    pub fn reaches_elsewhere(&self) -> bool {
        self.tenure().is_some_and(|tenure| tenure.has_named_gates())
    }

    /// Whether a neighbour's message of this reach may turn out to be for one of its objects. See `drain::earlier`.
    pub fn may_be_reached_by(&self, reach: Reach) -> bool {
        match reach {
            Reach::PromisedSend => true,
            Reach::SendElsewhere => self.reaches_elsewhere(),
            // One tenant's move must not wait for all its neighbours' calls.
            Reach::Promise => !self.is_one_tenant(),
            Reach::CallElsewhere => !self.is_one_tenant() && self.reaches_elsewhere(),
            Reach::Nobody | Reach::Tenure(_) | Reach::Tenures | Reach::Standby => false,
        }
    }

    /// Whether a neighbour's work of this reach has come through its gates, and so counts.
    pub fn is_within(&self, reach: Reach) -> bool {
        self.tenure().is_some_and(|tenure| match reach {
            Reach::Tenure(tenures) => tenures.contains(&Arc::as_ptr(tenure).addr()),
            reach => reach == Reach::Tenures,
        })
    }

    pub fn refusal(&self) -> Error {
        if self.is_stop() { shutting_down() } else { moving() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    CatchUp,
    Hold,
    Cut,
}

/// The part of a drain that messages are judged by. Times are on the clock of the node's queues.
#[derive(Clone)]
pub(crate) struct Scope {
    /// The round that began with it, which no other drain's did.
    pub id: u32,
    pub extent: Arc<Extent>,
    pub step: Step,
    pub since: Duration,
    pub began: Duration,
    /// When its first try began.
    pub first_began: Duration,
    pub grace: Duration,
    /// Another node is to serve its tenants, so references can follow them.
    pub has_successor: bool,
    /// Its hold has had its time, and starts nothing while the last turns end.
    pub is_still: bool,
    /// The number of the last message that was queued before its hold.
    pub held_from: u64,
    /// Its hold has finished what was running, and keeps references that follow waiting only for newcomers and messages
    /// on promises. Under load there are always more, so it acts as if its first second were over.
    pub is_hurried: bool,
    /// A move's hold starts no more one-way messages from other nodes. Its direct senders have finished before it, so
    /// those were on a promise or behind a facet, and there may be no end to them.
    pub is_closed: bool,
    /// It is waiting for earlier messages on promises or at facets, or has paused. So it ends no loop.
    pub only_waits: bool,
    /// The tenants that have stayed behind. They take no new one-way messages.
    pub laggards: BTreeSet<Option<PeerId>>,
    /// Those of them that take none even on references that follow.
    pub unspared: BTreeSet<PeerId>,
    /// The objects whose calls give a laggard more work all the same, and since when. They take no calls from other
    /// nodes. If that does not help, nor do their tenants' other objects.
    pub feeders: BTreeMap<(PeerId, Option<ObjectId>), Duration>,
    /// Each tenant whose newer one-way messages have given a laggard more work, with that laggard.
    pub suppliers: BTreeSet<(PeerId, PeerId)>,
    /// The laggards whose senders on other nodes are told to hold off.
    pub warned: BTreeSet<PeerId>,
    /// Present while all its senders on other nodes are to be shut. See `drain::senders`.
    pub shut_since: Option<Duration>,
    /// Those who send through its gates or through facets are shut with them, and stay so while any is awaited.
    pub shuts_feeds: bool,
    /// Its work has ended, and it has asked the holders of its gates for the last time.
    pub has_asked_last: bool,
    /// Those who send to its tenants through their neighbours' facets.
    pub feeds: Vec<ShutFeeds>,
    /// And those who send to its neighbours' objects through its gates.
    pub lanes: ShutFeeds,
    /// Present from its cut on.
    pub unspared_senders: Option<Arc<dyn Send + Sync>>,
    /// The tenants for whom a move may yet give up.
    pub obstacles: BTreeSet<Option<PeerId>>,
    /// Those that have been seen to have a loop, or to get work from one. All workers share it.
    pub loopers: Arc<Mutex<BTreeSet<Option<PeerId>>>>,
}

impl Scope {
    /// Adds what messages have noted in another worker's copy.
    pub fn merge(&mut self, copy: &Scope) {
        self.feeders.extend(&copy.feeders);
        self.suppliers.extend(&copy.suppliers);
    }

    /// Whether a loop of this tenant's that has had its time is to end. It would be lost in vain if the move then gave
    /// up for another tenant.
    pub fn ends_loop(&self, tenant: Option<PeerId>) -> bool {
        let mut loopers = self.loopers.lock();
        loopers.insert(tenant);
        self.step == Step::Hold || !self.only_waits && self.obstacles.is_subset(&loopers)
    }

    /// From then on it refuses what methods send too.
    pub fn patience_ends(&self) -> Duration {
        self.first_began + self.grace / 10
    }
}

/// How many messages one method has sent during drains, and the second of the first.
#[derive(Default)]
pub(crate) struct Streak(AtomicU8, AtomicU32);

impl Streak {
    /// Counts one more, and returns whether the method has kept that up for longer than `limit`.
    pub fn has_outlasted(&self, limit: Duration, now: Duration) -> bool {
        let (sent, now) = (self.0.load(Relaxed), now.as_secs() as u32);
        self.0.store(sent.saturating_add(1), Relaxed);
        if sent == 0 {
            self.1.store(now, Relaxed);
        }
        sent >= LONGEST_CHAIN && u64::from(now.saturating_sub(self.1.load(Relaxed))) >= limit.as_secs()
    }
}
