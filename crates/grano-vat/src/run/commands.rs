//! Carrying out what was asked of the vat where its lock could not be taken.

use std::sync::Arc;

use async_task::Runnable;
use grano_proto::{HoldId, Import, PeerId, Resource, WatchId};

use crate::cap::object::{BUSY, PAUSED, READ};
use crate::cap::{Method, Object};
use crate::peer::Peer;
use crate::run::Effect;
use crate::run::schedule::forget_if_done;
use crate::vat::{Links, Tables, Vat};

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
    MethodEnded(Arc<Peer>, usize, Option<(Arc<Object>, Method)>),
    /// For what is taken where the lock may be held, and cannot be refused.
    Charge(Arc<Peer>, Resource, usize),
    Refund(Arc<Peer>, Resource, usize),
    Unpause(Arc<Object>),
    ForgetPeer(PeerId),
    Chore(Box<dyn FnOnce() + Send>),
}

const COMMANDS_PER_STEP: usize = 256;

impl Links<'_> {
    /// Carries out some of the commands that wait. Returns whether there are more.
    #[inline]
    pub(crate) fn obey(&mut self, vat: &Vat) -> bool {
        // Popping an empty queue would take a fence.
        !vat.commands.is_empty() && self.obey_some(vat)
    }

    #[inline(never)]
    fn obey_some(&mut self, vat: &Vat) -> bool {
        for _ in 0..COMMANDS_PER_STEP {
            let Some(command) = vat.commands.pop() else { return false };
            match command {
                Command::DropImport(import) => self.drop_import(import),
                Command::Unwatch(watch) => self.unwatch(watch),
                Command::Chore(work) => self.host.push(Effect::Chore(work)),
                Command::Unhold(hold) => self.unhold(hold),
                Command::Task(None, task) => self.host.push(Effect::Chore(Box::new(move || _ = task.run()))),
                Command::Task(Some(peer), task) if vat.tasks.are_cancelled() => {
                    self.host.tenant(peer).remains.push(Box::new(task));
                    self.host.list(peer);
                }
                Command::Task(Some(peer), task) => self.host.queue_task(peer, task),
                Command::Dispose(peer, remains) => {
                    self.host.tenant(peer).remains.push(remains);
                    self.host.list(peer);
                }
                Command::MethodEnded(peer, bytes, method) => {
                    self.accounts.sub(peer.id, Resource::RunningMethods, 1);
                    self.accounts.sub(peer.id, Resource::RunningBytes, bytes);
                    if let Some((object, method)) = method {
                        self.host.release(&object, if method.exclusive { BUSY } else { READ });
                    }
                }
                Command::Charge(peer, resource, count) => self.accounts.add(peer.id, resource, count),
                Command::Refund(peer, resource, count) => self.accounts.sub(peer.id, resource, count),
                Command::Unpause(object) => self.host.release(&object, PAUSED),
                Command::ForgetPeer(peer) => {
                    self.unlist_peer(peer);
                    self.host.tenant(peer).is_dropped = true;
                    forget_if_done(self, peer);
                }
            }
        }
        true
    }
}

impl Tables {
    fn release(&mut self, object: &Object, flag: u64) {
        let peer = object.owner().expect("only a hosted object has flags").id;
        let mailbox = &mut self.tenant(peer).mailbox;
        mailbox.release(object, flag);
        if mailbox.has_work() {
            self.list(peer);
        }
    }
}
