//! Where a reference keeps its counts, and how its holder is told of them.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;
use std::task::{Context, Poll};

use grano_wire::{Error, ErrorKind, Result};
use pin_project_lite::pin_project;

use super::{Counted, Sends, SharedSends};
use crate::call::{Payload, Promise, Recipient, Responder};
use crate::cap::once_arc::Once;
use crate::cap::{Cap, Kind, Object};
use crate::flat::Section;
use crate::owed::Account;
use crate::turn;

fn new_sends(sender: Option<&Arc<Account>>) -> SharedSends {
    let sends = Sends::default();
    sender.into_iter().for_each(|sender| _ = sends.sender.set(sender));
    SharedSends::new(sends)
}

impl Object {
    pub(super) fn sends(&self) -> SharedSends {
        // No message is accepted for one with no host.
        self.keepsake_or(|host| new_sends(Some(&host.owed))).unwrap_or_default()
    }
}

impl Promise {
    /// Sets the resolution, which takes on this promise's counts.
    #[inline]
    pub(crate) fn settle_on(&self, target: Cap) {
        let has_passed = self.pass_sends_to(&target);
        let target = self.resolution.get_or_init(|| target);
        // Whoever is giving it counts just now either sees the resolution, or is seen here.
        fence(SeqCst);
        if !has_passed {
            self.pass_sends_to(target);
        }
    }

    /// Returns whether it has any.
    #[inline]
    fn pass_sends_to(&self, target: &Cap) -> bool {
        let Some(own) = self.sends.get() else { return false };
        let end = target.end();
        if let Some(sender) = end.sender() {
            own.sender.set(sender);
        }
        if let Some(theirs) = end.sends_or(|| own.clone()).filter(|theirs| !SharedSends::ptr_eq(theirs, own))
        {
            theirs.adopt(own);
        }
        true
    }
}

impl Cap {
    /// The part of it that has its counts: its end, or the last promise if that has broken.
    #[inline]
    fn counter(&self) -> &Cap {
        let (mut cap, mut promise) = (self, self);
        loop {
            cap = match &cap.0 {
                Kind::Wrapped(wrapped) => &wrapped.cap,
                Kind::Promise(it) if let Some(next) = it.resolution() => {
                    promise = cap;
                    next
                }
                Kind::Broken(_) => return promise,
                _ => return cap,
            };
        }
    }

    /// For a [counter](Self::counter).
    #[inline]
    fn slot(&self) -> Option<&Once<SharedSends>> {
        match &self.0 {
            Kind::Remote(remote) => Some(remote.sends()),
            Kind::Gated(gated) => Some(&gated.sends),
            Kind::Promise(promise) => Some(&promise.sends),
            Kind::Object(_) | Kind::Wrapped(_) | Kind::Broken(_) => None,
        }
    }

    fn sender(&self) -> Option<&Arc<Account>> {
        match &self.0 {
            Kind::Remote(remote) => Some(&remote.session.local.owed),
            _ => Some(&self.holder().or_else(|| self.object()?.owner())?.owed),
        }
    }

    fn known_sends(&self) -> Option<SharedSends> {
        let counter = self.counter();
        counter.slot().map_or_else(|| counter.keepsake(), |slot| slot.get().cloned())
    }

    /// Absent for a reference that was broken from the start.
    fn sends_or(&self, new: impl Fn() -> SharedSends) -> Option<SharedSends> {
        loop {
            let counter = self.counter();
            if let Kind::Object(object) = &counter.0 {
                return Some(object.sends());
            }
            let slot = counter.slot()?;
            if slot.get().is_none() {
                slot.set(&new());
            }
            // See `Promise::settle_on`.
            fence(SeqCst);
            if std::ptr::eq(counter, self.counter()) {
                return slot.get().cloned();
            }
        }
    }

    fn sends(&self) -> Option<SharedSends> {
        let counter = self.counter();
        let sender = counter.sender().cloned().or_else(|| Some(turn::peer()?.owed.clone())).or_else(|| {
            let Kind::Promise(promise) = &counter.0 else { return None };
            let _section = Section::locked();
            promise.pending.lock().account.upgrade()
        });
        self.sends_or(|| new_sends(sender.as_ref()))
    }

    /// Counts a one-way message that is being sent on it.
    #[inline]
    pub(crate) fn count_send(&self) -> Option<Counted> {
        let counter = self.counter();
        match (&counter.0, counter.slot().and_then(Once::get)) {
            (_, Some(sends)) => Some(Counted::of(sends.clone())),
            // A guard can break while its messages wait, so those must count as pending.
            (Kind::Object(object), _) if std::ptr::eq(counter, self) || self.guard_gates().is_empty() => {
                Some(Counted::own(object.clone()))
            }
            _ => self.sends().map(Counted::of),
        }
    }

    /// Sends a one-way message. An error means that it was not queued. Once the reference has broken, that says how
    /// many earlier ones were lost.
    pub fn send(&self, payload: Payload) -> Result<()> {
        let recipient = self.count_send().map_or(Recipient::Nobody, Recipient::Sending);
        self.post_own(payload, Responder(recipient)).map_err(|error| self.tell_if_broken(error))
    }

    #[cold]
    fn tell_if_broken(&self, error: Error) -> Error {
        match self.failure().and_then(|_| self.known_sends()) {
            Some(sends) => sends.tell(error, true),
            None => error,
        }
    }

    /// [`Cap::when_broken`] for the program, which is told how many of its one-way messages were lost.
    pub fn report_break(&self) -> impl Future<Output = Error> + Send + use<> {
        self.with_sends(self.when_broken(), |error, sends| match sends {
            Some(sends) => sends.tell(error, true),
            None => error,
        })
    }

    /// [`Cap::flush`] for the program. It also fails if a one-way message has been lost that nobody had been told of.
    pub fn report_flush(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let told = self.known_sends().map_or(0, |sends| sends.told());
        self.with_sends(self.flush_through_moves(), move |result, sends| match (result, sends) {
            (result, None) => result.map(drop),
            (Ok(_), Some(sends)) => sends.check(told),
            (Err(error), Some(sends)) => {
                let has_broken = error.is_broken() || error.kind() == ErrorKind::Revoked;
                Err(sends.tell(error, has_broken))
            }
        })
    }

    /// A flush does no work, so one that a move has interrupted is sent again, to the next home.
    fn flush_through_moves(&self) -> impl Future<Output = Result<Payload>> + Send + use<> {
        let (this, mut reply) = (self.clone(), self.flush());
        async move {
            loop {
                match reply.await {
                    // A promise whose own call was interrupted gives that error for good.
                    Err(error) if error.kind() == ErrorKind::Interrupted && this.failure().is_none() => {
                        reply = this.flush();
                    }
                    outcome => return outcome,
                }
            }
        }
    }

    fn with_sends<F: Future, R, T>(&self, outcome: F, tell: T) -> WithSends<F, T>
    where
        T: Fn(F::Output, Option<&SharedSends>) -> R,
    {
        let promise = self.is_pending().then(|| self.clone());
        WithSends { outcome, sends: promise.is_none().then(|| self.sends()).flatten(), promise, tell }
    }
}

pin_project! {
    /// Gives `tell` an outcome, and the counts as they are then. It keeps a promise until that settles, but no object.
    ///
    /// A holder may watch millions of references, and an async block would be twice the size.
    struct WithSends<F, T> {
        #[pin]
        outcome: F,
        promise: Option<Cap>,
        sends: Option<SharedSends>,
        tell: T,
    }
}

impl<F: Future, R, T: Fn(F::Output, Option<&SharedSends>) -> R> Future for WithSends<F, T> {
    type Output = R;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<R> {
        let this = self.project();
        // A watch on a promise is woken when that settles.
        let outcome = this.outcome.poll(cx);
        if let Some(promise) = this.promise.take_if(|it| outcome.is_ready() || !it.is_pending()) {
            *this.sends = promise.sends();
        }
        outcome.map(|outcome| (this.tell)(outcome, this.sends.as_ref()))
    }
}

impl Responder {
    /// Takes its count out of a one-way message's, which leaves nothing.
    #[inline]
    pub(crate) fn take_counted(&mut self) -> Option<Counted> {
        if !matches!(self.0, Recipient::Sending(_) | Recipient::Sent(_)) {
            return None;
        }
        match std::mem::take(&mut self.0) {
            Recipient::Sending(counted) | Recipient::Sent(counted) => Some(counted),
            _ => unreachable!("just seen"),
        }
    }

    /// What the endpoint takes of it: a call's caller, or a one-way message's count.
    #[inline(always)]
    pub(crate) fn split(self) -> (Option<Responder>, Option<Counted>) {
        match self.into_recipient() {
            Recipient::Nobody => (None, None),
            Recipient::Sending(counted) | Recipient::Sent(counted) => (None, Some(counted)),
            caller => (Some(Responder(caller)), None),
        }
    }

    /// Undoes that, for a message that the endpoint has given back.
    pub(crate) fn join(caller: Option<Responder>, counted: Option<Counted>, is_accepted: bool) -> Responder {
        let one_way = if is_accepted { Recipient::Sent } else { Recipient::Sending };
        caller.or(counted.map(|counted| Responder(one_way(counted)))).unwrap_or_default()
    }

    /// Its sender is told that it is queued, so from now on a refusal is a loss.
    #[inline]
    pub(crate) fn accept(&mut self) {
        if let Some(counted) = self.take_counted() {
            self.0 = Recipient::Sent(counted);
        }
    }
}
