//! What the protocol asks of the vat, under its lock.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};

use async_task::Task;
use event_listener::Event;
use grano_proto::{
    Declined, Described, Host, Import, Incoming, LinkId, Origin, PeerId, SessionId, absent, prefetch,
};
use grano_wire::{
    Error, ErrorKind, ExportId, Identity, ObjectId, PublicKey, Result, Signature, Time, VOUCH_DOMAIN,
};
use ptr_union::Union4;

use crate::flat;
use crate::gate::{Gate, GateSpec};
use crate::model::{
    Cap, Delivery, Effect, Gated, Kind, Object, Payload, Promise, Recipient, Remote, Responder, Route,
    Session, Source, Tables, Tenant,
};
use crate::wait::notify_all;

/// One word, which for an object is the reference itself.
pub struct Packed(Union4<Arc<Object>, Arc<Gated>, Box<Cap>>);

fn as_promise(cap: &Cap) -> &Arc<Promise> {
    match &cap.0 {
        Kind::Promise(promise) => promise,
        _ => unreachable!("the endpoint was given this as a promise"),
    }
}

/// A promise is exported as one even after it has resolved.
#[inline]
fn as_object(cap: &Cap) -> Option<&Object> {
    match &cap.0 {
        Kind::Object(object) => Some(object),
        Kind::Gated(gated) => Some(&gated.object),
        _ => None,
    }
}

impl Host for Tables {
    type Cap = Cap;
    type Packed = Packed;
    type Caller = Responder;
    type Session = Arc<Session>;
    type Watcher = Task<()>;

    #[inline]
    fn now(&self) -> Time {
        self.env.now()
    }

    fn random(&mut self) -> u64 {
        self.env.random()
    }

    #[inline]
    fn wake(&mut self) {
        self.env.wake();
    }

    fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        self.secret.sign(domain, message)
    }

    fn verify(&self, key: &PublicKey, domain: &str, message: &[u8], signature: &Signature) -> bool {
        key.verify(domain, message, signature)
    }

    fn vouch(&self, session: &Arc<Session>) -> Signature {
        *session.local.vouch.get_or_init(|| session.local.secret.sign(VOUCH_DOMAIN, &self.key.0))
    }

    fn open_session(&mut self, id: SessionId, origin: Origin<'_>) -> Option<Arc<Session>> {
        let (local, node, remote) = (self.tenant(origin.peer).peer.upgrade()?, *origin.node, origin.remote);
        Some(Arc::new(Session {
            id,
            vat: local.vat.clone(),
            local,
            node,
            remote,
            failure: OnceLock::new(),
            room: Event::new(),
        }))
    }

    fn session_broke(&mut self, session: &Arc<Session>, error: &Error) {
        let _ = session.failure.set(error.clone());
        self.has_room(session);
    }

    fn has_room(&mut self, session: &Arc<Session>) {
        // A waiter listens before it looks under the lock.
        if session.room.total_listeners() > 0 {
            let session = session.clone();
            self.push(Effect::Chore(Box::new(move || notify_all(&session.room))));
        }
    }

    fn has_unsent(&self) -> bool {
        Arc::strong_count(&self.unsent) > 2
    }

    fn root(&self, session: &Arc<Session>) -> Result<Cap> {
        session.local.root()
    }

    #[inline]
    fn describe(&mut self, cap: &Cap, sender: &Arc<Session>) -> Described<Cap> {
        let cap = cap.end();
        let foreign = || {
            let why = "the reference belongs to another node; it must arrive in a message";
            Described::Broken(Error::new(ErrorKind::Invalid, why))
        };
        match (&cap.0, cap.object()) {
            (_, Some(object)) => {
                let host = object.adopt(&sender.local);
                if !Arc::ptr_eq(&host.vat, &sender.vat) {
                    return foreign();
                }
                Described::Object {
                    cap: cap.clone(),
                    host: host.id,
                    object: object.id(),
                    path: cap.path_hash(),
                }
            }
            (Kind::Remote(remote), _) if !Arc::ptr_eq(&remote.session.vat, &sender.vat) => foreign(),
            (Kind::Remote(remote), _) => Described::Import(remote.import()),
            (Kind::Promise(promise), _) => {
                let hops = match promise.hops.load(SeqCst) {
                    0 if promise.is_confirmed.load(SeqCst) => 0,
                    hops => hops.saturating_add(1),
                };
                let path = Arc::as_ptr(promise).addr() as u64;
                Described::Promise { cap: cap.clone(), claim: promise.claim, hops, path }
            }
            (_, None) => Described::Broken(cap.failure().expect("nothing else is left")),
        }
    }

    fn pack(cap: Cap) -> Packed {
        let packed = match cap.0 {
            Kind::Object(object) => Union4::new_a(object).ok(),
            Kind::Gated(gated) => Union4::new_b(gated).ok(),
            other => Union4::new_c(Box::new(Cap(other))).ok(),
        };
        Packed(packed.expect("all are at multiples of four"))
    }

    #[inline]
    fn prefetch_target(Packed(packed): &Packed) {
        packed.a().into_iter().for_each(prefetch::shared);
        packed.b().into_iter().for_each(prefetch::shared);
    }

    #[inline]
    fn prefetch_caller(caller: &Responder) {
        match &caller.0 {
            Recipient::Future(slot) => prefetch::shared(&**slot),
            Recipient::Promise(resolver) => prefetch::shared(&**resolver.promise()),
            _ => {}
        }
    }

    #[inline]
    fn prefetch_mailbox(&self, session: &Arc<Session>, peer: PeerId) {
        prefetch::shared(&**session);
        self.tenants[peer.0 as usize].as_deref().into_iter().for_each(prefetch::value);
    }

    #[inline]
    fn state_of(Packed(packed): &Packed) -> Option<*const ()> {
        packed.a()?.state_address()
    }

    #[inline]
    fn unpack(Packed(packed): &Packed) -> Cap {
        let object = packed.clone_a().map(|object| Cap(Kind::Object(object)));
        let gated = || packed.clone_b().map(|gated| Cap(Kind::Gated(gated)));
        object.or_else(gated).or_else(|| packed.c().cloned()).expect("it is one of the three")
    }

    fn is_same(one: &Cap, other: &Cap) -> bool {
        match (&one.0, &other.0) {
            (Kind::Promise(one), Kind::Promise(other)) => Arc::ptr_eq(one, other),
            (Kind::Promise(_), _) | (_, Kind::Promise(_)) => false,
            _ => one.has_same_path(other),
        }
    }

    #[inline]
    fn object_id(cap: &Cap) -> Option<ObjectId> {
        as_object(cap).map(Object::id)
    }

    fn export_slot(cap: &Cap) -> Option<Option<u32>> {
        Some(as_object(cap)?.export_slot.load(Relaxed).checked_sub(1))
    }

    fn set_export_slot(cap: &Cap, slot: Option<u32>) {
        if let Some(object) = as_object(cap) {
            object.export_slot.store(slot.map_or(0, |slot| slot + 1), Relaxed);
        }
    }

    fn import(&mut self, session: &Arc<Session>, Import { export, object, .. }: Import) -> Cap {
        Cap(Kind::Remote(triomphe::Arc::new(Remote { session: session.clone(), export, object })))
    }

    fn broken(error: Error) -> Cap {
        Cap::broken(error)
    }

    fn promise(&mut self, claim: Option<Identity>) -> (Cap, Responder) {
        let (promise, resolver) = Promise::open(claim);
        // Nobody else has it yet, so its lock can be taken out of order.
        resolver.promise().pending.lock().shutdown = Arc::downgrade(&self.unsent);
        (promise, resolver.into())
    }

    fn confirm(&mut self, promise: &Cap, holder: PeerId) {
        let tenant = self.tenants.get(holder.0 as usize).and_then(Option::as_ref);
        as_promise(promise).confirm(tenant.and_then(|tenant| tenant.peer.upgrade()));
    }

    fn witness(&mut self, object: &Cap) -> Cap {
        static CLOSED: LazyLock<Arc<Gate>> = LazyLock::new(|| {
            let gate = Gate::new(GateSpec::default());
            gate.close(Error::new(ErrorKind::Revoked, "a witness takes no messages"));
            gate
        });
        let object = object.object().expect("the endpoint was given this as an object");
        Cap(Kind::Object(object.clone())).through(&CLOSED).expect("it is local, and has no other gate")
    }

    fn set_witness(&mut self, resolver: &Responder, witness: Cap) {
        let promise = resolver.promise().expect("the endpoint was given this as a resolver").clone();
        flat::run(move || promise.start_patience(witness));
    }

    fn examine(&mut self, witness: Cap, session: &Arc<Session>, at: (LinkId, ExportId)) -> Task<()> {
        let vat = session.vat.clone();
        session.local.spawn(async move {
            if let Ok(witness) = witness.settled().await
                && let Some(identity) = witness.identity()
            {
                vat.lock().witnessed(at.0, at.1, witness, identity);
            }
        })
    }

    fn has_confirmed(&self, holder: PeerId, Identity { object, .. }: Identity) -> bool {
        let holder = self.tenants[holder.0 as usize].as_ref().and_then(|tenant| tenant.peer.upgrade());
        holder.is_some_and(|it| {
            it.twins.lock().promises.range((object, 0)..=(object, u64::MAX)).next().is_some()
        })
    }

    fn route(&mut self, promise: &Cap, session: &Arc<Session>, question: u64) {
        // Nobody else has it yet, so its lock can be taken out of order.
        as_promise(promise).pending.lock().route = Some(Route::Question(session.clone(), question, None));
    }

    fn lengthen(&mut self, promise: &Cap, hops: u8) {
        let promise = as_promise(promise).clone();
        flat::run(move || promise.lengthen(hops));
    }

    fn is_forgotten(promise: &Cap, copies: usize) -> bool {
        let promise = as_promise(promise);
        Arc::strong_count(promise) == copies + 1 + usize::from(promise.twin.get().is_some())
            && promise.pending.try_lock().is_some_and(|it| it.parked.is_empty())
    }

    fn follow(
        &mut self,
        promise: &Cap,
        session: &Arc<Session>,
        (link, export): (LinkId, ExportId),
    ) -> Task<()> {
        let (promise, vat) = (promise.clone(), session.vat.clone());
        session.local.spawn(async move {
            let show = as_promise(&promise).claim.map(|_| |it| vat.lock().show_witness(link, export, it));
            promise.follow(|hops| vat.lock().lengthen(link, export, hops), show).await;
            // In a cycle it is the importer who breaks it.
            if !promise.is_pending() {
                vat.lock().resolve(link, export);
            }
        })
    }

    fn watch(&mut self, cap: &Cap, (link, export): (LinkId, ExportId)) -> Option<Task<()>> {
        let host = cap.hosted().filter(|_| !cap.gates().is_empty())?.1;
        let (failure, vat) = (cap.when_broken(), host.vat.clone());
        Some(host.spawn(async move {
            let error = failure.await;
            vat.lock().gone(link, export, &error);
        }))
    }

    #[inline]
    fn deliver(&mut self, session: &Arc<Session>, Incoming { target, payload, receipt }: Incoming<Cap>) {
        let (peer, is_urgent) = (receipt.peer, receipt.is_urgent || payload.caps.iter().any(Cap::is_pending));
        let source = Source::Remote(session.clone(), receipt);
        let delivery = Delivery { target, payload, source, is_urgent, arrived: self.awake };
        // A refusal is a break, which must wait for the turns that are starting.
        if matches!(self.tenant(peer), Tenant { ending: Some(_), starting: 0, .. }) {
            self.refused.push_back((peer, delivery, absent()));
            self.env.wake();
        } else {
            self.post(peer, delivery);
        }
    }

    fn resume(&mut self, peer: PeerId) {
        self.wake_tenant(peer);
    }

    #[inline]
    fn complete(
        &mut self,
        caller: Responder,
        result: Result<Payload>,
        declined: Option<Vec<Declined<Self>>>,
    ) {
        self.push(Effect::Complete(caller, result, declined));
    }
}
