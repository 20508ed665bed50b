//! What operators can see: counters, and who keeps objects alive.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::{LinkId, LinkStats, Resource, Stats};
use grano_wire::Lost;

use crate::cap::{Cap, Kind};
use crate::peer::Peer;
use crate::vat::{Links, Vat};

/// One reference that a peer on another node holds to an object here.
pub type Holding = grano_proto::Holding<Cap>;

/// What one peer uses.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct PeerStats {
    /// Objects that it hosts.
    pub objects: usize,
    /// References to them that other nodes hold.
    pub exports: usize,
    /// Its calls that await a reply.
    pub questions: usize,
    /// Its sessions.
    pub sessions: usize,
    /// Its unexpired certificates.
    pub certificates: usize,
    /// Its unfinished async methods.
    pub running_methods: usize,
    /// Messages in its inbox.
    pub inbox_messages: usize,
    /// Bytes in its inbox.
    pub inbox_bytes: usize,
    /// Bytes of its messages that wait for credit.
    pub waiting_bytes: usize,
    /// Messages delivered to it so far.
    pub delivered: u64,
    /// How long those have waited in its queues, in all. On a busy node it is estimated from a sample.
    pub waited: std::time::Duration,
    /// How long its methods have kept a thread busy, estimated likewise.
    pub ran: std::time::Duration,
    /// One-way messages that it had sent from an earlier host, and that were lost after it left.
    pub one_way_lost_elsewhere: Lost,
}

/// What a local object is, and what it keeps alive.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// [`Servant::type_name`](crate::Servant::type_name).
    pub type_name: &'static str,
    /// Its references to local objects.
    pub holds: Vec<Cap>,
}

impl Vat {
    /// The node's tables and totals.
    pub fn stats(&self) -> Stats {
        let mut stats = self.lock().stats();
        stats.objects = self.peers().iter().map(|peer| peer.objects.load(Relaxed)).sum();
        (stats.one_way_lost, stats.one_way_invalid) = (self.untold_losses(), self.reports.invalid.lock().0);
        stats
    }

    /// The sizes of each link's tables.
    pub fn link_stats(&self) -> Vec<LinkStats> {
        self.lock().link_stats()
    }

    /// Visits what the node at the other end of a link holds. Traffic goes on meanwhile, so this is not of one instant.
    pub fn holdings(&self, link: LinkId, mut visit: impl FnMut(Holding)) {
        let mut next = Some(0);
        while let Some(from) = next {
            let slice;
            (slice, next) = self.lock().holdings(link, from);
            slice.into_iter().for_each(&mut visit);
        }
    }
}

impl Peer {
    /// What the peer uses.
    pub fn stats(&self) -> PeerStats {
        let (mut inbox_messages, mut delivered) = (0, 0);
        let [mut waited, mut ran] = [std::time::Duration::ZERO; 2];
        for worker in self.vat.workers.iter() {
            let mut state = Links::with_mail(worker);
            state.obey();
            let tenant = state.host.tenant(self.id);
            waited += std::time::Duration::from_nanos(tenant.spent.waited);
            ran += std::time::Duration::from_nanos(tenant.spent.ran);
            let mailbox = &tenant.mailbox;
            (inbox_messages, delivered) = (inbox_messages + mailbox.len(), delivered + mailbox.delivered);
        }
        let state = self.vat.lock();
        let used = |resource| state.accounts.used(self.id, resource);
        PeerStats {
            objects: self.objects.load(Relaxed),
            exports: used(Resource::Exports),
            questions: used(Resource::Questions),
            sessions: used(Resource::Sessions),
            certificates: used(Resource::Certificates),
            running_methods: used(Resource::RunningMethods),
            inbox_messages,
            inbox_bytes: used(Resource::InboxBytes),
            waiting_bytes: used(Resource::WaitingBytes),
            delivered,
            waited,
            ran,
            one_way_lost_elsewhere: *self.owed.lost_elsewhere.lock(),
        }
    }
}

impl Cap {
    /// Tells this very reference and its clones from any other that exists, and never changes as promises settle.
    pub fn handle(&self) -> impl std::hash::Hash + use<> {
        let address: *const () = match &self.0 {
            Kind::Object(object) => Arc::as_ptr(object).cast(),
            Kind::Gated(gated) => Arc::as_ptr(gated).cast(),
            Kind::Remote(remote) => remote.as_ptr().cast(),
            Kind::Promise(promise) => Arc::as_ptr(promise).cast(),
            Kind::Wrapped(wrapped) => Arc::as_ptr(wrapped).cast(),
            Kind::Broken(error) => error.message().as_ptr().cast(),
        };
        (std::mem::discriminant(&self.0), address)
    }

    /// The number by which reports name a local object. It grants nothing.
    pub fn object_id(&self) -> Option<u64> {
        self.object().map(|object| object.id().0)
    }

    /// Looks inside a hosted local object, unless a method has it to itself just now.
    pub fn inspect(&self) -> Option<Inspection> {
        let (object, mut holds) = (self.object()?, Vec::new());
        let type_name = self.trace_object(&mut |cap| {
            // The cycle collector counts on a touch whenever a reference leaves an object.
            if cap.object().is_some() && object.touch() {
                holds.push(cap.clone());
            }
        })?;
        Some(Inspection { type_name, holds })
    }

    /// Whether a hosted local object may hold references that [`Cap::inspect`] does not show, or is too busy to tell.
    pub fn may_hide_references(&self) -> bool {
        let servant = self.object().and_then(|object| object.servant.try_read());
        servant.is_none_or(|servant| servant.as_ref().is_some_and(|it| it.may_hide_references()))
    }

    /// Whether a hosted local object holds a reference that works, or is too busy to tell.
    pub fn may_hold_working_references(&self) -> bool {
        let mut found = false;
        self.trace_object(&mut |cap| found = found || cap.failure().is_none()).is_none() || found
    }

    /// The objects of other nodes that a hosted local object holds, and whether each reference has broken.
    /// It is empty while the object is too busy to tell.
    pub fn imports_held(&self) -> Vec<(grano_wire::Identity, bool)> {
        let mut imports = Vec::new();
        self.trace_object(&mut |cap| {
            if matches!(cap.end().0, Kind::Remote(_)) {
                let is_broken = cap.failure().is_some_and(|error| error.is_broken());
                imports.extend(cap.identity().map(|identity| (identity, is_broken)));
            }
        });
        imports
    }

    /// Returns the name of the object's type, unless it could not look.
    fn trace_object(&self, visit: &mut dyn FnMut(&Cap)) -> Option<&'static str> {
        let servant = self.hosted()?.0.servant.try_read()?;
        let servant = servant.as_ref()?;
        servant.trace(visit);
        Some(servant.type_name())
    }
}
