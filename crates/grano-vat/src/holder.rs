//! A reference to a neighbour's object knows the peer that it was passed to, as an import knows its session.
//!
//! So it breaks when that peer is removed, whatever code uses it, and code that runs as no peer calls as that peer.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_wire::{Error, ErrorKind, Result};

use crate::gate::{Entered, Gate, GateSpec, Gates, OnItsWay};
use crate::model::{Cap, Gated, Kind, Peer};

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
        let why = Error::not_delivered("the peer that held this reference was removed");
        self.presence.iter().for_each(|gate| gate.close(why.clone()));
    }

    /// Why its references to its neighbours' objects are broken.
    pub(crate) fn absence(&self) -> Option<Error> {
        self.presence.visible_failure(self.vat.now())
    }

    pub(crate) async fn when_absent(self: Arc<Self>) -> Error {
        self.when(&self.presence, || self.absence()).await
    }

    /// Lets a message go on one of those.
    pub(crate) fn set_out(&self) -> Result<OnItsWay> {
        let entered = Entered::new(&self.presence);
        if !self.is_removed() {
            return Ok(OnItsWay(Some(entered)));
        }
        drop(entered);
        Err(self.absence().unwrap_or_else(sender_removed))
    }

    /// A local object as this peer holds it. `None` if `object` is that already.
    pub(crate) fn hold(self: &Arc<Self>, object: &Cap) -> Option<Cap> {
        let (_, host) = object.hosted()?;
        // A relay holds nothing for itself.
        let is_neighbour =
            !Arc::ptr_eq(host, self) && Arc::ptr_eq(&host.vat, &self.vat) && !self.is_relay.load(SeqCst);
        let holder = is_neighbour.then_some(self);
        (holder.map(Arc::as_ptr) != object.holder().map(Arc::as_ptr)).then(|| object.passed_to(holder))
    }
}

impl Cap {
    #[inline]
    pub(crate) fn holder(&self) -> Option<&Arc<Peer>> {
        match &self.end().0 {
            Kind::Gated(gated) => gated.holder.as_ref(),
            _ => None,
        }
    }

    /// This reference, which has no guard, with another holder or none.
    #[inline]
    pub(crate) fn held_by(&self, holder: Option<&Arc<Peer>>) -> Cap {
        match (self.object(), holder) {
            (Some(object), Some(holder)) => {
                let (object, gates, past) = (object.clone(), self.gates().clone(), self.past().clone());
                Cap(Kind::Gated(Arc::new(Gated { object, gates, past, holder: Some(holder.clone()) })))
            }
            (Some(object), None) if self.holder().is_some() => {
                Cap::behind(object, self.past().clone(), self.gates().clone())
            }
            _ => self.clone(),
        }
    }

    /// The same for one that is passed on, which mends no break.
    pub(crate) fn passed_to(&self, holder: Option<&Arc<Peer>>) -> Cap {
        self.holder().and_then(|old| old.absence()).map_or_else(|| self.held_by(holder), Cap::broken)
    }
}
