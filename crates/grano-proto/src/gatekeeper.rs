//! What an endpoint needs from whatever owns the gates.
//!
//! A node that enforces another's gate *holds* it, and the gate's maker has *lent* it. Held gates stay open for
//! a *term*, which the link's own echoes renew.

use grano_wire::{Error, GateName, Limit, Lineage, Note, PublicKey, Time};

use crate::ids::HoldId;
use crate::session::gifts::OnItsWay;
use crate::tab::Tab;

/// The part of a [`Host`](crate::Host) that knows gates, under the same rules.
pub trait Gatekeeper {
    /// A gate. The endpoint keeps one so that its name goes on meaning something.
    type Gate: Clone;
    /// A gate that another node made. It does not keep the gate.
    type Held;
    /// What the held gates of one link stay open for.
    type Term;
    /// Work on behalf of another node that holds a gate. A revocation waits until it is dropped.
    type Loan;

    /// One of this node's own gates, or an open one that it holds.
    fn find_gate(&self, name: GateName) -> Option<Self::Gate>;

    /// The peer of this node that shares through the gate, if that is known.
    fn sharer(gate: &Self::Gate) -> Option<PublicKey>;

    /// Whether its maker is about to cut it, or has. See `steps::shutting_gates`.
    fn is_gate_shut(&self, gate: &Self::Gate) -> bool;

    /// A term that has no end until it is first renewed.
    fn begin_term(&mut self) -> Self::Term;
    /// A term that has lapsed stays so.
    fn renew_term(&mut self, term: &Self::Term, until: Time);
    fn has_lapsed(term: &Self::Term, now: Time) -> bool;
    /// When it will have, unless it is renewed.
    fn end_of_term(term: &Self::Term) -> Time;
    /// Closes its gates.
    fn end_term(&mut self, term: Self::Term);

    /// A gate that waits for its maker's word. One of the next two follows.
    fn expect_gate(&mut self, name: GateName) -> Self::Gate;
    /// Its maker cannot be asked.
    fn refuse_gate(&mut self, gate: Self::Gate, why: Error);
    /// Its maker is being asked. When it is dropped, the host calls [`Endpoint::unhold`](crate::Endpoint).
    fn hold_gate(&mut self, gate: &Self::Gate, term: &Self::Term, hold: HoldId) -> Self::Held;
    fn open_gate(&mut self, gate: &Self::Held, until: Time, voucher: &[u8], lineage: Lineage);
    /// Arranges to call [`Endpoint::unhold`](crate::Endpoint) once nothing more can start through the gate.
    fn close_gate(&mut self, gate: &Self::Held, hold: HoldId, why: Error);
    /// Shuts it and answers with that number, or opens it. See `steps::shutting_gates`.
    fn shut_gate(&mut self, gate: &Self::Held, hold: HoldId, number: Option<u64>);

    /// Starts to call [`Endpoint::open_loan`](crate::Endpoint), and `close_loan` when the gate closes.
    fn lend(&mut self, gate: Self::Gate, hold: HoldId) -> Self::Loan;
    fn lent(loan: &Self::Loan) -> &Self::Gate;
    /// False while a loan that has not been closed is of a leadership that may have been replaced.
    fn may_renew_loans(&mut self, now: Time) -> bool;
    /// Whether a notice that was sent under a held gate may yet start on any node.
    fn has_warrants(&self) -> bool;
}

/// Gates, with what other nodes call them.
pub type Named<G> = Vec<(GateName, G)>;

/// What a giver asks of the host of an import that it passes on.
#[derive(Clone)]
pub enum Change<G> {
    /// See [`Crossing::Out`](grano_wire::Crossing::Out).
    Out(Outward<G>),
    /// See [`Crossing::Back`](grano_wire::Crossing::Back).
    Back,
}

/// The gates that a reference gains on its way out through a membrane, or by being narrowed.
#[derive(Clone)]
pub struct Outward<G> {
    pub gates: Named<G>,
    pub note: Option<Note>,
    pub is_echo: bool,
    /// An expiry among them is on this node's clock.
    pub limits: Box<[Limit]>,
    pub token: u64,
}

/// A change as it reaches the host.
pub struct Arrival<G> {
    pub change: Change<G>,
    /// The peer that asks for it, and that peer's node.
    pub giver: PublicKey,
    pub giver_node: PublicKey,
    /// Pays for what the change takes.
    pub tab: Tab,
    /// A promise for the changed reference is to take no one-way message.
    pub is_shut: bool,
    /// To be kept until the messages on such a promise have been queued.
    pub on_its_way: Option<OnItsWay>,
}
