//! A reference that can be opened again waits out its host's stop or move.
//!
//! Some one-way messages cannot be refused: a forward, or a saved method's call whose reply is dropped. One that is
//! made once its sender has been shut may miss the cut. So it waits, until the host has stayed or has gone.
//!
//! Nor can it be refused for want of room there. The object that sends it waits instead.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use grano_wire::Result;

use crate::call::held::{self, Place};
use crate::call::{Pending, Resolver};
use crate::cap::{Cap, Kind, Session};
use crate::flat::Section;
use crate::owed::Reach;
use crate::turn;
use crate::wait::{either, until};

/// Once this many bytes wait for a reference to be opened, each saved object that adds to them waits too.
const MOST_UNSLOWED: usize = 4 << 20;

impl Pending {
    /// Whether a held call on this promise is to [slow its sender](Cap::slow_sender), in place of a refusal.
    pub(crate) fn slows_senders(&self) -> bool {
        self.known_host().is_some() && self.parked_bytes >= MOST_UNSLOWED
    }
}

impl Cap {
    /// Present if this reference's host is leaving, and would not wait for a message that the running code sent on it.
    /// It fails when the reference has broken. If the host stays, its next try waits until the result is dropped.
    pub fn if_leaving(&self) -> Option<impl Future<Output = Result<impl Send + use<>>> + Send + use<>> {
        let session = self.bound_for();
        let place = match (&session, self.end().hosted()) {
            (Some(session), _) => session
                .count_while(|| !session.is_shut.load(SeqCst) || session.vat.lock().awaits_facets(session.id))
                .map(|unsent| Place { unsent: Some(unsent), _token: None }),
            (None, Some((_, host))) => {
                // First, so that a move either counts it or is seen to have cut.
                let _token = Some(host.owed.tokens.token(Reach::of(self.end()), None));
                let _between_steps = (host.vat.rounds.drains.load(SeqCst) > 0).then(|| host.vat.lock());
                let has_cut = self.end().leaderships().any(|it| it.has_stopped_work());
                (!has_cut).then_some(Place { unsent: None, _token })
            }
            (None, None) => return None,
        };
        if let Some(place) = place {
            held::keep(place);
            return None;
        }
        let reference = self.clone();
        Some(async move {
            let stayed = async {
                let Some(session) = session else { return std::future::pending().await };
                let mut counted = None;
                until(&session.room, || {
                    counted = session.count_while(|| !session.is_shut.load(SeqCst));
                    counted.is_some()
                })
                .await;
                reference.failure().map_or(Ok(counted), Err)
            };
            either(async { Err(reference.when_broken().await) }, stayed).await
        })
    }

    /// A promise that stands in for such a reference. Like that, it refuses the one-way messages that can be refused.
    pub fn shut_promise() -> (Cap, Resolver) {
        let (promise, resolver) = Cap::promise();
        resolver.promise().is_shut.store(true, Relaxed);
        (promise, resolver)
    }

    /// Starts no more of the running method's object until this has room. Returns whether there is such an object.
    #[cold]
    pub(crate) fn slow_sender(&self) -> bool {
        let pause = turn::this().and_then(|this| this.pause());
        let (Some(pause), Some(peer), target) = (pause, turn::peer(), self.clone()) else { return false };
        let waiting = async move {
            target.ready().await;
            drop(pause);
        };
        peer.vat.spawn(waiting).detach();
        true
    }

    fn bound_for(&self) -> Option<Arc<Session>> {
        match &self.end().0 {
            Kind::Remote(remote) => Some(remote.session.clone()),
            Kind::Promise(promise) => {
                let (_section, pending) = (Section::locked(), promise.pending.lock());
                pending.session().cloned()
            }
            _ => None,
        }
    }
}
