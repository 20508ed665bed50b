//! The two ends of an orderly shutdown: finishing the work that has begun, and dropping what is left.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::Waker;
use std::time::Duration;

use grano_proto::Resource;
use grano_wire::Time;
use slab::Slab;

use crate::model::{Peer, Stopping, Tenant, Vat};

/// The longest that a node spends on dropping its objects.
const LONGEST_CLEARANCE: Duration = Duration::from_secs(30);
/// The most room for waiting tasks that is kept once none waits.
const SPARE_PLACES: usize = 4096;

impl Stopping {
    pub fn cancels_tasks(&self) -> bool {
        self.cancels_tasks.load(SeqCst)
    }

    /// Drops every task of every peer, and with them the methods that wait.
    pub fn cancel_tasks(&self) {
        self.cancels_tasks.store(true, SeqCst);
        let waiting: Vec<_> = self.waiting.lock().iter().map(|(_, task)| task.clone()).collect();
        waiting.into_iter().for_each(Waker::wake);
    }

    /// Has a task woken when it is to be dropped, and returns its place.
    pub fn list_task(&self, task: &Waker) -> usize {
        let place = self.waiting.lock().insert(task.clone());
        if self.cancels_tasks() {
            task.wake_by_ref();
        }
        place
    }

    pub fn unlist_task(&self, place: usize) {
        let mut waiting = self.waiting.lock();
        let _task = waiting.remove(place);
        if waiting.is_empty() && waiting.capacity() > SPARE_PLACES {
            *waiting = Slab::new();
        }
    }
}

/// Work outside any method that a shutdown should let finish. It lasts until this is dropped.
pub struct Errand(Arc<Vat>);

impl Drop for Errand {
    fn drop(&mut self) {
        self.0.stopping.errands.fetch_sub(1, SeqCst);
    }
}

impl Peer {
    /// Starts no more of the messages that other nodes have sent it. They fail when the node leaves.
    pub fn hold_remote_messages(&self) {
        self.vat.lock().host.tenant(self.id).mailbox.holds_remote = true;
    }
}

impl Vat {
    /// See [`Errand`].
    pub fn errand(self: &Arc<Self>) -> Errand {
        self.stopping.errands.fetch_add(1, SeqCst);
        Errand(self.clone())
    }

    /// Whether there is no errand, and none of these peers has a method running or a message that could start.
    pub fn is_quiet(&self, peers: &[Arc<Peer>]) -> bool {
        let mut state = self.lock();
        while state.obey(self) {}
        self.stopping.errands.load(SeqCst) == 0
            && state.host.effects.is_empty()
            && peers.iter().all(|peer| {
                let Tenant { mailbox, starting, .. } = state.host.tenant(peer.id);
                *starting == 0
                    && mailbox.len == 0
                    && state.accounts.used(peer.id, Resource::RunningMethods) == 0
            })
    }

    /// [Closes](Self::close) a node that has left, and has its jobs drop every object that the program does not hold.
    ///
    /// Call the result now and then, until it says that this is over.
    pub fn clear_out(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        self.close();
        self.stopping.cancel_tasks();
        let (vat, deadline, mut before) = (self.clone(), self.now() + LONGEST_CLEARANCE, None);
        move || {
            let objects = vat.objects_at_rest().filter(|_| !vat.lock().drop_exports());
            // A cycle may be held by another's garbage, so passes go on until one frees nothing.
            if objects.is_some() && std::mem::replace(&mut before, objects) == objects {
                return true;
            } else if objects.is_some() {
                vat.collect_cycles_now();
            }
            vat.now() >= deadline
        }
    }

    /// How many objects the node hosts, if it has no job that could drop one.
    fn objects_at_rest(&self) -> Option<usize> {
        let is_collecting = self.books.lock().next_pass == Time::NEVER;
        let state = self.lock();
        let tenants = || state.host.tenants.iter().flatten();
        // A method that blocks its thread has had its time, and may keep the rest of its peer's work waiting.
        let is_at_rest = |it: &Tenant| it.starting > 0 || it.running == 0 && it.remains.is_empty();
        let is_at_rest = tenants().all(|tenant| is_at_rest(tenant))
            && self.commands.is_empty()
            && state.host.effects.is_empty()
            && !state.has_chores();
        let peers: Vec<_> = tenants().filter_map(|tenant| tenant.peer.upgrade()).collect();
        drop(state);
        (is_at_rest && !is_collecting).then(|| peers.iter().map(|peer| peer.objects.load(Relaxed)).sum())
    }
}
