//! Requests that no honest program makes, for testing that a host refuses them.
//!
//! They grant nothing: any node could put the same bytes on its own links.

use std::sync::Arc;

use grano_proto::{Change, LinkId, Outward};
use grano_wire::{Error, ErrorKind, ExportId, GateName, Lost, Note, ObjectId, PublicKey, Result};

use crate::call::{Payload, Recipient, Responder};
use crate::cap::{Cap, Kind, Remote};
pub use crate::flat::holds_one_lock;
use crate::gate::{Gate, GateSpec};
use crate::mailbox::{Delivery, Metered, Source};
use crate::peer::Peer;
use crate::sends::{Counted, SharedSends};
use crate::turn::{Context, Late};
use crate::vat::Vat;

fn remote(cap: &Cap) -> Result<&Remote> {
    match &cap.end().0 {
        Kind::Remote(remote) => Ok(remote),
        _ => Err(Error::new(ErrorKind::Invalid, "not a settled reference to another node")),
    }
}

/// Runs `work` on this thread as if it were one of the peer's tasks.
pub fn as_peer<R>(peer: &Arc<Peer>, work: impl FnOnce() -> R) -> R {
    Context::Task(peer.clone(), None).enter(work)
}

/// The same, as if it were the rest of a call to `object`, if there is one, that came through no gate.
pub fn as_object<R>(peer: &Arc<Peer>, object: Option<ObjectId>, work: impl FnOnce() -> R) -> R {
    let Some(object) = object else { return as_peer(peer, work) };
    let (gates, tally, caller) = Default::default();
    Context::Late(Late { peer: peer.clone(), object, giver: object, gates, tally, caller }).enter(work)
}

/// One one-way message's own counts.
pub struct Fate(SharedSends);

impl Fate {
    /// What is known to be lost, once it has started or been counted.
    pub fn settled(&self) -> Option<Lost> {
        self.0.settled()
    }
}

/// Sends a one-way message that is counted apart from its reference's others.
pub fn send_apart(cap: &Cap, payload: Payload) -> Result<Fate> {
    let sends = SharedSends::default();
    cap.post_own(payload, Responder(Recipient::Sending(Counted::of(sends.clone()))))?;
    Ok(Fate(sends))
}

/// The number by which this reference is known on the wire.
pub fn export_id(cap: &Cap) -> Option<u64> {
    remote(cap).ok().map(|remote| remote.export.0)
}

/// The link on which that number holds.
pub fn link_id(cap: &Cap) -> Option<LinkId> {
    remote(cap).ok().map(|remote| remote.session.link)
}

/// Whether two references to another node use one session.
pub fn same_session(one: &Cap, other: &Cap) -> bool {
    remote(one).is_ok_and(|one| remote(other).is_ok_and(|other| one.session.id == other.session.id))
}

/// A reference that claims export `id` in the session of `sibling`, which must outlive it. Dropping it releases nothing.
pub fn forge(sibling: &Cap, id: u64) -> Cap {
    remote(sibling).map_or_else(Cap::broken, |sibling| {
        // No object has this number, so it equals no real reference.
        Remote::forged(sibling.session.clone(), ExportId(id), ObjectId(1))
    })
}

/// A signed certificate for `recipient`, as bytes that [`redeem`] takes.
pub fn certify(cap: &Cap, recipient: PublicKey) -> Result<Vec<u8>> {
    let remote = remote(cap)?;
    remote.session.vat.lock().sign_certificate(remote.import(), recipient)
}

/// Presents a certificate from [`certify`] as `holder`, whoever it names.
pub fn redeem(holder: &Arc<Peer>, bytes: &[u8]) -> Cap {
    let presented = holder.vat.lock().present_certificate(holder.id, bytes);
    presented.unwrap_or_else(Cap::broken)
}

/// What other nodes call a gate, if any has heard of it.
pub fn gate_name(gate: &Gate) -> Option<GateName> {
    gate.name.get().map(|named| named.0)
}

/// Asks the host of `cap` to take off the gates that it last gained, whoever put them on.
pub fn take_gates_off(holder: &Arc<Peer>, cap: &Cap) -> Cap {
    holder.take_import(cap.end(), Some(Change::Back), Vec::new())
}

/// Tells the host of `cap` that it went out through another's gate, with a note.
pub fn put_gate_on(holder: &Arc<Peer>, cap: &Cap, name: GateName) -> Cap {
    let (gates, note) = (vec![(name, Gate::new(GateSpec::default()))], Some(Note::default()));
    holder.take_import(
        cap.end(),
        Some(Change::Out(Outward { gates, note, is_echo: false, limits: Box::default(), token: 0 })),
        Vec::new(),
    )
}

/// What this worker has done wrong with its steps for busy links. Each must be left exactly once.
pub fn misplaced_steps(vat: &Vat) -> Option<&'static str> {
    let state = vat.lock();
    let mailboxes = state.host.tenants.iter().flatten().map(|tenant| &tenant.mailbox);
    let mut waiting =
        mailboxes.flat_map(|it| it.backlogs.messages().chain(&it.aside).chain(it.sidings.messages()));
    let keeps_credit = |it: &Delivery| {
        matches!(it.metered, Metered::AtObject | Metered::Held)
            && matches!(&it.source, Source::Remote(_, receipt) if !receipt.is_set_aside())
    };
    let dropped =
        waiting.any(keeps_credit).then_some("a message keeps its credit while it waits at its object");
    dropped.or((state.repeated_steps() > 0).then_some("a step has been left twice"))
}
