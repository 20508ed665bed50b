//! One tenant's part of a term.
//!
//! Its gates, its memory and its writes all belong to that. So a move can end them and leave its neighbours' alone, and
//! no work that was under way can act on the tenant afterwards, even if it stays or comes back.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use grano_vat::{LONGEST_FLUSH, PublicKey, Tenure};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::durable::grants::TenantsNotary;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::loans::longest_loan;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::moves::Arrival;
use crate::durable::records::Space;

pub(in crate::durable) struct Tenancy {
    pub key: PublicKey,
    pub arrival: Arrival,
    pub ledgers: Arc<LeaderTerm>,
    pub began: Instant,
    old_stays_end: Mutex<Instant>,
    /// A move has made its cut, or it has been removed, so it writes nothing more.
    pub is_sealed: AtomicBool,
    pub bytes_saved: AtomicU64,
}

impl Tenancy {
    /// When the gates that it lent from its last home must have closed.
    pub fn old_loans_end(&self) -> Option<Instant> {
        self.arrival.lent.map(|lease| self.began + longest_loan(lease))
    }

    /// When nothing that it sent before it came can start any more, unless that [lease](crate::durable::leadership::stays) is renewed.
    pub fn old_stays_end(&self) -> Instant {
        *self.old_stays_end.lock()
    }

    /// An earlier host whose lease has run out may ask again, for as long as it keeps the messages.
    pub fn may_have_old_stays(&self) -> bool {
        self.old_stays_end() + LONGEST_FLUSH > Instant::now()
    }

    /// Fails after that, since later terms may then not allow for it.
    pub fn renew_old_stays(&self) -> bool {
        let (mut end, now) = (self.old_stays_end.lock(), Instant::now());
        self.arrival.stay.filter(|_| *end + LONGEST_FLUSH > now).inspect(|stay| *end = now + *stay).is_some()
    }
}

impl crate::Peer {
    /// How many bytes it has written to its ledger since this node last began to serve it.
    pub fn bytes_saved(&self) -> u64 {
        let term = Tenant::find(self).and_then(|tenant| tenant.leased().ok());
        term.and_then(|term| Some(term.tenancy.as_ref()?.bytes_saved.load(Relaxed))).unwrap_or(0)
    }
}

impl LeaderTerm {
    /// In the ledger's term: begins that of a tenant, unless it has one.
    pub fn take_in(&self, peer: &grano_vat::Peer, arrival: Arrival) {
        let mut tenancies = self.tenancies.write();
        if !self.is_ended() {
            tenancies.entry(Space::of(&peer.key())).or_insert_with(|| self.for_tenant(peer, arrival));
        }
    }

    /// In the ledger's term: ends a tenant's, whose move has been called off after its cut, and begins the next.
    pub fn renew(&self, peer: &grano_vat::Peer) {
        let space = Space::of(&peer.key());
        let Some(old) = self.of(space) else { return };
        old.tenure.end(moved());
        self.forget_memory(space);
        let new = self.for_tenant(peer, old.tenancy.as_ref().expect("it is a tenant's").arrival);
        self.tenancies.write().entry(space).and_modify(|term| *term = new);
    }

    fn for_tenant(&self, peer: &grano_vat::Peer, arrival: Arrival) -> Arc<Self> {
        let (mut term, key, ledgers) = (self.copy(), peer.key(), Arc::new(self.copy()));
        let (is_sealed, bytes_saved) = Default::default();
        let began = Instant::now();
        let old_stays_end = Mutex::new(began + arrival.stay.unwrap_or_default());
        let tenancy = Tenancy { key, arrival, ledgers, began, old_stays_end, is_sealed, bytes_saved };
        term.tenure = self.tenure.part(peer);
        term.hold_forwards(&tenancy, peer.vat());
        term.tenancy = Some(Arc::new(tenancy));
        // Its generation goes on from the one that it arrived with, so that a move rewrites no record.
        (term.generation, term.mark) = (arrival.generation_at(self.generation), rand::random());
        let term = Arc::new(term);
        term.tenure.notary.get_or_init(|| Box::new(TenantsNotary(key, Arc::downgrade(&term))));
        term
    }

    /// The term of the tenant that has this space.
    pub fn of(&self, space: Space) -> Option<Arc<Self>> {
        self.tenancies.read().get(&space).cloned()
    }

    /// The term of the whole ledger.
    pub fn ledgers(self: &Arc<Self>) -> Arc<Self> {
        self.tenancy.as_ref().map_or(self, |it| &it.ledgers).clone()
    }

    pub fn is_of(&self, tenant: PublicKey) -> bool {
        self.tenancy.as_ref().is_some_and(|it| it.key == tenant)
    }

    /// For the gates of that tenant's grants, if it is here.
    pub fn tenure_of(&self, tenant: PublicKey) -> Option<Arc<Tenure>> {
        Some(if self.is_of(tenant) {
            self.tenure.clone()
        } else {
            self.of(Space::of(&tenant))?.tenure.clone()
        })
    }

    pub fn is_sealed(&self) -> bool {
        self.tenancy.as_ref().is_some_and(|it| it.is_sealed.load(SeqCst))
    }

    /// Whether a move has ended it. The tenant's records and memory may then be gone, or be a later term's.
    pub fn is_over(&self) -> bool {
        self.is_sealed() && self.is_ended()
    }
}
