//! Every worker's lock at once. No message is then sent, received, queued or started anywhere on the node.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::{PeerId, effort};
use grano_proto::dep::MutexGuard;

use super::Worker;
use super::trace::Standstill;
use crate::flat::Section;
use crate::run::Tenant;
use crate::run::commands::obey;
use crate::vat::{State, Tables, Vat};

/// It reads as the first worker, whose drains then stand for the node's.
pub(crate) struct Whole<'a> {
    first: MutexGuard<'a, State>,
    others: Vec<MutexGuard<'a, State>>,
    _standstill: Option<Standstill<'a>>,
    _section: Section,
}

impl Vat {
    /// This stops every thread of the node, so it is for rare steps.
    pub(crate) fn lock_all(&self) -> Whole<'_> {
        effort::next_step();
        let _standstill = self.workers.standstills.get().map(Standstill::begin);
        let (_section, first) = (Section::locked(), self.workers.first.lock());
        grano_proto::dep::IS_IN_ORDER.set(true);
        let others = self.workers.others().map(Worker::lock).collect();
        grano_proto::dep::IS_IN_ORDER.set(false);
        let mut whole = Whole { first, others, _standstill, _section };
        whole.gather();
        whole
    }
}

impl Whole<'_> {
    /// Has the workers agree on the time and the count of messages, and tells the first what the others have noted.
    ///
    /// No step is left in a link's tray afterwards.
    fn gather(&mut self) {
        while !self.others.is_empty() && self.states_mut().fold(false, |any, state| any | state.empty_trays())
        {
        }
        let (now, mut awake, mut posted) = (self.host.env.now(), self.host.awake, 0);
        for tables in self.tables_mut() {
            tables.advance(now);
            tables.open_mail();
            (awake, posted) = (awake.max(tables.awake), posted.max(tables.posted));
        }
        self.tables_mut().for_each(|tables| (tables.awake, tables.posted) = (awake, posted));
        self.host.common.posted.store(posted, Relaxed);
        for other in &self.others {
            self.first.host.drains.iter_mut().zip(&other.host.drains).for_each(|(own, its)| own.merge(its));
        }
    }

    pub fn states(&self) -> impl Iterator<Item = &State> {
        [&*self.first].into_iter().chain(self.others.iter().map(|state| &**state))
    }

    pub fn states_mut(&mut self) -> impl Iterator<Item = &mut State> {
        [&mut *self.first].into_iter().chain(self.others.iter_mut().map(|state| &mut **state))
    }

    pub fn tables(&self) -> impl Iterator<Item = &Tables> {
        self.states().map(|state| &*state.host)
    }

    pub fn tables_mut(&mut self) -> impl Iterator<Item = &mut Tables> {
        self.states_mut().map(|state| &mut *state.host)
    }

    /// Each worker's part of each peer.
    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.tables().flat_map(|tables| tables.tenants.iter().flatten()).map(|tenant| &**tenant)
    }

    /// Each worker's part of one.
    pub fn parts_of(&self, peer: PeerId) -> impl Iterator<Item = &Tenant> {
        self.tables().filter_map(move |tables| tables.tenants.get(peer.0 as usize)?.as_deref())
    }

    /// Whether a step that was taken under this lock has left one worker something for another.
    pub fn has_mail(&self) -> bool {
        self.tables().any(|tables| tables.inbox.has_mail())
    }

    /// Carries out every command that waits.
    pub fn obey(&mut self) {
        while self.states_mut().map(obey).fold(false, |any, has_more| any | has_more) {}
    }
}

impl Drop for Whole<'_> {
    fn drop(&mut self) {
        let Tables { drains, awake, posted, .. } = &*self.first.host;
        for other in &mut self.others {
            other.host.drains.clone_from(drains);
            other.host.awake = other.host.awake.max(*awake);
            other.host.posted = other.host.posted.max(*posted);
        }
    }
}

impl Deref for Whole<'_> {
    type Target = State;
    fn deref(&self) -> &State {
        &self.first
    }
}

impl DerefMut for Whole<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.first
    }
}
