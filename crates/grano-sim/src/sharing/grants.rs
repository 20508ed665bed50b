//! Making and revoking gates, and what can befall their ledgers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::wire::GateName;
use grano_vat::{Error, ErrorKind, Gate, GateSpec, Gates, Peer, TICK, probe};

use super::Sharing;
use super::ledger::Ledger;
use super::model::{self, Origin};
use super::party::Held;
use crate::shadow::{GateId, HandleId};

/// A lapse that is longer can outlast a shortened certificate, and so is a fault.
pub(super) const BRIEF_LAPSE: Duration = Duration::from_secs(1);

/// What kind of gate to make. The default is what `revocable()` makes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Grant {
    /// An earlier gate of the same peer's, whose end is this one's too.
    pub parent: Option<GateId>,
    /// It needs the lease of its node's ledger, as a ticket's does.
    pub is_leased: bool,
    /// It makes first contact, and is no membrane.
    pub is_first_contact: bool,
    /// How long it lasts.
    pub lifetime: Option<Duration>,
}

/// A real gate, and the life of the peer that made it.
pub(super) struct Made {
    /// Until its maker forgets it.
    pub kept: Option<Arc<Gate>>,
    pub gate: Weak<Gate>,
    pub peer: Option<Arc<Peer>>,
}

impl Sharing {
    /// Puts a new gate on one of the holder's own objects.
    pub fn grant(&mut self, handle: HandleId, grant: Grant) -> (GateId, HandleId) {
        let (Held { peer, cap }, holder, id) =
            (self.held(handle), self.holder(handle), GateId(self.gates.len()));
        let Grant { parent, is_leased, is_first_contact, lifetime } = grant;
        self.books.log(format_args!("{id:?} = {grant:?}"));
        let (ledger, machine) =
            (is_leased.then(|| self.ledger(holder.0)), &self.run.world.machines[holder.0]);
        let expires = lifetime.map(|lifetime| machine.vat.now() + lifetime);
        let mut model = self.books.model.lock();
        let is_ticket = is_leased || is_first_contact;
        model.family.add(id, holder.0, parent, !is_first_contact, is_ticket);
        let (clock, (revoked_at, is_acknowledged)) = (machine.env.clone(), Default::default());
        model.gates.push(model::Gate { peer: holder, clock, ledger, expires, revoked_at, is_acknowledged });
        let tenure = ledger.map(|ledger| model.ledgers[ledger].tenure.clone());
        drop(model);

        let parent = parent.map(|parent| self.gates[parent.0].kept.as_ref().expect("a gate that is kept"));
        let parents = parent.map_or(Ok(Gates::default()), |it| Gates::default().with(it)).expect("few gates");
        // As with real grants, no two have one name.
        let tag = if is_ticket { id.0 as u128 + 1 } else { 0 };
        let gate =
            Gate::new(GateSpec { tenure, tag, host: None, parents, is_membrane: !is_first_contact, expires });
        let cap = cap.through(&gate).expect("an object of the holder's own");
        self.gates.push(Made { gate: Arc::downgrade(&gate), kept: Some(gate), peer: Some(peer.clone()) });
        (id, self.books.hold(holder, &peer, Origin::Gated(handle, id), cap))
    }

    /// Begins a revocation: at the keeper that took over, or else at its maker if that is running.
    pub fn revoke(&mut self, id: GateId) {
        let (mut model, now) = (self.books.model.lock(), self.run.world.now());
        if let Some(ledger) = model[id].ledger.filter(|&ledger| model.ledgers[ledger].is_deposed()) {
            self.books.log(format_args!("{id:?} is revoked at a keeper"));
            return model.ledgers[ledger].revoking.push(id);
        }
        let Made { kept: Some(gate), peer: Some(peer), .. } = &self.gates[id.0] else { return };
        if self.run.world.peer(model[id].peer).is_none() || peer.is_removed() {
            return;
        }
        self.books.log(format_args!("{id:?} is revoked"));
        model[id].revoked_at.get_or_insert(now);
        drop(model);
        gate.close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        let gate = gate.clone();
        self.acknowledge_after(id, peer, async move { gate.drained().await });
    }

    fn acknowledge_after(
        &self,
        id: GateId,
        peer: &Arc<Peer>,
        drained: impl Future<Output = ()> + Send + 'static,
    ) {
        let books = self.books.clone();
        let wait = async move {
            drained.await;
            books.acknowledge(id);
        };
        peer.spawn(wait).detach();
    }

    /// Whether a gate's revocation has returned.
    pub fn is_acknowledged(&self, gate: GateId) -> bool {
        self.books.model.lock()[gate].is_acknowledged
    }

    /// Its maker drops a gate, as a ledger does with one that nothing uses.
    pub fn forget(&mut self, gate: GateId) {
        self.books.log(format_args!("{gate:?} is forgotten"));
        self.gates[gate.0].kept = None;
    }

    /// What other nodes call the gates that they have heard of.
    pub(super) fn gate_names(&self) -> Vec<GateName> {
        self.gates.iter().filter_map(|made| probe::gate_name(&*made.gate.upgrade()?)).collect()
    }

    /// The ledger that a node leads. A node that has lost its own gets a new one.
    fn ledger(&mut self, node: usize) -> usize {
        self.tend_grants();
        let ledgers = &mut self.books.model.lock().ledgers;
        ledgers.iter().position(|it| it.node == node && !it.is_deposed()).unwrap_or_else(|| {
            ledgers.push(Ledger::new(node, &self.run.world.machines[node]));
            ledgers.len() - 1
        })
    }

    /// Cuts a node's ledger off from its keepers for `span`, unless it has yet to recover from the last time.
    pub fn lapse(&mut self, node: usize, span: Duration) {
        let (ledger, now) = (self.ledger(node), self.run.world.now());
        let mut model = self.books.model.lock();
        let cut_off_until = &mut model.ledgers[ledger].cut_off_until;
        if cut_off_until.is_zero() || now > *cut_off_until + BRIEF_LAPSE {
            *cut_off_until = now + span;
            let nodes = if span > BRIEF_LAPSE { &[node][..] } else { &[] };
            self.run.world.disturb(nodes, format_args!("node {node} loses its keepers for {span:?}"));
        }
    }

    /// A keeper takes a node's ledger over. Unless the node `is_told`, that is when its lease has lapsed.
    pub fn take_over(&mut self, node: usize, is_told: bool) {
        let ledger = self.ledger(node);
        self.run.world.disturb(&[node], format_args!("takeover, told: {is_told}"));
        let ledger = &mut self.books.model.lock().ledgers[ledger];
        if is_told { ledger.end() } else { ledger.cut_off_until = Duration::MAX }
    }

    /// Every home that was deposed learns of it.
    pub fn tell_the_deposed(&mut self) {
        self.books.log(format_args!("deposed homes are told"));
        self.books.model.lock().ledgers.iter_mut().filter(|it| it.is_deposed()).for_each(Ledger::end);
    }

    pub(super) fn tend_grants(&mut self) {
        let (world, now) = (&self.run.world, self.run.world.now());
        let tend = |ledger: &mut Ledger| ledger.tend(&world.machines[ledger.node], now);
        let acknowledged: Vec<_> = self.books.model.lock().ledgers.iter_mut().flat_map(tend).collect();
        acknowledged.into_iter().for_each(|gate| self.books.acknowledge(gate));
        for id in (0..self.gates.len()).map(GateId) {
            if let Some(peer) = self.gates[id.0].peer.take_if(|peer| peer.is_removed()) {
                let removed = peer.clone();
                self.acknowledge_after(id, &peer, async move { removed.drained().await });
            }
            // No holder can make a revocation take more than its maker's lease.
            self.books.judge(|model, shadow| {
                let (gate, machine) = (&model[id], &world.machines[model[id].peer.0]);
                let Some(began) = gate.revoked_at.filter(|_| !gate.is_acknowledged) else { return };
                let limit =
                    began.max(machine.paused_until) + machine.vat.config().lease.mul_f64(1.02) + TICK * 2;
                let is_waiting = self.gates[id.0].peer.is_some();
                shadow.require(
                    !is_waiting || now < limit,
                    "P5",
                    format_args!("revoking {id:?} takes too long"),
                );
            });
        }
    }
}
