//! Carrying out what was asked of the vat where its lock could not be taken.

use std::sync::Arc;

use async_task::Runnable;
use grano_proto::{HoldId, Import, PeerId, Resource, WatchId};
use grano_wire::Error;

use crate::cap::object::{BUSY, PAUSED, READ};
use crate::cap::{Method, Object};
use crate::mailbox::Delivery;
use crate::mailbox::queue::Deliver;
use crate::peer::Peer;
use crate::run::Effect;
use crate::run::schedule::forget_if_done;
use crate::vat::{Links, State, Tables};

/// What may be asked of the vat at any moment, even under its lock.
pub(crate) enum Command {
    DropImport(Import),
    Unwatch(WatchId),
    Unhold(HoldId),
    /// A peer's task, or one of the node's own.
    Task(Option<PeerId>, Runnable),
    /// What a freed object has left to drop.
    Dispose(PeerId, Box<dyn Send>),
    /// An async method or a late answer has ended, with this many bytes of arguments.
    MethodEnded(Arc<Peer>, usize, Option<(Arc<Object>, Method)>, Option<crate::timing::Lasting>),
    /// For what is taken where the lock may be held, and cannot be refused.
    Charge(Arc<Peer>, Resource, usize),
    Refund(Arc<Peer>, Resource, usize),
    Unpause(Arc<Object>),
    /// Each worker gets one, and the last to be done with the peer frees its number.
    ForgetPeer(Arc<PeerId>),
    /// A message that another worker has left was beyond its ration.
    Refuse(PeerId, Box<(Delivery, Error)>),
    Tick,
    Chore(Box<dyn FnOnce() + Send>),
}

const COMMANDS_PER_STEP: usize = 256;

impl Links<'_> {
    #[inline]
    pub(crate) fn obey(&mut self) -> bool {
        obey(self)
    }
}

/// Opens a worker's mail, and carries out some of its commands. Returns whether there are more.
#[inline]
pub(crate) fn obey(state: &mut State) -> bool {
    // Popping an empty queue would take a fence.
    !state.host.inbox.is_empty() && obey_some(state)
}

#[inline(never)]
fn obey_some(state: &mut State) -> bool {
    state.host.open_mail();
    for _ in 0..COMMANDS_PER_STEP {
        let Some(command) = state.host.inbox.commands.pop() else { return false };
        match command {
            Command::DropImport(import) => state.drop_import(import),
            Command::Unwatch(watch) => state.unwatch(watch),
            Command::Chore(work) => state.host.push(Effect::Chore(work)),
            Command::Refuse(peer, refused) => state.refuse(peer, refused.0, Some(refused.1)),
            Command::Tick => state.host.vat.upgrade().into_iter().for_each(|vat| vat.tick_worker(state)),
            Command::Unhold(hold) => state.unhold(hold),
            Command::Task(None, task) => state.host.push_task(task),
            Command::Task(Some(peer), task)
                if state.host.is_closed && state.host.vat().are_tasks_cancelled() =>
            {
                state.host.tenant(peer).remains.push(Box::new(task));
                state.host.list(peer);
            }
            Command::Task(Some(peer), task) => state.host.queue_task(peer, task),
            Command::Dispose(peer, remains) => state.host.queue_remains(peer, remains),
            Command::MethodEnded(peer, bytes, method, timed) => {
                timed.into_iter().for_each(|it| state.host.time_ending(peer.id, it, method.is_some()));
                let tenant = state.host.tenant(peer.id);
                (tenant.methods, tenant.lacks_room_since) = (tenant.methods - 1, None);
                state.accounts.sub(peer.id, Resource::RunningMethods, 1);
                state.accounts.sub(peer.id, Resource::RunningBytes, bytes);
                if let Some((object, method)) = method {
                    state.host.release(&object, if method.exclusive { BUSY } else { READ });
                }
            }
            Command::Charge(peer, resource, count) => state.accounts.add(peer.id, resource, count),
            Command::Refund(peer, resource, count) => state.accounts.sub(peer.id, resource, count),
            Command::Unpause(object) => state.host.release(&object, PAUSED),
            Command::ForgetPeer(number) => {
                let peer = *number;
                state.unlist_peer(peer);
                // A worker that joined as the peer was being freed has no row for it.
                state.host.tenants[peer.0 as usize].get_or_insert_default().dropped = Some(number);
                forget_if_done(state, peer);
            }
        }
    }
    true
}

impl Tables {
    fn release(&mut self, object: &Object, flag: u64) {
        let peer = object.owner().expect("only a hosted object has flags").id;
        let mailbox = &mut self.tenant(peer).mailbox;
        mailbox.release(object, flag);
        if mailbox.has_work() {
            self.list(peer);
        }
        self.common.claims.release(object.id());
    }
}
