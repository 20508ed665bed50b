//! A call whose reply a method has returned as its own. When that method's caller goes, so has this call's.
//!
//! The call still starts, since a started method's calls are its own. But a long poll must not wait for nobody.

use grano_wire::ErrorKind;

use crate::model::{Forwarded, Payload, Stage};
use crate::turn;

impl Forwarded {
    /// Tells the call's method that its caller has gone, once it has started.
    pub fn abandon(self: Box<Self>) {
        self.control.orphan();
        let Some(peer) = turn::peer().filter(|_| self.target.object().is_none()) else { return };
        let vat = peer.vat.clone();
        let cancel = async move {
            while !self.control.is_finished() && self.target.object().is_none() {
                // A cancellation would keep it from starting, so a call that names no method goes behind it first.
                let is_sent = matches!(self.control.state.lock().stage, Stage::Sent(..));
                if is_sent {
                    match self.target.call(Payload::default()).await.map_err(|error| error.kind()) {
                        Err(ErrorKind::Invalid) if !turn::is_peer_removed() => return self.control.cancel(),
                        Err(ErrorKind::Overloaded) => {}
                        _ => return,
                    }
                }
                vat.ticked.listen().await;
            }
        };
        peer.spawn(cancel).detach();
    }
}
