//! References whose target is not known yet.
//!
//! Messages on a promise are *piped* to the host that owes the answer when that is possible, and otherwise
//! parked here until it resolves. No third party ever forwards one.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use crate::cap::Kind;
use crate::link::{Effects, Session, WINDOW};
use crate::reply::Message;
use crate::rules::{Rule, mark};
use crate::wire::{Id, MAX_MESSAGE};
use crate::{Cap, Error, Identity, Result, flat};

const MAX_PARKED_BYTES: usize = 2 * MAX_MESSAGE;

pub(crate) struct Promise {
    /// Set only once every parked message has gone ahead.
    resolution: OnceLock<Cap>,
    /// The object that this will be, if a certificate says so.
    pub identity: Option<Identity>,
    pending: Mutex<Pending>,
}

#[derive(Default)]
struct Pending {
    parked: VecDeque<Message>,
    parked_bytes: usize,
    route: Option<Route>,
    wakers: SmallVec<[Waker; 1]>,
    audience: Vec<Route>,
    /// Messages have gone to the host, and it has not declined them.
    piped: bool,
    /// See [`Cap::call_for_cap_or`].
    recover: Option<Box<dyn FnOnce(Error) -> Cap + Send>>,
    /// See [`Resolver::wanted`].
    wanted: Option<Waker>,
}

/// A number that stands for a promise in a session: an open question, or an exported promise.
pub(crate) struct Route {
    pub session: Arc<Session>,
    pub id: Id,
}

impl Promise {
    pub fn open(identity: Option<Identity>) -> (Cap, Resolver) {
        let promise = Arc::new(Promise { resolution: OnceLock::new(), identity, pending: Mutex::default() });
        (Cap(Kind::Promise(promise.clone())), Resolver(Some(promise)))
    }

    pub fn resolution(&self) -> Option<&Cap> {
        self.resolution.get()
    }

    pub fn is_congested(&self) -> bool {
        self.pending.lock().parked_bytes >= WINDOW
    }

    pub fn send(&self, message: Message) -> Result<()> {
        let mut pending = self.pending.lock();
        if let Some(target) = self.resolution() {
            drop(pending);
            return target.dispatch(message);
        }
        if pending.parked_bytes > MAX_PARKED_BYTES && !message.must_go() {
            drop(pending);
            return message.responder.refuse(Error::overloaded("too many messages wait on this promise"));
        }
        pending.parked_bytes += message.payload.cost();
        pending.parked.push_back(Message { accepted: true, ..message });
        let wanted = pending.wanted.take();
        Self::pipe(pending);
        wanted.into_iter().for_each(Waker::wake);
        Ok(())
    }

    pub fn recover_with(&self, recover: Box<dyn FnOnce(Error) -> Cap + Send>) {
        self.pending.lock().recover = Some(recover);
    }

    /// What this promise stands for now that its call has failed.
    pub fn after_failure(&self, error: Error) -> Cap {
        let mut pending = self.pending.lock();
        // Later messages must not arrive somewhere else while earlier ones are lost.
        let (recover, may_recover) = (pending.recover.take(), !pending.piped);
        drop(pending);
        match recover {
            Some(recover) if may_recover => recover(error),
            _ => Cap::broken(error),
        }
    }

    /// The call behind this promise has gone out, so messages can follow it.
    pub fn set_route(&self, route: Route) {
        let mut pending = self.pending.lock();
        if self.resolution().is_none() {
            pending.route = Some(route);
            Self::pipe(pending);
        }
    }

    fn pipe(mut guard: MutexGuard<'_, Pending>) {
        let Pending { parked, parked_bytes, piped, route: Some(route), .. } = &mut *guard else { return };
        let mut effects = Effects::default();
        while let Some(message) = parked.pop_front() {
            let cost = message.payload.cost();
            if let Some(unsent) = route.session.pipe(route.id, message, &mut effects) {
                parked.push_front(unsent);
                break;
            }
            *parked_bytes -= cost;
            *piped = true;
        }
        drop(guard);
        if !effects.is_empty() {
            flat::run(move || effects.run());
        }
    }

    /// Takes back piped messages that the host declined. They are older than anything parked.
    pub fn take_back(&self, declined: Vec<Message>) {
        let mut pending = self.pending.lock();
        pending.parked_bytes += declined.iter().map(|message| message.payload.cost()).sum::<usize>();
        (pending.route, pending.piped) = (None, false);
        if Rule::ResendInOrder.holds() {
            declined.into_iter().rev().for_each(|message| pending.parked.push_front(message));
        } else {
            pending.parked.extend(declined);
        }
    }

    /// Tells the other side of a session once `cap` has settled.
    pub fn announce(cap: &Cap, to: Route) {
        loop {
            let cap = cap.shortest();
            let Kind::Promise(promise) = &cap.0 else { return to.session.resolve(to.id, cap) };
            let mut pending = promise.pending.lock();
            if promise.resolution().is_none() {
                return pending.audience.push(to);
            }
        }
    }

    pub fn poll_resolved(&self, cx: &mut Context<'_>) -> Poll<()> {
        if self.resolution().is_none() {
            let mut pending = self.pending.lock();
            if self.resolution().is_none() {
                if !pending.wakers.iter().any(|waker| waker.will_wake(cx.waker())) {
                    pending.wakers.push(cx.waker().clone());
                }
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    fn resolve(self: &Arc<Self>, mut target: Cap) {
        // Two promises resolved to each other at once could each miss the cycle, so those take turns.
        static JOINING: Mutex<()> = Mutex::new(());
        if self.identity.is_some() && self.identity != target.identity() && target.failure().is_none() {
            mark("a promise resolved to the wrong object");
            target = Cap::broken(Error::refused("the reference is not the object that it was said to be"));
        }
        let done = loop {
            let joining = target.is_pending().then(|| JOINING.lock());
            let end = target.shortest();
            let cyclic = matches!(&end.0, Kind::Promise(promise) if Arc::ptr_eq(promise, self));
            let mut pending = self.pending.lock();
            if pending.parked.is_empty() && !cyclic {
                let _ = self.resolution.set(end.clone());
                break std::mem::take(&mut *pending);
            }
            // Senders keep parking meanwhile, so none of them overtakes these.
            let parked = std::mem::take(&mut pending.parked);
            (pending.parked_bytes, pending.route) = (0, None);
            drop((pending, joining));
            if cyclic {
                mark("promise resolved to itself");
                target = Cap::broken(Error::failed("a promise was resolved to itself"));
            }
            for message in parked {
                let _ = target.dispatch(message);
            }
        };
        done.audience.into_iter().for_each(|to| Promise::announce(&target, to));
        done.wakers.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if let Some(next @ Cap(Kind::Promise(_))) = self.resolution.take() {
            flat::run(move || drop(next));
        }
    }
}

/// The right to say what a promise stands for. Dropping it breaks the promise.
pub struct Resolver(Option<Arc<Promise>>);

impl Resolver {
    /// Sends the promise's messages, past and future, to `target`.
    pub fn resolve(mut self, target: Cap) {
        if let Some(promise) = self.0.take() {
            flat::run(move || promise.resolve(target));
        }
    }

    /// Completes once a message waits on the promise.
    pub async fn wanted(&self) {
        std::future::poll_fn(|cx| {
            let mut pending = self.promise().pending.lock();
            if !pending.parked.is_empty() {
                return Poll::Ready(());
            }
            pending.wanted = Some(cx.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub(crate) fn promise(&self) -> &Arc<Promise> {
        self.0.as_ref().expect("only resolving empties a resolver")
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        if self.0.is_some() {
            Resolver(self.0.take()).resolve(Cap::broken(Error::failed("the promise was abandoned")));
        }
    }
}
