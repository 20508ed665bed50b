//! What came in through a share is not passed on as an argument, except to its own host.
//!
//! Another peer would get it with no guard, and go on sending after the revocation.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::Reason;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, PublicKey, Result};

use crate::call::{Awaits, Message, Promise, Route};
use crate::cap::{Cap, Kind, Session};
use crate::peer::Peer;

fn came_in() -> Error {
    mark("a guarded reference was not passed on");
    let why = "a reference that came in through a share cannot be passed on to another peer: keep it with \
               `Ref::outright` in the method that receives it, or share by a first-contact ticket";
    Error::new(ErrorKind::Invalid, why)
}

/// A node and one of its peers. Any node can claim any peer's key.
type Home = (PublicKey, PublicKey);

fn far_end(session: &Session) -> Home {
    (session.node, session.remote)
}

/// What is known of an argument.
enum Verdict {
    Passes,
    /// It is guarded, and the message is for its own host.
    GoesHome,
    Refused,
    /// It would be refused, but leads nowhere any more, and goes as a broken reference.
    Dead(Error),
    /// It, or the message's target, is a promise that may settle either way.
    Unknown,
}

impl Cap {
    /// Where its object is, if that is known. A gift is believed: only the host that it names can make that untrue.
    fn home(&self) -> Option<Home> {
        match &self.end().0 {
            Kind::Remote(remote) => Some(far_end(&remote.session)),
            Kind::Promise(promise) if let Some(offer) = promise.offer() => offer.import.home(),
            Kind::Promise(promise) if matches!(promise.awaits, Awaits::Gift(_)) => {
                match &promise.pending.lock().route {
                    Some(Route::Question(session, ..)) => Some(far_end(session)),
                    _ => None,
                }
            }
            _ => self.hosted().map(|(_, host)| host.home()),
        }
    }

    /// Whether it came in through a share, whose gates its holder checks.
    #[inline]
    pub fn is_guarded(&self) -> bool {
        self.unwrap().is_ok_and(|(_, guard)| guard.is_some())
    }

    /// Whether it is a promise that could settle on a guarded reference.
    pub(crate) fn may_become_guarded(&self) -> bool {
        matches!(&self.end().0, Kind::Promise(promise) if promise.may_become_guarded.load(Relaxed))
            && Rule::KeepGuardedResolutions.holds()
    }

    /// For a promise that has just been made.
    #[inline]
    pub(crate) fn set_may_become_guarded(&self, may: bool) {
        if let Kind::Promise(promise) = &self.0 {
            promise.may_become_guarded.store(may, Relaxed);
        }
    }

    #[inline]
    fn verdict(&self, target: &Cap) -> Verdict {
        // First, so that a promise which settles meanwhile is seen with its guard.
        let may_become_guarded = self.may_become_guarded();
        match self.unwrap() {
            _ if !Rule::KeepGuardedArguments.holds() => Verdict::Passes,
            Ok((Cap(Kind::Broken(_)), _)) | Err(_) => Verdict::Passes,
            Ok((_, None)) if may_become_guarded => Verdict::Unknown,
            Ok((_, None)) => Verdict::Passes,
            Ok((_, Some(guard))) => self.verdict_on_guarded(&guard.peer, target),
        }
    }

    fn verdict_on_guarded(&self, holder: &Peer, target: &Cap) -> Verdict {
        // In this order, so that a promise which settles meanwhile is waited for.
        let (is_target_pending, is_pending) = (target.is_pending(), self.is_pending());
        match (target.home(), self.home()) {
            (None, _) if is_target_pending => Verdict::Unknown,
            // The message is about to fail.
            (None, _) => Verdict::Passes,
            (Some(to), _) if to == holder.home() => Verdict::Passes,
            (Some(_), None) if is_pending => Verdict::Unknown,
            (to, from) if to == from => Verdict::GoesHome,
            _ => self.end().failure().map_or(Verdict::Refused, Verdict::Dead),
        }
    }

    /// This guarded argument, for a message to its own host. It leaves as an echo, on which a host that only relays
    /// for others puts the guard's gates.
    fn sent_home(&self, target: &Cap) -> Cap {
        // A guarded target sees to that itself, and a message on a bare promise comes by again.
        let is_left = if target.is_guarded() { self.outright_in().is_none() } else { target.is_pending() };
        match self.unwrap() {
            Ok((_, Some(guard))) if !is_left => {
                self.mark_like(guard.let_out(self.without_mark(), target.hosted().map(|(_, host)| host)))
            }
            _ => self.clone(),
        }
    }

    /// Fails if a message on this reference is known to be unable to take one of these.
    pub(crate) fn check_arguments(&self, arguments: &[Cap]) -> Result<()> {
        match arguments.iter().any(|argument| matches!(argument.verdict(self), Verdict::Refused)) {
            true => Err(came_in()),
            false => Ok(()),
        }
    }

    /// Judges the arguments of a message that is about to cross this reference's guard, or to go to its object.
    ///
    /// One that cannot be judged yet is replaced by a promise, which breaks if it must.
    #[inline]
    pub(crate) fn pass_arguments(&self, message: &mut Message) -> Result<()> {
        let may_refuse = message.duty.may_refuse(Reason::References);
        for argument in &mut message.payload.caps {
            match argument.verdict(self) {
                Verdict::Passes => {}
                Verdict::GoesHome => *argument = argument.sent_home(self),
                Verdict::Dead(why) => *argument = Cap::broken(why),
                Verdict::Refused if may_refuse => return Err(came_in()),
                Verdict::Refused => *argument = Cap::broken(came_in()),
                Verdict::Unknown => {
                    if let Some(judge) = self.judge_of_arguments(message.sender.as_ref()) {
                        *argument = judge.pass_later(argument, self.clone(), true);
                    }
                }
            }
        }
        Ok(())
    }

    /// The peer that waits for a verdict. None is needed for a peer's message to itself, or yet for one on a bare promise.
    fn judge_of_arguments(&self, sender: Option<&Arc<Peer>>) -> Option<Arc<Peer>> {
        match self.unwrap().ok()? {
            (_, Some(guard)) => Some(guard.peer.clone()),
            (Cap(Kind::Remote(remote)), None) => Some(remote.session.local.clone()),
            (end, None) => match (sender, end.hosted()?.1) {
                (Some(sender), host) => (!Arc::ptr_eq(sender, host)).then(|| sender.clone()),
                (None, host) => Some(host.clone()),
            },
        }
    }
}

impl Route {
    /// Readies a message on `promise` to go ahead this way. Returns the arguments that it has replaced, with their
    /// places: if the message comes back it needs them again, since its target may then be this peer's own.
    ///
    /// One with a guarded argument waits instead, so that it can still fail. No promise's lock is taken here.
    pub(crate) fn take_arguments(
        &self,
        message: &mut Message,
        promise: &Arc<Promise>,
    ) -> Option<Vec<(usize, Cap)>> {
        let mut replaced = Vec::new();
        for (place, argument) in
            message.payload.caps.iter().enumerate().filter(|_| Rule::KeepGuardedArguments.holds())
        {
            // In this order, so that a promise which settles meanwhile is caught by one or the other.
            let may_become_guarded = argument.may_become_guarded();
            if argument.is_guarded() {
                return None;
            } else if may_become_guarded {
                replaced.push((place, argument.clone()));
            }
        }
        for (place, argument) in &replaced {
            let judge = match self {
                Route::Question(session, ..) => session.local.clone(),
                Route::Object(via) => message.sender.clone().or_else(|| via.local_peer())?,
            };
            message.payload.caps[*place] =
                judge.pass_later(argument, Cap(Kind::Promise(promise.clone())), false);
        }
        Some(replaced)
    }
}

impl Peer {
    /// A promise for `argument`, which breaks if that proves unable to go to `target`.
    ///
    /// Unless it `may_stay` with this peer, it is on its way out and is not looked at again, so it may not come back.
    fn pass_later(self: &Arc<Self>, argument: &Cap, target: Cap, may_stay: bool) -> Cap {
        let (peer, original) = (self.clone(), argument.clone());
        let is_offer = |promise: &Promise| promise.offer().is_some();
        let copy = self.copy_promise(argument, argument.awaits_of_copy(), is_offer, move |settled| {
            if !settled.is_guarded() {
                return settled;
            }
            let (settled, holder) = (original.mark_like(settled), peer.clone());
            let judge = move |target: Cap| match settled.verdict(&target) {
                Verdict::Passes if may_stay || target.home() != Some(holder.home()) => settled,
                Verdict::GoesHome => settled.sent_home(&target),
                Verdict::Dead(why) => Cap::broken(why),
                // It was an offer, and is now being redeemed.
                Verdict::Unknown => holder.pass_later(&settled, target, may_stay),
                Verdict::Passes | Verdict::Refused => Cap::broken(came_in()),
            };
            match target.is_pending() {
                true => peer.copy_promise(&target, Awaits::Original, |_| false, judge),
                false => judge(target),
            }
        });
        copy.set_may_become_guarded(may_stay);
        argument.mark_like(copy)
    }

    fn home(&self) -> Home {
        (self.vat.key(), self.key)
    }
}
