//! The holder's side. Once its host has moved, an import leads to a promise, as a promise leads to its resolution.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};

use grano_proto::{Following, TICK};
use grano_wire::{Identity, PublicKey};

use super::twins::{Twin, Twins};
use crate::call::{Awaits, Message, Promise, Recipient, Resolver, Responder};
use crate::cap::{Cap, Kind, Remote, Session};
use crate::flat::Section;
use crate::peer::Peer;
use crate::turn::Caller;
use crate::vat::{Tables, Vat};
use crate::wait::{either, until};

/// Shows a holder's passes to this host, at the address that it has given.
pub type Follow = fn(holder: Arc<Peer>, host: Caller, address: &[u8], Vec<MovedLane>);

/// See [`Vat::know_fleet`].
pub(crate) type Fleet = Box<dyn Fn(&PublicKey) -> bool + Send + Sync>;

/// A holder's references to one object that has moved. Dropping this breaks them.
pub struct MovedLane {
    /// What [`Cap::lasting_identity`] gives for them.
    pub identity: Identity,
    /// One for each.
    pub passes: Vec<Vec<u8>>,
    pub(super) resolvers: Vec<Resolver>,
    pub(super) twins: Option<Arc<Twins>>,
}

impl MovedLane {
    /// Completes once a message waits.
    pub async fn wanted(&self) {
        if let [only] = &self.resolvers[..] {
            only.wanted().await;
        }
    }

    /// Whether none of them is held any more.
    pub fn is_forgotten(&self) -> bool {
        let is_alone = |it: &Resolver| Arc::strong_count(it.promise()) == 1;
        let is_idle = |it: &Resolver| (Section::locked(), it.promise().pending.lock()).1.parked.is_empty();
        self.twins.is_none() && self.resolvers.iter().all(|it| is_alone(it) && is_idle(it))
    }

    /// Sends their messages, past and future, to what each pass has given.
    pub fn resolve(mut self, targets: Vec<Cap>) {
        self.settle(targets);
    }

    fn settle(&mut self, mut targets: Vec<Cap>) {
        let lost = || Cap::broken(grano_proto::moved());
        targets.resize_with(self.resolvers.len(), lost);
        let targets = Vec::from_iter(targets.into_iter().map(Cap::renewed));
        self.twins.take().into_iter().for_each(|twins| twins.open(&targets));
        self.resolvers.drain(..).zip(targets).for_each(|(resolver, target)| resolver.resolve(target));
    }
}

impl Drop for MovedLane {
    fn drop(&mut self) {
        self.settle(Vec::new());
    }
}

impl Vat {
    /// Says which nodes its operator runs too. Others here may wait long behind the messages of a tenant who has left one
    /// of those. It is asked under a worker's lock.
    pub fn know_fleet(&self, has: impl Fn(&PublicKey) -> bool + Send + Sync + 'static) {
        let _ = self.fleet.set(Box::new(has));
    }

    /// Without this, its imports break at a move.
    pub fn follow_moves_with(&self, follow: Follow) {
        *self.follow.lock() = Some(follow);
    }
}

impl Peer {
    pub(super) fn follow_move(self: &Arc<Self>, host: Caller, address: &[u8], lanes: Vec<MovedLane>) {
        let follow = *self.vat.follow.lock();
        if let Some(follow) = follow {
            follow(self.clone(), host, address, lanes);
        }
    }
}

impl Remote {
    #[inline]
    pub(crate) fn successor(&self) -> Option<&Cap> {
        self.following()?.successor()
    }

    /// Whether it would follow a move of its host, which has begun to shut its session for one.
    pub(crate) fn is_leaving(&self) -> bool {
        self.may_follow() && self.session.is_shutting()
    }

    fn may_follow(&self) -> bool {
        self.following().is_some_and(|it| it.may_follow())
    }

    /// Whether its session is shut, and that leaves it open for one-way messages.
    pub(crate) fn is_spared(&self) -> bool {
        let session = &self.session;
        self.may_follow()
            && session.is_shut.load(SeqCst)
            && session.spares_followers.load(SeqCst)
            && !session.local.owed.has_cut()
    }
}

/// [`Cap::shortest`] for a reference that has moved. It may have done so any number of times.
#[inline(never)]
pub(crate) fn latest(moved: &Following<Cap>) -> &Cap {
    let known = moved.shortcut.load(Acquire);
    // SAFETY: it was stored below. Each step there is set once, and owned by the one before, so `moved` keeps them all.
    let mut cap = unsafe { known.as_ref() }.or(moved.successor()).expect("it has moved");
    while let Some(next) = match &cap.0 {
        Kind::Promise(promise) => promise.resolution(),
        _ => cap.moved().and_then(Following::successor),
    } {
        cap = next;
    }
    if !std::ptr::eq(cap, known) {
        moved.shortcut.store(std::ptr::from_ref(cap).cast_mut(), Release);
    }
    cap
}

pub(super) fn promise_of(holder: &Peer, twin: Option<Twin>) -> (Cap, Resolver) {
    let (promise, resolver) = Promise::open(Awaits::Move);
    // Nobody else has it yet, so its lock can be taken out of order.
    let mut pending = resolver.promise().pending.lock();
    pending.account = Arc::downgrade(&holder.owed);
    twin.into_iter().for_each(|twin| pending.rare.get_or_insert_default().twin = Some(twin));
    drop(pending);
    (promise, resolver)
}

impl Cap {
    /// Like [`Cap::identity`], but for an object that references can follow it is the same at every home.
    pub fn lasting_identity(&self) -> Option<Identity> {
        let mut cap = self;
        loop {
            cap = match &cap.0 {
                Kind::Wrapped(wrapped) => &wrapped.cap,
                Kind::Promise(promise) if let Some(next) = promise.resolution() => next,
                Kind::Remote(remote) if let Some(following) = remote.following() => {
                    return Some(Identity { node: remote.session.remote, object: following.name });
                }
                _ => break,
            };
        }
        let lasting =
            cap.follows_as().zip(cap.hosted()).map(|(object, (_, host))| Identity { node: host.key, object });
        lasting.or_else(|| cap.identity())
    }

    /// Gives a number that changes whenever this settled reference follows its host. It does not keep the object.
    pub fn moves(&self) -> impl Fn() -> usize + Send + Sync + use<> {
        let following = match &self.end().0 {
            Kind::Gated(gated) => gated.following(),
            _ => self.end().following(),
        };
        let following = following.map(Arc::downgrade).unwrap_or_default();
        move || {
            following
                .upgrade()
                .filter(|it| it.successor().is_some())
                .map_or(0, |it| latest(&it).address().addr())
        }
    }

    #[inline]
    pub(crate) fn following(&self) -> Option<&Arc<Following<Cap>>> {
        if let Kind::Remote(remote) = &self.0 { remote.following() } else { None }
    }

    pub(crate) fn awaits_move(&self) -> bool {
        matches!(&self.end().0, Kind::Promise(promise) if matches!(promise.awaits, Awaits::Move))
    }

    /// For an import whose host is leaving: a promise for it, once that has moved or has stayed.
    ///
    /// A `neighbour` of that host who is leaving too gets none, since the move may be waiting for what she does with it.
    #[inline]
    pub(crate) fn put_off(&self, neighbour: Option<&Arc<Session>>) -> Option<Cap> {
        let end = self.end();
        let Kind::Remote(remote) = &end.0 else { return end.awaits_move().then(|| end.clone()) };
        let waits = |import: &Remote, neighbour: Option<&Arc<Session>>| {
            import.is_leaving() && !neighbour.is_some_and(|it| it.is_shutting())
        };
        waits(remote, neighbour).then(|| {
            let ((promise, resolver), import) = (promise_of(&remote.session.local, None), remote.clone());
            let neighbour = neighbour.cloned();
            let waiting = async move {
                let vat = &import.session.vat;
                let is_over = || !waits(&import, neighbour.as_ref());
                // Nothing tells of her shutting.
                let looking = async {
                    while !is_over() {
                        vat.sleep_until(vat.now() + TICK).await;
                    }
                };
                match neighbour {
                    Some(_) => either(until(&import.session.room, is_over), looking).await,
                    None => until(&import.session.room, is_over).await,
                }
                resolver.resolve(Cap(Kind::Remote(import.clone())));
            };
            remote.session.vat.spawn(waiting).detach();
            promise
        })
    }
}

impl Session {
    fn is_shutting(&self) -> bool {
        self.shuts_gifts.load(SeqCst) || self.is_shut.load(SeqCst)
    }

    pub(crate) fn successors(&self, count: usize) -> Vec<(Cap, Responder)> {
        let twins = (count > 1).then(Arc::<Twins>::default);
        let twin = |place| twins.clone().map(|twins| Twin { twins, place });
        (0..count).map(|it| promise_of(&self.local, twin(it))).map(|(cap, it)| (cap, it.into())).collect()
    }

    /// Under the link's lock, while the messages' guards are still listed. Returns what is left to do without that.
    pub(crate) fn take_in_move(
        self: &Arc<Self>,
        address: Vec<u8>,
        lanes: Vec<grano_proto::MovedLane<Tables>>,
    ) -> impl FnOnce() + Send + use<> {
        let (session, guards) = (self.clone(), self.guards_now());
        // Until the messages count on their promises, nothing else would keep their sender from leaving.
        let owed = self.local.owed.tokens.token(crate::owed::Reach::Nobody, None);
        move || {
            let lanes = lanes.into_iter().map(|lane| session.take_back(lane, &guards)).collect();
            drop(owed);
            session.local.follow_move(Caller { node: session.node, peer: session.remote }, &address, lanes);
        }
    }

    fn take_back(
        &self,
        lane: grano_proto::MovedLane<Tables>,
        guards: &crate::membrane::recall::Guards,
    ) -> MovedLane {
        let grano_proto::MovedLane { name, passes, resolvers, unstarted } = lane;
        let resolver = |responder: Responder| match responder.into_recipient() {
            Recipient::Promise(resolver) => resolver,
            _ => unreachable!("it was made as a successor's"),
        };
        let (resolvers, mut messages) = (Vec::from_iter(resolvers.into_iter().map(resolver)), Vec::new());
        for (place, declined) in unstarted {
            let guard = |id| guards.get(&id).cloned();
            let back = Message::take_back(declined, Some(self.local.clone()), guard);
            messages.extend(back.into_iter().map(|message| (place, message)));
        }
        let (_section, mut twins) = (Section::locked(), None);
        for (place, resolver) in resolvers.iter().enumerate() {
            let mut pending = resolver.promise().pending.lock();
            for (_, message) in messages.iter().filter(|it| it.0 == place) {
                let token = pending.token_for(message);
                pending.count(message, token);
            }
            twins = pending.rare.as_ref().and_then(|it| Some(it.twin.as_ref()?.twins.clone()));
        }
        match &twins {
            Some(twins) => twins.take_back(messages),
            None => resolvers[0].promise().take_back(messages.into_iter().map(|it| it.1).collect()),
        }
        MovedLane { identity: Identity { node: self.remote, object: name }, passes, resolvers, twins }
    }
}
