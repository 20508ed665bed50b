//! References whose target is not known yet.
//!
//! Messages on a promise are *piped* to the host that owes the answer when that is possible, and otherwise
//! parked here until it resolves. No third party ever forwards one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::sync::{Arc, OnceLock, Weak};

use async_task::Task;
use event_listener::Event;
use grano_proto::rules::{Rule, mark};
use grano_proto::{Reason, Resource, WINDOW};
use grano_wire::{Error, Identity, MAX_MESSAGE, Note, Result};
use parking_lot::Mutex;

use crate::call::held::{self, Held};
use crate::call::{Message, Payload};
use crate::cap::once_arc::Once;
use crate::cap::{Cap, Kind, Session};
use crate::drain::UnsentSend;
use crate::flat::{self, Section};
use crate::gate;
use crate::membrane::{Borrowing, Membrane, Offer};
use crate::moving::Twin;
use crate::owed::{Account, Promised, keeping_age};
use crate::peer::Peer;
use crate::run::Command;
use crate::sends::SharedSends;
use crate::wait::{notify_all, until};

pub(crate) struct Promise {
    /// Set only once every parked message has gone ahead.
    pub resolution: OnceLock<Cap>,
    pub awaits: Awaits,
    /// The call behind it returned a reference, whatever has become of that.
    pub has_returned: AtomicBool,
    /// The [`moment`](crate::gate::moment) when what it stands for was decided. A copy has its original's.
    pub decided_at: AtomicU64,
    /// It could settle on a guarded reference. See `passing`.
    pub may_become_guarded: AtomicBool,
    /// The highest that it has been told. See `follow`.
    pub label: AtomicU64,
    /// Its followers have yet to be told that the label has risen.
    pub has_new_label: AtomicBool,
    /// Its host is about to stop or to move, so it takes no new one-way message until it has settled.
    pub is_shut: AtomicBool,
    /// It has resolved, its label has risen, or a message has come to wait on it.
    pub changed: Event,
    pub pending: Mutex<Pending>,
    pub sends: Once<SharedSends>,
}

pub(crate) enum Awaits {
    /// A call's answer, or the program.
    Answer,
    /// Another promise, which is another peer's or across a membrane.
    Original,
    /// The same, for a reference that has been given and is on its way: an argument that may turn out to be
    /// coming back through a membrane, and then perhaps borrowed, or a neighbour's gift.
    Arrival(Option<Arc<Borrowing>>),
    /// A redemption, with the note that its giver says it will bring.
    Gift(Option<Box<(Identity, Note)>>),
    Offer(Box<Offer>),
    /// The next home of an import's host, or word that it stays.
    Move,
}

#[derive(Default)]
pub(crate) struct Pending {
    pub parked: VecDeque<Message>,
    pub parked_bytes: usize,
    /// The same, when all the calls that had been withdrawn were last taken out.
    pub swept_bytes: usize,
    /// What all its messages cost so far. Piped ones are kept too, until the answer says whether they ran.
    pub sent_bytes: usize,
    pub charges: Vec<Charge>,
    pub route: Option<Route>,
    /// By its address, each promise that has gone ahead in place of an argument, and that argument. See `passing`.
    pub stand_ins: BTreeMap<usize, (Arc<Promise>, Cap)>,
    /// Messages have gone ahead on the route, and have not been declined.
    pub has_piped: bool,
    pub is_resolving: bool,
    /// Its answer can only be an object of the peer that owes it.
    pub is_redemption: bool,
    /// See [`Cap::shut_promise`].
    pub is_standby: bool,
    /// What resolves a copy. It stops when nobody holds that.
    pub follower: Option<Task<()>>,
    /// The copy itself, once messages wait on it.
    pub kept: Option<Arc<Promise>>,
    /// That of the peer which has asked for it, answers it or has copied it.
    pub account: Weak<Account>,
    pub promised: Option<Box<Promised>>,
    pub rare: Option<Box<RarelyPending>>,
}

/// What few promises have. There can be millions of others.
#[derive(Default)]
pub(crate) struct RarelyPending {
    /// The one-way messages on it that wait elsewhere. See [`Cap::screen_held`].
    pub held: Vec<Weak<Payload>>,
    /// Those that could not be piped to the session which owes its answer.
    pub unsent: Vec<UnsentSend>,
    /// The shut promise on which its call was made, at some remove. It is shut for as long as that is.
    pub shut_by: Weak<Promise>,
    /// See [`Cap::hosted_by`].
    pub host: Option<grano_wire::PublicKey>,
    /// See [`Cap::call_for_cap_or`].
    pub recover: Option<Box<dyn FnOnce(Error) -> Cap + Send>>,
    /// See [`Cap::call_for_any`].
    pub on_data: Option<super::Responder>,
    /// See [`Promise::keep_swept`].
    pub sweeper: Option<Task<()>>,
    pub twin: Option<Twin>,
}

/// Waiting bytes on a peer's account, until this is dropped.
pub(crate) struct Charge(pub Arc<Peer>, pub usize);

/// Where a promise's messages can go before it has resolved.
pub(crate) enum Route {
    /// With the guard that the call went through.
    Question(Arc<Session>, u64, Option<Box<Membrane>>),
    /// See [`Responder::pipeline`](crate::Responder::pipeline).
    Object(Cap),
}

/// The right to say what a promise stands for. Dropping it breaks the promise.
pub struct Resolver(pub(crate) Option<Arc<Promise>>);

const MAX_PARKED_BYTES: usize = 2 * MAX_MESSAGE;
/// A promise's first few messages count as part of it, so that a share takes no lock to charge them.
const FREE_BYTES: usize = 1024;

impl Promise {
    pub fn new(awaits: Awaits) -> Arc<Promise> {
        Arc::new(Promise {
            resolution: OnceLock::new(),
            may_become_guarded: matches!(awaits, Awaits::Answer | Awaits::Arrival(_)).into(),
            awaits,
            has_returned: false.into(),
            decided_at: u64::MAX.into(),
            label: 0.into(),
            has_new_label: false.into(),
            is_shut: false.into(),
            changed: Event::new(),
            pending: Mutex::default(),
            sends: Once::default(),
        })
    }

    pub fn open(awaits: Awaits) -> (Cap, Resolver) {
        let promise = Promise::new(awaits);
        (Cap(Kind::Promise(promise.clone())), Resolver(Some(promise)))
    }

    #[inline]
    pub fn resolution(&self) -> Option<&Cap> {
        self.resolution.get()
    }

    pub fn is_congested(&self) -> bool {
        let (_section, mut pending) = (Section::locked(), self.pending.lock());
        pending.sweep();
        pending.parked_bytes >= WINDOW
    }

    /// Waits until `holds`, which is asked again whenever the promise changes.
    pub async fn until(&self, holds: impl Fn() -> bool) {
        until(&self.changed, holds).await;
    }

    fn notify(&self) {
        // Most promises are never awaited, and a notification would allocate for nobody.
        fence(SeqCst);
        if self.changed.total_listeners() > 0 {
            notify_all(&self.changed);
        }
    }

    /// Under a lock, any number of these leave one notification to make.
    pub fn relabel(self: &Arc<Self>, label: u64) {
        self.label.fetch_max(label, SeqCst);
        if !self.has_new_label.swap(true, SeqCst) {
            let promise = self.clone();
            flat::run(move || {
                promise.has_new_label.store(false, SeqCst);
                promise.notify();
            });
        }
    }

    pub fn send(self: &Arc<Self>, mut message: Message) -> Result<()> {
        self.take_offer();
        let sweeper = message.sweeper();
        let _section = Section::locked();
        let mut pending = self.pending.lock();
        if let Some(target) = self.resolution() {
            drop((pending, _section));
            return target.dispatch(message);
        }
        pending.sweep();
        let is_new_send = !message.duty.is_accepted && message.duty.stake.is_unheard();
        // First, so that a drain either counts it or refuses it.
        let token = pending.token_for(&message);
        let mut admit = || {
            self.admit_if_shut(&pending, &message)?;
            is_new_send.then(|| pending.admit_one_way(&message)).transpose()?;
            let unsent =
                if message.duty.stake.is_one_way() { pending.admit_unsent(message.duty)? } else { None };
            pending.charge(&message).map(|()| unsent)
        };
        let unsent = match admit() {
            Ok(unsent) => unsent,
            Err(error) => return message.responder.refuse(error),
        };
        pending.parked_bytes += message.payload.cost();
        if pending.follower.is_some() {
            pending.kept.get_or_insert_with(|| self.clone());
        }
        pending.count(&message, token);
        message.duty.is_accepted = true;
        message.responder.accept();
        if let Some(twin) = pending.rare.as_ref().and_then(|it| it.twin.as_ref()) {
            let ready = twin.park(message);
            drop((pending, _section));
            return ready.map_or(Ok(()), |(target, message)| target.dispatch(message));
        } else if pending.parked.is_empty() {
            // Most promises never park a message, and so need no queue.
            pending.pipe_one(self, message);
        } else {
            pending.parked.push_back(message);
            pending.pipe(self);
        }
        if let Some(unsent) = unsent.filter(|_| !pending.parked.is_empty()) {
            pending.rare.get_or_insert_default().unsent.push(unsent);
        }
        if let Some(vat) = sweeper.filter(|_| !pending.parked.is_empty()) {
            pending.rare.get_or_insert_default().sweeper.get_or_insert_with(|| self.keep_swept(vat));
        }
        let is_wanted = pending.parked.len() == 1;
        drop(pending);
        if is_wanted {
            self.notify();
        }
        Ok(())
    }

    /// What this promise stands for now that its call has failed.
    pub fn after_failure(&self, error: Error) -> Cap {
        let mut pending = self.pending.lock();
        // Later messages must not arrive somewhere else while earlier ones are lost.
        let (recover, may_recover) =
            (pending.rare.as_mut().and_then(|rare| rare.recover.take()), !pending.has_piped);
        drop(pending);
        match recover {
            Some(recover) if may_recover => recover(error),
            _ => Cap::broken(error),
        }
    }

    /// The call behind this promise has gone out, so messages can follow it.
    pub fn set_route(self: &Arc<Self>, route: Route) {
        let _section = Section::locked();
        let mut pending = self.pending.lock();
        // A resolution under way has taken older messages out to send them.
        if self.resolution().is_none() && !pending.is_resolving {
            if let Route::Question(session, ..) = &route {
                pending.belong_to(&session.local.owed);
            }
            pending.route = Some(route);
            pending.pipe(self);
            pending.count_unpiped();
        }
    }

    /// For the owner of its route's link, since other workers leave the piping to that one.
    fn pipe_parked(self: &Arc<Self>) {
        let (_section, mut pending) = (Section::locked(), self.pending.lock());
        pending.pipe(self);
    }

    /// Returns whether any message has taken the route.
    pub fn clear_route(&self) -> bool {
        let _section = Section::locked();
        let mut pending = self.pending.lock();
        pending.route = None;
        pending.has_piped
    }

    /// Takes back piped messages that the host declined. They are older than anything parked.
    pub fn take_back(&self, mut declined: Vec<Message>) {
        let _section = Section::locked();
        let mut pending = self.pending.lock();
        for argument in declined.iter_mut().flat_map(|message| &mut message.payload.caps) {
            let stand_in = argument.own_promise().map_or(0, |it| Arc::as_ptr(it).addr());
            if let Some((_, original)) = pending.stand_ins.remove(&stand_in) {
                *argument = original;
            }
        }
        if let Some(target) = self.resolution() {
            // Its caller gave up on it.
            let waiter = pending.account.clone();
            drop((pending, _section));
            return declined.into_iter().for_each(|it| it.send_on(&waiter, |it| target.dispatch(it)));
        }
        pending.parked_bytes += declined.iter().map(|message| message.payload.cost()).sum::<usize>();
        (pending.route, pending.has_piped) = (None, false);
        if Rule::ResendInOrder.holds() {
            declined.into_iter().rev().for_each(|message| pending.parked.push_front(message));
        } else {
            pending.parked.extend(declined);
        }
    }

    fn resolve(self: &Arc<Self>, mut target: Cap) {
        // Two promises resolved to each other at once could each miss the cycle, so those take turns.
        static JOINING: Mutex<()> = Mutex::new(());
        self.decided_at.fetch_min(gate::moment(), Relaxed);
        // No caller hears of a break until the one-way messages behind her call have been counted as lost.
        let _all_at_once = matches!(target.end().0, Kind::Broken(_)).then(Section::locked);
        let _done = loop {
            target.empty_tray();
            let joining = target.is_pending().then(|| JOINING.lock());
            let end = target.shortened();
            let cyclic = matches!(&end.end().0, Kind::Promise(promise) if Arc::ptr_eq(promise, self));
            let mut pending = self.pending.lock();
            let held = pending.rare.as_mut().map(|rare| std::mem::take(&mut rare.held)).unwrap_or_default();
            if pending.parked.is_empty() && held.is_empty() && !cyclic {
                self.settle_on(end);
                let account = std::mem::take(&mut pending.account);
                let done = std::mem::take(&mut *pending);
                // Piped messages may yet come back.
                pending.account = account;
                break done;
            }
            // Senders keep parking meanwhile, so none of them overtakes these.
            let (parked, _route) = (std::mem::take(&mut pending.parked), pending.route.take());
            (pending.parked_bytes, pending.is_resolving) = (0, true);
            let (waiter, age) = (pending.account.clone(), pending.promised.as_ref().and_then(|it| it.age()));
            drop((pending, joining));
            if cyclic {
                mark("promise resolved to itself");
                target = Cap::broken(Error::failed("a promise was resolved to itself"));
            }
            for message in parked {
                // Its sender cannot be told any more, so the reference that it was sent on breaks.
                if let Err(why) = target.screen(&message).and_then(|()| target.expect_host(&message)) {
                    target = Cap::broken(Error::not_delivered(why.message()));
                }
                keeping_age(age, || message.send_on(&waiter, |it| target.dispatch(it)));
            }
            if let Err(why) = held.iter().filter_map(Weak::upgrade).try_for_each(|it| target.screen_copy(&it))
            {
                target = Cap::broken(Error::not_delivered(why.message()));
            }
            // If those wait for a lease, so must whoever else follows this promise.
            if let Some(later) = target.guard_peer().and_then(|peer| peer.behind_stalled(&target)) {
                target = later;
            }
        };
        self.notify();
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.vat.command(Command::Refund(self.0.clone(), Resource::WaitingBytes, self.1));
    }
}

impl Pending {
    pub(crate) fn check_room(&self) -> Result<()> {
        match self.parked_bytes > MAX_PARKED_BYTES {
            true => Err(Error::overloaded("too many messages wait on this promise")),
            false => Ok(()),
        }
    }

    /// Charges a message to its sender until the promise resolves, which whoever made it can put off for ever.
    fn charge(&mut self, message: &Message) -> Result<()> {
        let (cost, duty) = (message.payload.cost(), message.duty);
        duty.check(Reason::Room, || self.check_room())?;
        if let Some(sender) = message.sender.as_ref().filter(|_| self.sent_bytes + cost > FREE_BYTES) {
            let mut state = sender.vat.lock();
            if duty.may_refuse(Reason::Room) {
                state.accounts.admit_many(sender.id, Resource::WaitingBytes, cost, self.sent_bytes)?;
            }
            state.accounts.add(sender.id, Resource::WaitingBytes, cost);
            match self.charges.last_mut().filter(|last| Arc::ptr_eq(&last.0, sender)) {
                Some(last) => last.1 += cost,
                None => self.charges.push(Charge(sender.clone(), cost)),
            }
        }
        self.sent_bytes += cost;
        Ok(())
    }

    /// Sends parked messages ahead on the route, for as long as it takes them.
    fn pipe(&mut self, promise: &Arc<Promise>) {
        while let Some(message) = self.parked.pop_front()
            && self.pipe_one(promise, message)
        {}
    }

    /// Sends the oldest message ahead on the route, or parks it in front. Returns whether it went.
    fn pipe_one(&mut self, promise: &Arc<Promise>, mut message: Message) -> bool {
        let Pending { parked, parked_bytes, has_piped, stand_ins, account, route: Some(route), .. } = self
        else {
            self.parked.push_front(message);
            return false;
        };
        let Some(replaced) = route.take_arguments(&mut message, promise) else {
            parked.push_front(message);
            return false;
        };
        let cost = message.payload.cost();
        let sent = match route {
            Route::Question(_, _, Some(guard)) if !guard.is_clear() => Err((message, ())),
            Route::Question(session, question, guard) => {
                let message = match guard {
                    Some(guard) => guard.carry_out(message, None),
                    None => message,
                };
                stand_ins.extend(replaced.iter().filter_map(|(place, original)| {
                    let sent = message.payload.caps[*place].own_promise()?;
                    Some((Arc::as_ptr(sent).addr(), (sent.clone(), original.clone())))
                }));
                let pipe = |message| {
                    let mut state = session.vat.lock();
                    let Some(owner) = state.other_owner_of(session.id) else {
                        return state.pipe(session.id, *question, message);
                    };
                    let promise = promise.clone();
                    let pipe_there = Command::Chore(Box::new(move || promise.pipe_parked()));
                    session.vat.command_at(session.vat.workers.get(owner), pipe_there);
                    Err(message)
                };
                session.ask(message, |message| pipe(message).map_err(|message| (message, ())))
            }
            // What stays parked is bounded, and slows its sender.
            Route::Object(via) if !via.has_room() => Err((message, ())),
            Route::Object(via) => {
                message.send_on(account, |it| via.dispatch(it));
                Ok(())
            }
        };
        if let Err((mut unsent, ())) = sent {
            for (place, original) in replaced {
                let stand_in = std::mem::replace(&mut unsent.payload.caps[place], original);
                stand_ins.remove(&stand_in.own_promise().map_or(0, |it| Arc::as_ptr(it).addr()));
            }
            parked.push_front(unsent);
            return false;
        }
        (*parked_bytes, *has_piped) = (*parked_bytes - cost, true);
        true
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        if let Some(next) = self.resolution.take()
            && (matches!(next.0, Kind::Promise(_) | Kind::Wrapped(_)) || matches!(self.awaits, Awaits::Move))
        {
            flat::run(move || drop(next));
        }
    }
}

impl Cap {
    fn has_room(&self) -> bool {
        self.hosted().is_some_and(|(object, host)| {
            host.vat.lock_at(object.id()).host.tenant(host.id).mailbox.has_room(object.id())
        })
    }
}

impl Resolver {
    /// Sends the promise's messages, past and future, to `target`.
    pub fn resolve(mut self, target: Cap) {
        // One-way messages may have been accepted on it, so it must be able to break.
        let target = target.renewed();
        if held::is_holding() {
            held::hold(Held::Resolution(self, target));
        } else if let Some(promise) = self.0.take() {
            flat::run(move || promise.resolve(target));
        }
    }

    /// Says that the running code will keep this for later. See [`Output::promises`](crate::turn::Output::promises).
    pub fn note_kept(&self) {
        held::note_promise(self.promise());
    }

    /// Completes once a message waits on the promise.
    pub async fn wanted(&self) {
        let promise = self.promise();
        promise.until(|| !promise.pending.lock().parked.is_empty()).await;
    }

    #[inline]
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
