//! Messages on guarded references that wait for a ledger's lease.
//!
//! Without the lease, a keeper may have acknowledged a revocation that this node knows nothing of. The first in a
//! term also wait until the ledger has recorded that there may be notices. A peer has one queue
//! for them all, since one reference may be in several guards.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::rules::mark;
use grano_proto::{Reason, Resource};
use grano_wire::{ObjectId, Result};

use crate::call::{Charge, Message, Payload, Resolver};
use crate::cap::{Cap, Kind};
use crate::drain::UnsentSend;
use crate::gate::Gates;
use crate::owed::Token;
use crate::peer::Peer;
use crate::wait::{any, either, until};

/// What a peer has sent on guarded references while it lacked a ledger's lease. See `stall`.
#[derive(Default)]
pub(crate) struct Stalled {
    pub steps: VecDeque<Step>,
    /// The objects that those messages are for, as far as is known.
    pub objects: BTreeSet<ObjectId>,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub(crate) enum Step {
    Send(Cap, Message, (Charge, Option<Token>, Option<UnsentSend>), Option<Arc<Payload>>),
    /// A reference that was passed on behind those messages.
    Pass(Resolver, Cap),
}

impl Peer {
    #[inline]
    pub(crate) fn is_stalled(&self) -> bool {
        self.is_stalled.load(SeqCst)
    }

    pub(crate) fn stall(self: &Arc<Self>, target: &Cap, message: Message) -> Result<()> {
        mark("a guarded message waited for a ledger's lease");
        let (cost, may_refuse) = (message.payload.cost(), message.duty.may_refuse(Reason::Room));
        let copy = match target.screen_held(&message) {
            Err(error) if may_refuse => return message.responder.refuse(error),
            screened => screened.unwrap_or_default(),
        };
        let unsent = match target.admit_unsent(message.duty) {
            Ok(unsent) => unsent.filter(|_| message.duty.stake.is_one_way()),
            Err(error) => return message.responder.refuse(error),
        };
        let mut state = self.vat.lock();
        if may_refuse && let Err(error) = state.accounts.admit(self.id, Resource::WaitingBytes, 0) {
            drop(state);
            return message.responder.refuse(error);
        }
        state.accounts.add(self.id, Resource::WaitingBytes, cost);
        drop(state);
        let token = message.is_owed().then(|| target.token_for_held(&message, Some(self))).flatten();
        let message = message.accept();
        let mut stalled = self.stalled.lock();
        stalled.objects.extend(target.identity().map(|identity| identity.object));
        stalled.steps.push_back(Step::Send(
            target.clone(),
            message,
            (Charge(self.clone(), cost), token, unsent),
            copy,
        ));
        if !self.is_stalled.swap(true, SeqCst) {
            drop(stalled);
            // If the node halts, the queue must not keep its peer.
            let peer = scopeguard::guard(self.clone(), |peer| drop(peer.take_stalled()));
            let drain = async move {
                peer.send_stalled().await;
                scopeguard::ScopeGuard::into_inner(peer);
            };
            self.spawn(drain).detach();
        }
        Ok(())
    }

    fn take_stalled(&self) -> Stalled {
        std::mem::take(&mut *self.stalled.lock())
    }

    async fn send_stalled(&self) {
        while let Some(step) = self.next_stalled() {
            match step {
                Step::Send(target, message, _counted, _copy) => self.send_when_leased(&target, message).await,
                Step::Pass(resolver, cap) => resolver.resolve(cap),
            }
        }
    }

    fn next_stalled(&self) -> Option<Step> {
        let mut stalled = self.stalled.lock();
        let step = stalled.steps.pop_front();
        if step.is_none() {
            *stalled = Stalled::default();
            self.is_stalled.store(false, SeqCst);
        }
        step
    }

    async fn send_when_leased(&self, target: &Cap, message: Message) {
        let (unwrapped, now) = loop {
            let unwrapped = target.unwrap();
            let guards = unwrapped.iter().flat_map(|(end, guard)| {
                guard.iter().map(|it| it.gates.clone()).chain([end.inherited_gates()])
            });
            let guards = Vec::from_iter(guards);
            let ledgers = guards.iter().flat_map(Gates::tenures).map(|it| it.whole().loans_changed.listen());
            let (mut changes, now) =
                (Vec::from_iter(ledgers.chain([self.vat.ticked.listen()])), self.vat.now());
            if self.is_removed() || !guards.iter().any(|it| it.awaits_ledger(now)) {
                break (unwrapped, now);
            }
            either(any(&mut changes), self.removed()).await;
        };
        message.send_on(&Arc::downgrade(&self.owed), |message| match unwrapped {
            Ok((end, Some(guard))) => guard.send_now(target, end, message, now),
            Ok((end, None)) => end.dispatch_leased(message, now),
            Err(error) => message.responder.refuse(error),
        });
    }

    pub(crate) async fn unstalled(&self) {
        if self.is_stalled() {
            either(until(&self.vat.ticked, || !self.is_stalled()), self.removed()).await;
        }
    }

    /// A promise for `cap`, if its recipient could otherwise overtake a message that waits here.
    #[inline]
    pub(crate) fn behind_stalled(self: &Arc<Self>, cap: &Cap) -> Option<Cap> {
        if !self.is_stalled() {
            return None;
        }
        // Before the queue is locked, since this may run work that was put off.
        let (promise, resolver) = Cap::promise();
        resolver.belong_to(self);
        let (identity, mut stalled) = (cap.identity(), self.stalled.lock());
        let may_follow =
            |it: grano_wire::Identity| !cap.guard_gates().is_empty() || stalled.objects.contains(&it.object);
        if !self.is_stalled() || !identity.is_none_or(may_follow) {
            return None;
        }
        stalled.steps.push_back(Step::Pass(resolver, cap.clone()));
        Some(promise)
    }
}

impl Cap {
    /// The peer that checks this reference's guard, its own or an inherited one, and in whose queue its messages stall.
    pub(crate) fn guard_peer(&self) -> Option<Arc<Peer>> {
        let (end, guard) = self.unwrap().ok()?;
        guard.map(|it| it.peer.clone()).or_else(|| Some(end.inherited()?.guard.peer.clone()))
    }

    /// For a reference that is being passed on. If it must wait, it is replaced by a promise for itself.
    #[inline]
    pub(crate) fn wait_for_stalled(&mut self) {
        let Ok((end, guard)) = self.unwrap() else { return };
        let holder = match &end.0 {
            Kind::Remote(remote) => Some(&remote.session.local),
            _ => end.hosted().map(|(_, host)| host),
        };
        let sender = guard.as_ref().map(|guard| &guard.peer).or(holder);
        if let Some(promise) = sender.and_then(|sender| sender.behind_stalled(self.without_mark())) {
            *self = self.mark_like(promise);
        }
    }
}
