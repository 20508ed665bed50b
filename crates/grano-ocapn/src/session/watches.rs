//! The objects that a peer listens to, or sends one-way messages.
//!
//! When one moves or restarts, a native holder sees its reference break and opens it again. A foreign one that only
//! listens or sends would never find out, unless its session ends. A revocation is no reason to open anything again.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use grano_vat::{Cap, Error, ErrorKind, Gates, Identity, PublicKey};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{budget::Budget, objects::Listener, op::Position, origin::Origin};

/// Beyond so many, one watch stands for all of a host's objects.
const MOST_SUBSCRIPTIONS: usize = 1 << 16;
/// How late a break on this node may be told.
const LOCAL_LAG: Duration = Duration::from_secs(1);
const WITNESS_RETRY: Duration = Duration::from_millis(500);
/// What waiting for a break takes.
const WATCH_BYTES: usize = 1024;

/// Which of a host's objects break together.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Fate {
    Local([Gates; 2]),
    /// The object, its [path](Cap::path_hash) and its guard. A revocation ends only the watch that has its gate.
    Remote(Option<Identity>, u64, [Gates; 2]),
    /// Whichever it has. Any end of that watch is a break, since it stands for others.
    All,
}

/// The address of a listener's origin, and the host and fate of what it listens to.
type Key = (usize, Option<PublicKey>, Fate);

/// A listener and its object, once both are known.
struct Settled {
    listener: Arc<Origin>,
    host: Option<PublicKey>,
    fate: Fate,
    broken: BoxFuture<'static, Error>,
}

/// A message that gave an object one of the peer's own.
pub(super) struct Subscription {
    target: Cap,
    listeners: Vec<Listener>,
}

/// Completes when the object breaks, though the peer may have released it long before.
fn when_broken(target: &Cap) -> impl Future<Output = Error> + Send + use<> {
    let (own, far) = (target.when_broken(), target.local_peer().is_none().then(|| target.clone()));
    let witnessed = async move {
        match OptionFuture::from(far.map(witness)).await.flatten() {
            Some(witness) => witness.when_broken().await,
            None => pending().await,
        }
    };
    async move {
        tokio::select! {
            why = own => why,
            why = witnessed => why,
        }
    }
}

async fn witness(target: Cap) -> Option<Cap> {
    loop {
        match target.ask_for_witness().await {
            Err(why) if why.kind() == ErrorKind::Overloaded && target.failure().is_none() => {
                sleep(WITNESS_RETRY).await
            }
            outcome => return outcome.map_or_else(|why| Some(Cap::broken(why)), |it| it.into_cap().ok()),
        }
    }
}

/// A listener may stay a promise for long. Meanwhile the object is not kept, and its break is not missed.
async fn settled(target: Cap, mut listener: Listener) -> Option<Settled> {
    let object = target.settled().await.ok()?;
    let fate = match object.local_peer() {
        Some(_) => Fate::Local(object.gates_here()),
        None => Fate::Remote(object.identity(), object.path_hash(), object.gates_here()),
    };
    let (host, mut broken) = (object.host(), when_broken(&object).boxed());
    drop((target, object));
    let (listener, broken) = tokio::select! {
        biased;
        listener = &mut listener => (listener, broken),
        why = &mut broken => (listener.await, ready(why).boxed()),
    };
    Some(Settled { listener: listener?, host, fate, broken })
}

#[derive(Default)]
pub(super) struct Watches {
    keys: HashSet<Key>,
    /// The exports that it has fetched by a ticket, or sent a one-way message. Each is watched until it is released.
    exports: HashMap<Position, DropGuard>,
    /// By the numbers of their calls. One that fails has told its caller.
    unanswered: HashMap<u64, Subscription>,
    settling: FuturesUnordered<BoxFuture<'static, Option<Settled>>>,
    /// Each ends with whether that was a break.
    ends: FuturesUnordered<BoxFuture<'static, (Option<Key>, bool)>>,
}

impl Watches {
    pub fn fetched(&mut self, position: Position, object: &Cap, budget: &Arc<Budget>) {
        if !object.gates().is_empty() {
            self.watch_export(position, object, budget);
        }
    }

    pub fn sent_to(&mut self, position: Position, object: &Cap, budget: &Arc<Budget>) {
        if !object.gates().is_empty() || object.local_peer().is_none() {
            self.watch_export(position, object, budget);
        }
    }

    fn watch_export(&mut self, position: Position, object: &Cap, budget: &Arc<Budget>) {
        if let Entry::Vacant(entry) = self.exports.entry(position) {
            let released = CancellationToken::new();
            entry.insert(released.clone().drop_guard());
            self.push(None, object.when_broken(), released.cancelled_owned(), budget);
        }
    }

    pub fn released(&mut self, position: Position) {
        self.exports.remove(&position);
    }

    /// For the call with that `number`, or else for a one-way message.
    pub fn passed(
        &mut self,
        number: Option<u64>,
        target: &Cap,
        listeners: Vec<Listener>,
        budget: &Arc<Budget>,
    ) {
        if listeners.is_empty() || target.failure().is_some() {
            return;
        }
        let subscription = Subscription { target: target.clone(), listeners };
        match number {
            Some(number) => drop(self.unanswered.insert(number, subscription)),
            None => self.settle(subscription, budget),
        }
    }

    pub fn answered(&mut self, number: u64, is_ok: bool, budget: &Arc<Budget>) {
        if let Some(subscription) = self.unanswered.remove(&number).filter(|_| is_ok) {
            self.settle(subscription, budget);
        }
    }

    fn settle(&mut self, Subscription { target, listeners }: Subscription, budget: &Arc<Budget>) {
        for listener in listeners {
            let (target, charge) = (target.clone(), budget.charge(0));
            self.settling.push(Box::pin(async move {
                let _charge = charge;
                settled(target, listener).await
            }));
        }
    }

    /// It lasts while anything holds the listener, and for `lag` more, since a break may be told after its effect.
    fn watch(
        &mut self,
        Settled { listener, host, fate, broken }: Settled,
        lag: Duration,
        budget: &Arc<Budget>,
    ) {
        let lag = if matches!(fate, Fate::Local(..)) { LOCAL_LAG } else { lag };
        let fate = if self.keys.len() < MOST_SUBSCRIPTIONS { fate } else { Fate::All };
        let key = (Arc::as_ptr(&listener).addr(), host, fate);
        if self.keys.insert(key.clone()) {
            let unheard = async move {
                listener.dropped.cancelled().await;
                sleep(lag).await;
            };
            self.push(Some(key), broken, unheard, budget);
        }
    }

    fn push(
        &mut self,
        key: Option<Key>,
        broken: impl Future<Output = Error> + Send + 'static,
        over: impl Future<Output = ()> + Send + 'static,
        budget: &Arc<Budget>,
    ) {
        let charge = budget.charge(WATCH_BYTES);
        self.ends.push(Box::pin(async move {
            let _charge = charge;
            tokio::select! {
                           biased;
                           () = over => (key, false),
                           why = broken => {
            let is_break = why.is_broken() || matches!(key, Some((.., Fate::All)));
            (key, is_break)
            }
                       }
        }));
    }

    /// Completes when one breaks. `lag` is how late another node's break may be told.
    pub async fn broken(&mut self, lag: Duration, budget: &Arc<Budget>) {
        loop {
            tokio::select! {
                Some(settled) = self.settling.next() => settled.into_iter().for_each(|it| self.watch(it, lag, budget)),
                Some((key, is_break)) = self.ends.next() => {
                    key.map(|key| self.keys.remove(&key));
                    if is_break {
                        return;
                    }
                }
                else => pending().await,
            }
        }
    }
}
