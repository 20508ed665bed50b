//! Waiting for a reference to break, or to have room.

use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use event_listener::EventListener;
use grano_wire::Error;

use crate::gate::Gate;
use crate::model::{Cap, Command, Kind, Peer, Remote, Responder};
use crate::wait::until;

/// As much of a reference as shows when it breaks, which is less than would keep its object alive.
enum Watch {
    Local(Option<Arc<Peer>>, Vec<Arc<Gate>>),
    Remote(Pin<Box<dyn Future<Output = Error> + Send>>),
    Promised(Cap),
    Broken(Error),
}

impl Watch {
    fn of(cap: &Cap) -> Watch {
        let cap = cap.shortest();
        match &cap.0 {
            Kind::Object(_) | Kind::Gated(_) => Watch::Local(cap.local_peer(), cap.gates().to_vec()),
            Kind::Remote(remote) => match remote.session.failure.get() {
                Some(error) => Watch::Broken(error.clone()),
                None => Watch::Remote(Box::pin(remote_failure(remote))),
            },
            Kind::Promise(_) => Watch::Promised(cap.clone()),
            Kind::Broken(error) => Watch::Broken(error.clone()),
        }
    }

    async fn failure(mut self) -> Error {
        loop {
            self = match self {
                Watch::Local(peer, gates) => return local_failure(peer, &gates).await,
                Watch::Remote(failure) => return failure.await,
                Watch::Promised(cap) => cap.settled().await.map_or_else(Watch::Broken, |cap| Watch::of(&cap)),
                Watch::Broken(error) => return error,
            };
        }
    }
}

fn remote_failure(remote: &Remote) -> impl Future<Output = Error> + Send + use<> {
    let (vat, (watcher, outcome)) = (remote.session.vat.clone(), Responder::pair());
    let watch = vat.lock().watch(remote.import(), watcher);
    let watch =
        watch.map(|watch| scopeguard::guard(watch, move |watch| vat.command(Command::Unwatch(watch))));
    async move {
        let _watch = watch;
        match outcome.await {
            Err(error) => error,
            Ok(_) => pending().await,
        }
    }
}

async fn local_failure(peer: Option<Arc<Peer>>, gates: &[Arc<Gate>]) -> Error {
    loop {
        let mut changes: Vec<EventListener> = gates.iter().flat_map(|gate| gate.changes()).collect();
        let failure = match &peer {
            Some(peer) => {
                changes.push(peer.removal.listen());
                if gates.iter().any(|gate| gate.spec().expires.is_some()) {
                    changes.push(peer.vat.ticked.listen());
                }
                peer.failure_through(gates)
            }
            None => gates.iter().find_map(|gate| gate.failure(Default::default())),
        };
        if let Some(error) = failure {
            return error;
        }
        poll_fn(|cx| match changes.iter_mut().any(|change| Pin::new(change).poll(cx).is_ready()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }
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
            match (&cap.0, cap.hosted()) {
                (Kind::Promise(promise), _) if promise.is_congested() => {
                    promise.until(|| promise.resolution().is_some()).await;
                }
                (Kind::Remote(remote), _) => {
                    let has_room = || remote.session.vat.lock().has_room(remote.import());
                    return until(&remote.session.room, has_room).await;
                }
                (_, Some((object, host))) => {
                    let has_room = || {
                        let mut state = host.vat.lock();
                        let mailbox = &mut state.host.tenant(host.id).mailbox;
                        mailbox.wants_room |= !mailbox.has_room(object.id());
                        mailbox.has_room(object.id())
                    };
                    return until(&host.room, has_room).await;
                }
                _ => return,
            }
        }
    }
}
