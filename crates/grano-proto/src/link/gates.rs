//! The gates that the two sides of a link hold of each other.

use grano_wire::{Error, Time};

use crate::effort::{Deque, Sorted};
use crate::gatekeeper::Gatekeeper;
use crate::ids::SessionSlot;
use crate::tab::{Charge, Tab, Tabs};

/// About what a hold or a loan takes, with its gate and its task.
pub const ROW_BYTES: usize = 1536;
/// About what a gate takes while nobody uses it.
pub const GATE_BYTES: usize = 928;

pub struct Hold<G: Gatekeeper> {
    pub gate: G::Held,
    /// Anyone can name a gate, so its maker pays only once it has owned up to it.
    pub charge: Option<Charge>,
    /// That of the giver who first named it.
    pub tab: Tab,
}

/// Their gates that we enforce.
pub struct Holds<G: Gatekeeper> {
    pub rows: Sorted<u64, Hold<G>>,
    /// Present while there are rows.
    pub term: Option<G::Term>,
}

/// Our gates that they enforce.
pub struct Loans<G: Gatekeeper> {
    pub rows: Sorted<u64, (G::Loan, Charge)>,
    /// Closes that go in the next batch to be sealed, ahead of any that are already full.
    pub unwritten: Deque<(u64, Error)>,
    /// The last batch with a Close in it.
    pub last_close: u64,
    /// A holder's first term begins with its Hold, which may come early and so go unechoed. This is when the
    /// latest such term is over.
    pub first_term_ends: Time,
    /// Closed loans, each with the time by which its holder must have stopped.
    pub closing: Deque<(Time, u64)>,
    /// The same for all of them, once the link has ended.
    pub all_end: Time,
}

/// A gate that was named on this link.
pub struct Kept<G: Gatekeeper> {
    /// It may be asked for until then.
    pub until: Time,
    pub gate: G::Gate,
    /// The one that pays.
    pub session: SessionSlot,
    /// An import of that session was to gain it, and gave its recipient an open reference.
    pub opens: bool,
}

pub struct Gates<G: Gatekeeper> {
    pub holds: Holds<G>,
    pub loans: Loans<G>,
    pub kept: Deque<Kept<G>>,
    /// Gates that are held on the other side's word, which its next certificates are likely to name too, and
    /// revoked ones that it held.
    pub named: Deque<(Time, G::Gate, Charge)>,
    /// What all but `kept` take, by the peer that shared through them.
    pub tabs: Tabs,
}

impl<G: Gatekeeper> Gates<G> {
    pub fn new() -> Self {
        let (unwritten, first_term_ends, closing, kept, named, tabs) = Default::default();
        Gates {
            holds: Holds { rows: Sorted::default(), term: None },
            loans: Loans {
                rows: Sorted::default(),
                unwritten,
                last_close: 0,
                first_term_ends,
                closing,
                all_end: Time::NEVER,
            },
            kept,
            named,
            tabs,
        }
    }

    pub fn len(&self) -> usize {
        self.holds.rows.len() + self.loans.rows.len()
    }

    /// The hold that its maker has just said is open.
    pub fn opened(&mut self, hold: u64, kept_bytes: usize) -> Option<&G::Held> {
        let row = self.holds.rows.get_mut(&hold)?;
        row.charge.get_or_insert_with(|| row.tab.charge(ROW_BYTES + kept_bytes));
        Some(&row.gate)
    }
}
