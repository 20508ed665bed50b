//! Finding the senders who keep a stop or a move waiting, though all their references have been revoked.
//!
//! Nothing tells a liar from a holder with a long backlog. So a revocation is how an operator gets past one.

use std::collections::BTreeSet;
use std::task::Poll;

use grano_wire::Time;

use crate::host::Host;
use crate::ids::SessionSlot;
use crate::link::state::Link;

/// How many of the link's exports one tick looks at.
const STEP: u32 = 128;

impl<H: Host> Link<H> {
    pub(crate) fn go_on_with_census(&mut self, now: Time) {
        let (from, mut suspects) = self.shutters.census.take().unwrap_or_else(|| (0, self.owing_senders()));
        if suspects.is_empty() {
            return;
        }
        let (rows, next) = self.exports.scan(from, STEP);
        let theirs = rows.filter(|(_, row)| suspects.contains(&row.session()));
        for export in theirs.map(|(export, _)| export).collect::<Vec<_>>() {
            if let Some((lane, target)) = self.exported_object(export)
                && !matches!(H::gate_failure(&target, now), Poll::Ready(Some(_)))
            {
                suspects.remove(&lane.session);
            }
        }
        match next {
            Some(next) => self.shutters.census = Some((next, suspects)),
            None => {
                for s in suspects {
                    self.shutters.asking.get_mut(&s).into_iter().for_each(|it| it.is_revoked = true);
                }
            }
        }
    }

    fn owing_senders(&self) -> BTreeSet<SessionSlot> {
        let owing = self
            .shutters
            .asking
            .iter()
            .filter(|(_, it)| (it.unsent > Some(0) || it.awaits_facets) && !it.is_revoked);
        owing.map(|(&s, _)| s).collect()
    }

    /// For a session that may be getting a reference that works.
    pub(crate) fn forget_census_of(&mut self, s: SessionSlot) {
        self.shutters.census.iter_mut().for_each(|(_, suspects)| _ = suspects.remove(&s));
        self.shutters.asking.get_mut(&s).into_iter().for_each(|it| it.is_revoked = false);
    }
}
