//! References that came in through a membrane, and the mark on those that are given outright.
//!
//! A guard is its holder's own. The holder checks the gates whenever it sends. Another peer gets gates in its place,
//! and inherits the check.

use std::borrow::Cow;
use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use grano_proto::rules::{Rule, mark};
use grano_proto::{TICK, peer_removed};
use grano_wire::{Error, ErrorKind, Result, Time};

use crate::call::{Message, Payload, Recipient, Responder};
use crate::cap::{Cap, Kind, Role, Wrapped};
use crate::gate::{Entered, Gates};
use crate::membrane::Membrane;
use crate::membrane::crossing::Keeping;
use crate::peer::Peer;
use crate::turn;
use crate::wait::until;

impl Membrane {
    /// `cap` behind this guard too.
    pub fn guard(&self, cap: &Cap) -> Cap {
        let (cap, earlier) = match &cap.without_mark().0 {
            _ if self.gates.is_empty() || matches!(cap.end().0, Kind::Broken(_)) => {
                return cap.without_mark().clone();
            }
            Kind::Wrapped(wrapped) if let Role::Guard { membrane, .. } = &wrapped.role => {
                match membrane.gates.union(&self.gates) {
                    Ok(gates) if gates.len() == membrane.gates.len() => return cap.without_mark().clone(),
                    _ => (&wrapped.cap, Some(membrane)),
                }
            }
            _ => (cap.without_mark(), None),
        };
        earlier.map_or_else(|| Ok(self.clone()), |earlier| earlier.and(self)).map_or_else(
            Cap::broken,
            |both| {
                let membrane = Membrane { peer: self.peer.clone(), object: None, ..both };
                cap.wrap(Role::Guard {
                    membrane,
                    earlier: earlier.map(|it| it.gates.clone()).unwrap_or_default(),
                })
            },
        )
    }

    /// Why a reference behind this guard carries no messages. See [`Cap::behind_ended`] for what its holder is told.
    #[inline]
    pub fn refusal(&self, now: Time) -> Option<Error> {
        self.gates.failure(now).or_else(|| self.peer.is_removed().then(peer_removed))
    }

    /// Sends a message on `target`, which leads through this guard to `end`.
    #[inline]
    pub fn send(&self, target: &Cap, end: &Cap, message: Message) -> Result<()> {
        let now = self.peer.vat.now();
        let must_stall = self.must_stall(now) || end.inherited().is_some_and(|it| it.guard.must_stall(now));
        if must_stall && self.refusal(now).is_none() {
            return self.peer.stall(target, message);
        }
        self.send_now(target, end, message, now)
    }

    /// Whether a message may go now.
    pub fn is_clear(&self) -> bool {
        let now = self.peer.vat.now();
        !self.must_stall(now) && self.refusal(now).is_none()
    }

    #[inline]
    pub fn must_stall(&self, now: Time) -> bool {
        self.gates.needs_lease()
            && (self.gates.awaits_ledger(now) || self.peer.is_stalled())
            && Rule::GuardAwaitsLease.holds()
    }

    #[inline]
    pub fn send_now(&self, target: &Cap, end: &Cap, message: Message, now: Time) -> Result<()> {
        // Whoever ends the guard waits until this message is in its queue.
        let _entered = Entered::new(&self.gates);
        match self.refusal(now) {
            Some(why) => target.behind_ended(self, why).dispatch(message),
            None => end.dispatch_leased(self.carry_out(message, Some(end)), now),
        }
    }

    /// A message on a guarded reference, which leads to `end`: its references go out, and its result will come in.
    #[inline]
    pub fn carry_out(&self, mut message: Message, end: Option<&Cap>) -> Message {
        let to = match end {
            Some(Cap(Kind::Remote(_))) => None,
            // A promise may turn out to be for an object of this peer's own.
            _ => Some(end.and_then(Cap::hosted).map_or(&self.peer, |(_, host)| host)),
        };
        message.note_guard(&self.gates);
        let crossed = self.clone().at(message.from);
        if Rule::GateNotices.holds() {
            message.payload.caps.iter_mut().for_each(|cap| *cap = crossed.let_out(cap, to));
        }
        // A message that could not be piped comes by again.
        match &mut message.responder.0 {
            Recipient::Nobody | Recipient::Sending(_) | Recipient::Sent(_) => {}
            Recipient::Inside(inside) if let Ok(both) = inside.0.and(&crossed) => inside.0 = both,
            _ => message.responder = Responder(Recipient::Inside(Box::new((crossed, message.responder)))),
        }
        message
    }

    /// Completes when the holder of `cap` may be told that this, its guard, has ended. It does not keep the object.
    ///
    /// A break is not told once the reference has been dropped, since its messages can no longer be followed.
    pub fn when_ended(self, cap: &Cap) -> impl Future<Output = Error> + Send + use<> {
        let wrapped =
            if let Kind::Wrapped(it) = &cap.shortest().0 { Arc::downgrade(it) } else { Weak::new() };
        let import = if let Kind::Remote(it) = &cap.end().0 {
            Some((it.session.vat.clone(), it.import()))
        } else {
            None
        };
        let object = cap.downgrade().unwrap_or_default();
        async move {
            let why = self.peer.when_closed(self.gates.clone()).await;
            // Its holder may have kept only a copy.
            let copy =
                || object.upgrade().or_else(|| import.and_then(|(vat, it)| vat.lock().another_handle(it)));
            let cap =
                wrapped.upgrade().map(|it| Cap(Kind::Wrapped(it))).or_else(|| Some(self.guard(&copy()?)));
            let ended = match cap.or_else(|| (!why.is_broken()).then(|| Cap::broken(why.clone()))) {
                Some(cap) => cap.behind_ended(&self, why),
                None => pending().await,
            };
            ended.settled().await.expect_err("it stands for an error")
        }
    }

    /// A promise that breaks once every message that was sent through this guard to `end` has started, or never will.
    fn fence(&self, end: Cap, why: Error) -> Cap {
        mark("a guard ended with no revocation");
        let ((fence, resolver), guard) = (Cap::promise(), self.clone());
        // Its maker has left as planned, so no more one-way messages are to be lost.
        let is_shut = self.gates.are_shut() || self.gates.tenures().any(|it| it.has_stopped_work());
        resolver.promise().is_shut.store(is_shut, Relaxed);
        let wait = async move {
            let Membrane { peer, gates, .. } = guard;
            peer.when_closed(gates.clone()).await;
            // A peer's removal closes no gate, and so waits for no sender who has just passed it.
            until(&peer.vat.ticked, || !gates.is_entered()).await;
            // It names no method, so it is refused when its turn comes.
            let bare = || end.end().inherited().map_or_else(|| end.clone(), |it| it.bare.clone());
            let call = || bare().call_behind(Payload::default());
            while call().await.is_err_and(|error| error.kind() == ErrorKind::Overloaded)
                && end.failure().is_none()
            {
                peer.vat.timers.until(peer.vat.now() + TICK).await;
            }
            // A removed peer's calls fail at once, while those before them may still be on their way.
            if matches!(&end.end().0, Kind::Remote(remote) if remote.session.local.is_removed()) {
                end.when_broken().await;
            }
            resolver.resolve(Cap::broken(why));
        };
        self.peer.vat.spawn(wait).detach();
        fence
    }
}

impl Peer {
    /// `cap` as it goes in a result to `to`, a neighbour, or else to another node. This peer waits for a promise.
    pub(crate) fn trade_guard(self: &Arc<Self>, cap: &mut Cap, to: Option<&Arc<Peer>>) {
        // First, so that a promise which settles meanwhile is seen with its guard.
        let may_become_guarded = cap.may_become_guarded();
        *cap = match cap.unwrap() {
            Ok((_, Some(guard))) if to.is_none_or(|to| !Arc::ptr_eq(to, &guard.peer)) => {
                Membrane::new(&guard.peer, guard.gates.clone()).let_out(cap.without_mark(), to)
            }
            Ok((_, None)) if may_become_guarded => {
                let (peer, to) = (self.clone(), to.cloned());
                self.copy_promise(
                    cap,
                    cap.awaits_of_copy(),
                    |it| it.offer().is_some(),
                    move |mut settled| {
                        peer.trade_guard(&mut settled, to.as_ref());
                        settled
                    },
                )
            }
            _ => return,
        };
    }
}

impl Cap {
    fn wrap(&self, role: Role) -> Cap {
        Cap(Kind::Wrapped(Arc::new(Wrapped { cap: self.clone(), role, fence: OnceLock::new() })))
    }

    /// This reference behind a guard that [`Cap::outright`] leaves on.
    pub fn guarded_for_good(self, peer: &Arc<Peer>, gates: Gates) -> Cap {
        if gates.is_empty() || matches!(self.0, Kind::Broken(_)) {
            return self;
        }
        self.wrap(Role::Guard { membrane: Membrane::new(peer, gates.clone()), earlier: gates })
    }

    /// What this reference stands for now that its guard has ended.
    ///
    /// Unless that was a revocation it is a break, and nothing may be delivered after one has been seen.
    #[cold]
    pub(crate) fn behind_ended(&self, guard: &Membrane, why: Error) -> Cap {
        match &self.shortest().0 {
            Kind::Wrapped(wrapped) if let Some(fence) = wrapped.fence.get() => fence.clone(),
            _ if !why.is_broken() => {
                let what = "this reference came through a grant that has ended";
                Cap::broken(Error::new(why.kind(), format_args!("{what}: {}", why.message())))
            }
            Kind::Wrapped(wrapped) if Rule::GuardBreaksLast.holds() => {
                wrapped.fence.get_or_init(|| guard.fence(self.end().held_by(None), why)).clone()
            }
            _ => Cap::broken(why),
        }
    }

    /// If a guard of this reference has broken: a promise that fails once nothing that was sent through it can start.
    pub fn broken_guard(&self) -> Option<Cap> {
        let (end, guard) = self.unwrap().ok()?;
        let fence = |cap: &Cap, guard: &Membrane| {
            let why = guard.refusal(guard.peer.vat.now()).filter(Error::is_broken)?;
            Some(cap.behind_ended(guard, why))
        };
        guard
            .and_then(|it| fence(self, &it))
            .or_else(|| end.inherited().and_then(|it| fence(&it.guarded, &it.guard)))
    }

    /// [`Cap::end`], and all the guards on the way there as one. A promise can resolve at any moment, so whoever
    /// acts on the end must get both from one walk.
    #[inline(always)]
    pub(crate) fn unwrap(&self) -> Result<(&Cap, Option<Cow<'_, Membrane>>)> {
        let cap = self.shortest();
        if matches!(cap.0, Kind::Wrapped(_)) { cap.unwrap_guards() } else { Ok((cap, None)) }
    }

    #[inline(never)]
    fn unwrap_guards(&self) -> Result<(&Cap, Option<Cow<'_, Membrane>>)> {
        let (mut cap, mut guard) = (self.shortest(), None::<Cow<'_, Membrane>>);
        while let Kind::Wrapped(wrapped) = &cap.0 {
            if let Role::Guard { membrane, .. } = &wrapped.role {
                guard = Some(match guard {
                    Some(outer) => Cow::Owned(outer.and(membrane)?),
                    None => Cow::Borrowed(membrane),
                });
            }
            cap = wrapped.cap.shortest();
        }
        Ok((cap, guard))
    }

    /// What `change` makes of this reference's end, behind the same guards.
    pub(crate) fn map_end(&self, change: impl FnOnce(&Cap) -> Result<Cap>) -> Result<Cap> {
        let (end, guard) = self.unwrap()?;
        let changed = change(end)?;
        let Some(guard) = guard.filter(|_| !matches!(changed.0, Kind::Broken(_))) else { return Ok(changed) };
        // So that `outright` can still tell the last guard from the others.
        let earlier = match &self.without_mark().shortest().0 {
            Kind::Wrapped(wrapped) if let Role::Guard { earlier, .. } = &wrapped.role => {
                wrapped.cap.unwrap()?.1.map_or(Ok(earlier.clone()), |inner| earlier.union(&inner.gates))?
            }
            _ => Gates::default(),
        };
        Ok(changed.wrap(Role::Guard { membrane: guard.into_owned(), earlier }))
    }

    /// The gates that its holder checks before sending on it.
    pub(crate) fn guard_gates(&self) -> Gates {
        self.unwrap().ok().and_then(|(_, guard)| guard).map(|guard| guard.gates.clone()).unwrap_or_default()
    }

    /// The call in which this was marked as given outright.
    #[inline]
    pub(crate) fn outright_in(&self) -> Option<u64> {
        match &self.0 {
            Kind::Wrapped(wrapped) if let Role::Outright(call) = wrapped.role => Some(call),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn without_mark(&self) -> &Cap {
        match &self.0 {
            Kind::Wrapped(wrapped) if self.outright_in().is_some() => &wrapped.cap,
            _ => self,
        }
    }

    /// `other`, with this reference's mark if it has one.
    pub(crate) fn mark_like(&self, other: Cap) -> Cap {
        self.outright_in().map_or(other.clone(), |call| other.wrap(Role::Outright(call)))
    }

    #[inline]
    pub(crate) fn unmark(&mut self) {
        if self.outright_in().is_some() {
            *self = self.without_mark().clone();
        }
    }

    /// This reference without the guard that the running call put on it, and marked so that it gains no gate
    /// when that call returns or sends it. It keeps every gate that it had before, and what is borrowed stays so.
    pub fn outright(&self) -> Cap {
        let (cap, added) = (self.without_mark(), turn::gates().membranes().clone());
        let kept = match &cap.0 {
            Kind::Wrapped(wrapped)
                if let Role::Guard { membrane, earlier } = &wrapped.role
                    && membrane.borrowed().is_none()
                    && earlier.union(&added).is_ok_and(|gates| gates.is_same_set(&membrane.gates)) =>
            {
                Membrane::new(&membrane.peer, earlier.clone()).guard(&wrapped.cap)
            }
            Kind::Promise(promise) if let Some((membrane, original)) = turn::undecided_argument(promise) => {
                membrane.let_in(&original, Keeping::Outright, || cap.borrowing())
            }
            _ => cap.clone(),
        };
        kept.wrap(Role::Outright(turn::call_number()))
    }
}
