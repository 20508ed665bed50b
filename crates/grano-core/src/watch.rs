//! Waiting for a reference to break, or to have room.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use event_listener::EventListener;

use crate::cap::Kind;
use crate::link::{Fate, Session};
use crate::{Cap, Error, Gate, Peer};

/// As much of a reference as shows when it breaks, which is less than would keep its object alive.
enum Watch {
    Local(Option<Arc<Peer>>, Vec<Arc<Gate>>),
    Remote(Arc<Session>, Arc<Fate>),
    Promised(Cap),
    Broken(Error),
}

impl Watch {
    fn of(cap: &Cap) -> Watch {
        let cap = cap.shortest();
        match &cap.0 {
            Kind::Object(_) | Kind::Gated(_) => Watch::Local(cap.local_peer(), cap.gates().to_vec()),
            Kind::Import(import) => {
                Watch::Remote(import.session.clone(), import.session.watch(import.export))
            }
            Kind::Promise(_) => Watch::Promised(cap.clone()),
            Kind::Broken(error) => Watch::Broken(error.clone()),
        }
    }

    async fn failure(mut self) -> Error {
        loop {
            self = match self {
                Watch::Local(peer, gates) => return local_failure(peer, &gates).await,
                Watch::Remote(session, fate) => return session.export_failure(&fate).await,
                Watch::Promised(cap) => cap.settled().await.map_or_else(Watch::Broken, |cap| Watch::of(&cap)),
                Watch::Broken(error) => return error,
            };
        }
    }
}

async fn local_failure(peer: Option<Arc<Peer>>, gates: &[Arc<Gate>]) -> Error {
    loop {
        let mut changes: Vec<_> = gates.iter().flat_map(|gate| gate.changes()).collect();
        let failure = match &peer {
            Some(peer) => {
                changes.push(peer.removal.listen());
                if gates.iter().any(|gate| gate.spec().expires.is_some()) {
                    changes.push(peer.core().ticked.listen());
                }
                peer.failure_through(gates)
            }
            None => gates.iter().find_map(|gate| gate.failure(Default::default())),
        };
        if let Some(error) = failure {
            return error;
        }
        any_change(changes).await;
    }
}

pub(crate) async fn any_change(mut changes: impl AsMut<[EventListener]>) {
    poll_fn(|cx| match changes.as_mut().iter_mut().any(|change| Pin::new(change).poll(cx).is_ready()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await;
}

impl Cap {
    /// Completes when this reference breaks or is revoked. Watching does not keep the object alive.
    pub fn when_broken(&self) -> impl Future<Output = Error> + Send + use<> {
        Watch::of(self).failure()
    }

    /// Waits until a message sent now would not join a long queue, or the reference has broken.
    pub async fn ready(&self) {
        loop {
            let cap = self.shortest();
            match &cap.0 {
                Kind::Import(import) => return import.session.ready().await,
                Kind::Promise(promise) if promise.is_congested() => {
                    poll_fn(|cx| promise.poll_resolved(cx)).await
                }
                _ => break,
            }
        }
        if let Some(peer) = self.local_peer() {
            peer.ready().await;
        }
    }
}
