//! What a link keeps so that no forward outlasts its caller's reference. See `steps::mandates`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grano_wire::{PartyId, PublicKey, Time};

use crate::ids::SessionId;
use crate::mandate::{Mandate, Phase, Principal};

/// About what a row of any of these maps takes.
const ROW_BYTES: usize = 96;

/// At a facet's node, for the callers on this link.
#[derive(Default)]
pub struct Mandates {
    /// Each is a row of its session, so that a break finds it.
    pub rows: BTreeMap<Principal, Row>,
    /// Sessions that are owed a Settled, with its number.
    pub unsettled: BTreeMap<SessionId, u64>,
    /// The last batch with one.
    pub last_settled: u64,
    /// Parties that are owed a Done, and whether that answers a Cut.
    pub asked: BTreeSet<(PartyId, bool)>,
    /// The batches that say which peers forward to other nodes.
    pub announced: BTreeMap<PublicKey, u64>,
    /// Sessions whose forwards wait for their caller to hear something.
    pub listening: BTreeSet<SessionId>,
    pub owes_drained: bool,
}

pub struct Row {
    pub mandate: Arc<Mandate>,
    /// When this link began to end it.
    pub ending_since: Option<Time>,
}

impl Row {
    pub fn end(&mut self, phase: Phase, now: Time) {
        self.ending_since.get_or_insert(now);
        self.mandate.advance(phase);
    }
}

impl Mandates {
    pub fn of(&mut self, session: SessionId) -> impl Iterator<Item = (&Principal, &mut Row)> {
        self.rows.range_mut((session, None)..).take_while(move |(key, _)| key.0 == session)
    }

    pub fn is_at_rest(&self) -> bool {
        self.rows.is_empty() && self.unsettled.is_empty() && self.asked.is_empty() && !self.owes_drained
    }

    pub fn bytes(&self) -> usize {
        self.asked.len() * ROW_BYTES
    }
}

/// At a facet's node, for the targets on this link.
#[derive(Default)]
pub struct Loans {
    pub rows: BTreeMap<PartyId, Loan>,
    last: u32,
    pub parties: BTreeMap<LoanKey, PartyId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoanKey {
    /// The one with the target.
    pub session: SessionId,
    pub mandate: (Principal, u64),
    /// Its forwards left after that was withdrawn, as from a promise. It gets no term.
    pub is_late: bool,
}

impl Loans {
    pub fn free_party(&mut self) -> PartyId {
        loop {
            self.last = self.last.wrapping_add(1);
            let party = PartyId::of_caller(self.last);
            if !self.rows.contains_key(&party) {
                return party;
            }
        }
    }
}

/// One caller's forwards in one session.
pub struct Loan {
    pub mandate: Arc<Mandate>,
    pub key: LoanKey,
    /// Their numbers are below this.
    pub below: u64,
    /// The end of the last Term, on this node's clock.
    pub told: Time,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Open,
    /// An Await is unanswered. It is stale if another forward has gone since.
    Awaited {
        is_stale: bool,
    },
    Done,
    Cut,
}

/// At a caller's node.
#[derive(Default)]
pub struct FarForwards {
    /// The other node's peers whose forwards can outlast its process.
    pub peers: BTreeSet<PublicKey>,
    /// The sessions that await a Settled, by its number.
    pub numbers: BTreeMap<u64, SessionId>,
    /// The same, with whether nothing else keeps their break from being reported.
    pub unsettled: BTreeMap<SessionId, bool>,
}

impl FarForwards {
    pub fn bytes(&self) -> usize {
        (self.peers.len() + self.numbers.len()) * ROW_BYTES
    }
}
