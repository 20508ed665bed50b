//! Waiting for a reference to break, or to have room.

use std::future::pending;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use event_listener::EventListener;
use grano_proto::{Claim, Following, Room, TICK};
use grano_wire::{Error, Time};

use crate::call::Responder;
use crate::cap::object::{BACKLOGGED, FORWARDS, PAUSED};
use crate::cap::{Cap, Kind, Remote};
use crate::gate::{Gate, Gates};
use crate::peer::Peer;
use crate::run::Command;
use crate::turn;
use crate::vat::Vat;
use crate::wait::{any, either, until};

/// As much of a reference as shows when it breaks, which is less than would keep its object alive.
enum Watch {
    Local(Option<Arc<Peer>>, Gates),
    Waiting(Pin<Box<dyn Future<Output = Error> + Send>>),
    /// The same for one that follows, whose end is no break if it has a successor by then.
    Following(Pin<Box<dyn Future<Output = Error> + Send>>, Arc<Following<Cap>>),
    Promised(Cap),
    Broken(Error),
}

impl Watch {
    fn of(cap: &Cap) -> Watch {
        match cap.unwrap() {
            Ok((end, None)) => Watch::of_end(end),
            Ok((end, Some(guard))) => {
                let own = if cap.is_pending() { Watch::Promised(cap.clone()) } else { Watch::of_end(end) };
                let own = match guard.borrowing.clone() {
                    Some(borrowing) => Box::pin(either(borrowing.when_over(), own.boxed())),
                    None => own.boxed(),
                };
                Watch::Waiting(Box::pin(either(guard.into_owned().when_ended(cap), own)))
            }
            Err(error) => Watch::Broken(error),
        }
    }

    fn of_end(cap: &Cap) -> Watch {
        match &cap.0 {
            Kind::Gated(gated) if let Some(holder) = &gated.holder => {
                let own = local_failure(cap.local_peer(), gated.gates.clone());
                let failure = Box::pin(either(holder.clone().when_cut_off(Arc::downgrade(gated)), own));
                match gated.following() {
                    Some(following) => Watch::Following(failure, following.clone()),
                    None => Watch::Waiting(failure),
                }
            }
            Kind::Object(_) | Kind::Gated(_) => Watch::Local(cap.local_peer(), cap.gates().clone()),
            Kind::Remote(remote) if let Some(inherited) = remote.inherited() => Watch::of(&inherited.guarded),
            Kind::Remote(remote) => match remote.session.failure.get() {
                Some(_) if remote.successor().is_some() => Watch::of(cap),
                Some(error) => Watch::Broken(error.clone()),
                None if remote.session.is_superseded.load(SeqCst) => {
                    let session = remote.session.clone();
                    Watch::Waiting(Box::pin(async move {
                        until(&session.room, || session.failure.get().is_some()).await;
                        session.failure.get().cloned().expect("just seen")
                    }))
                }
                None if let Some(following) = remote.following() => {
                    Watch::Following(Box::pin(remote_failure(remote)), following.clone())
                }
                None => Watch::Waiting(Box::pin(remote_failure(remote))),
            },
            Kind::Promise(_) | Kind::Wrapped(_) => Watch::Promised(cap.clone()),
            Kind::Broken(error) => Watch::Broken(error.clone()),
        }
    }

    fn boxed(self) -> Pin<Box<dyn Future<Output = Error> + Send>> {
        Box::pin(self.failure())
    }

    async fn failure(mut self) -> Error {
        loop {
            self = match self {
                Watch::Local(peer, gates) => return local_failure(peer, gates).await,
                Watch::Waiting(failure) => return failure.await,
                Watch::Following(failure, import) => {
                    let error = failure.await;
                    import.successor().map_or(Watch::Broken(error), Watch::of)
                }
                Watch::Promised(cap) => cap.settled().await.map_or_else(Watch::Broken, |cap| Watch::of(&cap)),
                Watch::Broken(error) => return error,
            };
        }
    }
}

fn remote_failure(remote: &Remote) -> impl Future<Output = Error> + Send + use<> {
    let (vat, (watcher, outcome)) = (remote.session.vat.clone(), Responder::pair());
    let (import, session) = (remote.import(), Arc::downgrade(&remote.session));
    let watch = vat.lock().watch(import, watcher);
    let watch =
        watch.map(|watch| scopeguard::guard(watch, move |watch| vat.command(Command::Unwatch(watch))));
    async move {
        let _watch = watch;
        let Err(error) = outcome.await else { return pending().await };
        if let Some(session) = session.upgrade().filter(|session| session.failure.get().is_none()) {
            session.vat.lock().note_import_failure(import, error.clone());
        }
        error
    }
}

async fn local_failure(peer: Option<Arc<Peer>>, gates: Gates) -> Error {
    if let Some(peer) = peer {
        return peer.when(&gates, || peer.failure_through(&gates)).await;
    }
    loop {
        let mut changes: Vec<EventListener> = gates.changes().collect();
        if let Some(error) = gates.failure(Time::default()) {
            return error;
        }
        any(&mut changes).await;
    }
}

impl Peer {
    /// Waits until there is a `failure`, which may come from `gates` or from this peer's removal.
    pub(crate) async fn when(&self, gates: &Gates, failure: impl Fn() -> Option<Error>) -> Error {
        let mut passed = Time::NEVER;
        loop {
            let mut changes: Vec<EventListener> = gates.changes().chain([self.removal.listen()]).collect();
            if let Some(error) = failure() {
                return error;
            }
            let expiry = gates.expiry();
            let expired = async {
                self.vat.timers.until(if expiry == passed { Time::NEVER } else { expiry }).await;
                passed = expiry;
            };
            either(any(&mut changes), expired).await;
        }
    }

    /// Completes when one of `gates` closes, or this peer is removed.
    pub(crate) fn when_closed(self: &Arc<Self>, gates: Gates) -> impl Future<Output = Error> + Send + use<> {
        local_failure(Some(self.clone()), gates)
    }
}

impl Vat {
    /// [`Gate::drained`], except that a method which blocks holds it up for only half a lease.
    ///
    /// By then that method has begun, or will fail its last check.
    pub async fn await_revocation(&self, gate: &Gate) {
        let give_up = async {
            // Ticks, so that a pause of the whole process does not count.
            for _ in 0..(self.config.lease / 2).as_nanos() / TICK.as_nanos() {
                self.ticked.listen().await;
            }
            gate.stop_waiting_for_turns();
            pending().await
        };
        either(gate.drained(), give_up).await;
    }
}

impl Cap {
    /// Completes when this reference breaks or is revoked. Watching does not keep the object alive.
    pub fn when_broken(&self) -> impl Future<Output = Error> + Send + use<> {
        Watch::of(self).failure()
    }

    /// Waits until a message sent now would not join a long queue, or the reference has broken.
    pub async fn ready(&self) {
        if crate::call::held::holds_much() {
            futures_lite::future::yield_now().await;
        }
        let (mut claim, mut of_facet, mut room) = (Claim::default(), Claim::default(), Room::Promised);
        loop {
            if std::mem::replace(&mut room, Room::Promised) == Room::AfterOthers {
                futures_lite::future::yield_now().await;
            }
            let Ok((cap, guard)) = self.unwrap() else { return };
            if let Some(guard) = guard.filter(|guard| guard.gates.needs_lease()) {
                guard.peer.unstalled().await;
            }
            match (&cap.0, cap.hosted()) {
                (Kind::Promise(promise), _) if promise.is_congested() => {
                    promise.until(|| promise.resolution().is_some()).await;
                }
                (Kind::Promise(promise), _) if let Some(vat) = promise.refusing(turn::peer()) => {
                    vat.timers.until(vat.now() + TICK).await;
                }
                (Kind::Remote(remote), _) => {
                    if cap.inherited_gates().needs_lease() {
                        remote.session.local.unstalled().await;
                    }
                    let (vat, import) = (&remote.session.vat, remote.import());
                    // It takes its place in the ration last, so that it takes only one.
                    let mut is_ready = true;
                    let has_room = || {
                        let mut state = vat.lock_for(import.session);
                        is_ready = remote.session.local.is_removed() || state.has_shared_room(import);
                        remote.session.failure.get().is_some()
                            || remote.successor().is_some()
                            || state.has_room(import)
                                && (!is_ready || {
                                    room = state.promise_ration(import, &mut claim);
                                    room != Room::InLine
                                })
                    };
                    until(&remote.session.room, has_room).await;
                    if room == Room::AfterOthers || remote.successor().is_some() {
                        continue;
                    } else if is_ready {
                        return;
                    }
                    either(
                        until(&vat.ticked, || vat.lock().has_shared_room(import)),
                        remote.session.local.removed(),
                    )
                    .await;
                }
                (_, Some((_, host))) if cap.gates().are_shut() && cap.failure().is_none() => {
                    host.vat.timers.until(host.vat.now() + TICK).await;
                }
                (_, Some((object, host))) => {
                    let has_room = || {
                        let mut state = host.vat.lock_at(object.id());
                        let mailbox = &mut state.host.tenant(host.id).mailbox;
                        // A relay's objects share connections, so one that waits for its own gets no window to fill.
                        let is_stuck =
                            host.is_relay.load(SeqCst) && object.has(PAUSED) && object.has(BACKLOGGED);
                        let has_room = mailbox.has_room(object.id()) && !is_stuck;
                        mailbox.wants_room |= !has_room;
                        state.host.stir(host.id);
                        has_room
                    };
                    until(&host.room, has_room).await;
                    while object.has(FORWARDS) {
                        let has_pace = || {
                            room = host.promise_at_facet(object.id(), &mut of_facet);
                            room != Room::InLine
                        };
                        either(until(&host.vat.ticked, has_pace), host.removed()).await;
                        if room != Room::AfterOthers {
                            break;
                        }
                        futures_lite::future::yield_now().await;
                    }
                    let sender = turn::peer().or_else(|| cap.holder().cloned()).map(|peer| peer.id);
                    let has_ration = || {
                        let mut state = host.vat.lock_at(object.id());
                        let backlogs = &mut state.host.tenant(host.id).mailbox.backlogs;
                        room = backlogs.promise_ration(sender, object.id(), &mut claim);
                        room != Room::InLine
                    };
                    either(until(&host.vat.ticked, has_ration), host.removed()).await;
                    if room != Room::AfterOthers {
                        return;
                    }
                }
                _ => return,
            }
        }
    }
}
