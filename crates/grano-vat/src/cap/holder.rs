//! A reference to a neighbour's object knows the peer that it was passed to, as an import knows its session.
//!
//! So it breaks when that peer is removed, whatever code uses it, and code that runs as no peer calls as that peer.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use grano_wire::{Error, ErrorKind, Result};

use crate::cap::{Cap, Gated, Kind};
use crate::flat;
use crate::gate::{Entered, Gate, GateSpec, Gates, OnItsWay};
use crate::owed::count_down;
use crate::peer::Peer;
use crate::wait::{either, notify_all};

/// A gate that closes when its peer is removed.
pub(crate) fn presence() -> Gates {
    Gates::NONE.with(&Gate::new(GateSpec::default())).expect("one gate is not too many")
}

/// No break, since earlier messages may still arrive.
pub(crate) fn sender_removed() -> Error {
    Error::new(ErrorKind::Invalid, "the sending peer has been removed")
}

impl Peer {
    pub(crate) fn end_presence(&self) {
        let why = Error::not_delivered("the peer that held this reference has moved, or was removed");
        self.presence.iter().for_each(|gate| gate.close(why.clone()));
    }

    /// Why its references to its neighbours' objects are broken.
    pub(crate) fn absence(&self) -> Option<Error> {
        self.presence.visible_failure(self.vat.now())
    }

    /// Completes with the [break](Cap::holders_break) of one of those.
    pub(crate) async fn when_cut_off(self: Arc<Self>, reference: Weak<Gated>) -> Error {
        // Its watcher goes on to its successor.
        let gap = || {
            reference
                .upgrade()
                .and_then(|it| it.gap().or_else(|| it.successor().map(|_| grano_proto::moved())))
        };
        let has_gap = async {
            loop {
                let change = self.gaps.changed.listen();
                match gap() {
                    Some(why) => return why,
                    None => change.await,
                }
            }
        };
        either(self.when(&self.presence, || self.absence()), has_gap).await
    }

    /// Lets a message go on one of those.
    pub(crate) fn set_out(&self) -> Result<OnItsWay> {
        let entered = Entered::new(&self.presence);
        if !self.is_removed() {
            return Ok(OnItsWay(entered));
        }
        drop(entered);
        Err(self.absence().unwrap_or_else(sender_removed))
    }

    /// A local object as this peer holds it. `None` if `object` is that already.
    pub(crate) fn hold(self: &Arc<Self>, object: &Cap) -> Option<Cap> {
        let (_, host) = object.hosted()?;
        if !Arc::ptr_eq(host, self) {
            if let Some(why) = object.note_given() {
                return Some(Cap::broken(why));
            }
        } else if object.holder().is_some() && !object.is_renewed() {
            return Some(object.passed_to(None).renewed());
        }
        // A relay holds nothing for itself.
        let is_neighbour =
            !Arc::ptr_eq(host, self) && Arc::ptr_eq(&host.vat, &self.vat) && !self.is_relay.load(SeqCst);
        let holder = (is_neighbour || Arc::ptr_eq(host, self) && object.is_renewed()).then_some(self);
        (holder.map(Arc::as_ptr) != object.holder().map(Arc::as_ptr)).then(|| object.passed_to(holder))
    }
}

impl Gated {
    /// Breaks it, since what passed on one of its holder's one-way messages was refused or lost.
    pub(crate) fn leave_gap(self: Arc<Self>) {
        let holder = self.holder.clone().expect("it is a neighbour's");
        let mut references = holder.gaps.references.lock();
        references.retain(|_, it| it.strong_count() > 0);
        references.insert(Arc::as_ptr(&self).addr(), Arc::downgrade(&self));
        holder.gaps.has_any.store(true, SeqCst);
        drop(references);
        flat::run(move || notify_all(&holder.gaps.changed));
    }

    #[inline]
    pub(crate) fn gap(&self) -> Option<Error> {
        let gaps =
            self.holder.as_ref().map(|holder| &holder.gaps).filter(|gaps| gaps.has_any.load(SeqCst))?;
        let why = "a call for a one-way message on this reference was refused as overloaded, or lost";
        gaps.references
            .lock()
            .contains_key(&std::ptr::from_ref(self).addr())
            .then(|| Error::not_delivered(why))
    }
}

impl Drop for Gated {
    #[inline]
    fn drop(&mut self) {
        if let Some(holder) = &self.holder
            && let Some(host) = self.object.owner()
        {
            count_down(&mut host.owed.given_to.lock(), holder.id);
        }
    }
}

impl Cap {
    #[inline]
    pub(crate) fn holder(&self) -> Option<&Arc<Peer>> {
        match &self.as_queued().0 {
            Kind::Gated(gated) => gated.holder.as_ref(),
            _ => None,
        }
    }

    /// This reference, which has no guard or promise, if a neighbour of its host holds it.
    #[inline]
    pub(crate) fn as_held(&self) -> Option<&Arc<Gated>> {
        if let Kind::Gated(gated) = &self.0 { gated.holder.as_ref().map(|_| gated) } else { None }
    }

    /// Why it is broken for its holder, though its object may be well.
    pub(crate) fn holders_break(&self) -> Option<Error> {
        let Kind::Gated(gated) = &self.end().0 else { return None };
        gated.holder.as_ref()?.absence().or_else(|| gated.gap())
    }

    /// The peer that a settled reference was passed to, or else its host.
    pub fn holding_peer(&self) -> Option<Arc<Peer>> {
        match &self.end().0 {
            Kind::Remote(remote) => Some(remote.session.local.clone()),
            _ => self.holder().cloned().or_else(|| self.local_peer()),
        }
    }

    /// This reference, which has no guard, with another holder or none.
    #[inline]
    pub(crate) fn held_by(&self, holder: Option<&Arc<Peer>>) -> Cap {
        match (self.object(), holder) {
            (Some(object), Some(holder)) => {
                *object.adopt(holder).owed.given_to.lock().entry(holder.id).or_default() += 1;
                let (object, gates, past) = (object.clone(), self.gates().clone(), self.past().clone());
                let reference = Arc::new(Gated {
                    object,
                    gates,
                    past,
                    holder: Some(holder.clone()),
                    sends: Default::default(),
                });
                if !reference.gates.is_empty() {
                    holder.vat.books.lock().neighbourly.add(&reference);
                }
                if let Some((name, (_, host))) = self.lasting_name().zip(self.hosted())
                    && !Arc::ptr_eq(host, holder)
                {
                    reference.let_follow(holder, host.id, name);
                }
                Cap(Kind::Gated(reference))
            }
            (Some(object), None) if self.holder().is_some() => {
                Cap::behind(object, self.past().clone(), self.gates().clone())
            }
            _ => self.clone(),
        }
    }

    /// The same for one that is passed on, which mends no break.
    pub(crate) fn passed_to(&self, holder: Option<&Arc<Peer>>) -> Cap {
        self.holders_break().map_or_else(|| self.held_by(holder), Cap::broken)
    }
}
