//! Stands for another peer's object behind this peer's gates.
//!
//! A gate at the object's own host could outlive a revocation, since that host may not hear of it in time.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};

use async_task::Task;
use grano_proto::rules::mark;
use grano_wire::{Error, ErrorKind, Result};
use parking_lot::Mutex;

use crate::flat::Section;
use crate::gate::{Gate, GateSpec, Gates};
use crate::model::{Call, Cap, ForwarderKey, Kind, Membrane, Message, Method, Peer, Servant};
use crate::object::WeakCap;
use crate::turn;
use crate::wait::either;

/// A forwarder's target, and the gate that closes when that breaks.
struct Link {
    target: Mutex<Option<Cap>>,
    gate: Arc<Gate>,
}

struct Forwarder {
    link: Arc<Link>,
    peer: Arc<Peer>,
    key: ForwarderKey,
    _watch: Task<()>,
}

impl Peer {
    /// There is one for each target and set of gates, so that a reference which crosses twice is equal to itself.
    pub(crate) fn forwarder(self: &Arc<Self>, target: &Cap, gates: &Gates) -> Result<Cap> {
        let key = match &target.0 {
            Kind::Remote(remote) => (Arc::as_ptr(&remote.session).addr(), remote.export.0, gates.serial()),
            _ => (target.address().addr(), target.gates().serial(), gates.serial()),
        };
        let _section = Section::locked();
        let mut known = self.forwarders.lock();
        // Once it has let go of its target, the key may have come to mean another.
        let found = known.get(&key).filter(|(_, gate)| !gate.is_closed());
        let (forwarder, gate) = match found
            .and_then(|(it, gate)| Some((WeakCap(it.clone()).upgrade()?, gate.clone())))
        {
            Some(found) => found,
            None => {
                mark("a forwarder was made");
                let gate = Gate::new(GateSpec::default());
                let link = Arc::new(Link { target: Mutex::new(Some(target.clone())), gate: gate.clone() });
                let _watch = self.spawn(link.clone().watch(self.clone(), key, gates.clone()));
                let forwarder = self.host(Box::new(Forwarder { link, peer: self.clone(), key, _watch }));
                known.insert(key, (forwarder.downgrade().expect("it is local").0, gate.clone()));
                (forwarder, gate)
            }
        };
        drop(known);
        forwarder.through(&gate)?.through_all(gates)
    }
}

impl Link {
    /// Breaks the forwarder with its target, and lets go of that as soon as nothing can reach it.
    async fn watch(self: Arc<Self>, peer: Arc<Peer>, key: ForwarderKey, gates: Gates) {
        let Some(broken) = self.target.lock().as_ref().map(Cap::when_broken) else { return };
        let why = either(peer.when_closed(gates), broken).await;
        let forwarder = peer.forwarders.lock().get(&key).map(|(forwarder, _)| WeakCap(forwarder.clone()));
        // The cycle collector counts on a touch whenever a reference leaves an object.
        let _touched = forwarder.as_ref().and_then(WeakCap::upgrade);
        self.gate.close(why.for_unsent());
        self.gate.drained().await;
        let _target = self.target.lock().take();
    }
}

impl Servant for Forwarder {
    fn method(&self, _name: &str) -> Option<Method> {
        Some(Method { index: 0, exclusive: false, is_async: false })
    }

    fn call(&self, Call { mut payload, responder, .. }: Call) {
        // It is kept until no turn can start.
        let Some(target) = self.link.target.lock().clone() else { return };
        let this = turn::this().expect("a method is running");
        // Handed on as it came, a listener would go on hearing from the target after a revocation.
        if let Some(membrane) = Membrane::of(&this) {
            payload.caps.iter_mut().for_each(|cap| *cap = membrane.let_out(cap));
        }
        let is_one_way = !responder.wants_reply();
        // A neighbour finds these gates in the responder. Any other host must be told that it cannot.
        if is_one_way || target.object().is_none() {
            payload.mark_forwarded();
        }
        // The mark can make it too large.
        let target = payload.check_size().map_or_else(Cap::broken, |()| target);
        let (sender, trace) = (Some(self.peer.clone()), turn::trace().map(Box::new));
        match target.dispatch(Message { payload, responder, sender, trace, accepted: is_one_way }) {
            // Nothing may arrive after a message that was lost.
            Err(error) if is_one_way => self.link.gate.close(match error.kind() {
                ErrorKind::Revoked => error,
                _ => Error::not_delivered(error.message()),
            }),
            _ if pin!(target.ready()).poll(&mut Context::from_waker(Waker::noop())).is_ready() => {}
            _ => {
                let pause = this.pause();
                let wait = async move {
                    target.ready().await;
                    drop(pause);
                };
                self.peer.spawn(wait).detach();
            }
        }
    }

    fn holds_references(&self) -> bool {
        true
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.link.target.lock().iter().for_each(visit);
    }

    fn type_name(&self) -> &'static str {
        "Forwarder"
    }
}

impl Drop for Forwarder {
    fn drop(&mut self) {
        let mut known = self.peer.forwarders.lock();
        if known.get(&self.key).is_some_and(|(_, gate)| Arc::ptr_eq(gate, &self.link.gate)) {
            known.remove(&self.key);
        }
    }
}
