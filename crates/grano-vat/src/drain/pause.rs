//! A drain that never holds or cuts, for a ledger that is about to lose its majority.
//!
//! Its senders stay shut until it is dropped, so nobody accepts a one-way message that no node could save.

use std::sync::Arc;

use grano_proto::Standing;

use super::steps::{Drain, Progress};
use crate::gate::tenure::Tenure;
use crate::owed::Extent;
use crate::peer::Peer;
use crate::vat::Vat;
use crate::workers::Whole;

impl Vat {
    /// Begins to finish the one-way messages that a move would. Once that is done, new ones are refused and calls go on.
    pub fn begin_pause(self: &Arc<Self>, tenure: Arc<Tenure>, tenants: &[Arc<Peer>]) -> Drain {
        let tenants = tenants.iter().map(|it| it.id).collect();
        let mut drain = Drain::begin(self, Extent::Ledger { tenure, tenants }, false);
        drain.only_pauses = true;
        drain.roll.limit_earlier(drain.first_began + self.config.grace / 2);
        drain
    }
}

impl Drain {
    /// In place of a hold, once the senders on other nodes have stopped.
    pub(super) fn pause(&mut self, state: &mut Whole<'_>) {
        let is_done = self.owed(state, u32::MAX).is_empty() && self.roll.has_none_from(Standing::Promised);
        let tenants = state.peers_of(&self.extent);
        let scope = self.scope(state);
        scope.laggards.extend(tenants.into_iter().map(Some));
        scope.only_waits = is_done;
        self.outcome = is_done.then_some(Progress::Done);
    }

    /// Whether any of its tenants' saves is under way.
    pub fn is_saving(&self) -> bool {
        self.has_errands()
    }
}
