//! What a peer needs that relays for parties on another wire.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::flat::Section;
use crate::model::{Cap, Control, Payload, Peer, Resolver, Responder, Vat};
use crate::turn::Context;

impl Peer {
    /// Says that its objects stand for other parties' objects, so that it has no right to them of its own. What it
    /// sends outside any method is those parties' too, and has this peer as its [caller](crate::turn::caller).
    pub fn set_relay(&self) {
        self.is_relay.store(true, SeqCst);
    }

    /// Runs `work` on this thread, as a task of this peer.
    pub fn enter<R>(self: &Arc<Self>, work: impl FnOnce() -> R) -> R {
        Context::Task(self.clone()).enter(work)
    }

    /// A neighbour's import as this peer's own, so that messages on it go under this peer's key.
    ///
    /// What has a guard, or may come to have one, stays as it is, since only its holder checks that.
    pub fn receive(self: &Arc<Self>, cap: Cap) -> Cap {
        if cap.may_become_guarded() || cap.is_guarded() || cap.object().is_some() {
            return cap;
        }
        let mut payload = Payload::of_cap(cap);
        self.take_over(&mut payload, None);
        payload.caps.remove(0)
    }
}

impl Cap {
    /// The bytes that a message sent now would wait behind, if the object is on this node.
    pub fn bytes_ahead(&self) -> Option<usize> {
        let (object, host) = self.hosted()?;
        let mut state = host.vat.lock();
        let mailbox = &state.host.tenant(host.id).mailbox;
        Some(mailbox.queue_bytes + mailbox.backlogs.get(&object.id()).map_or(0, |backlog| backlog.bytes))
    }
}

impl Responder {
    /// Whether messages wait on the caller's promise, and have not [gone ahead](Responder::pipeline).
    pub fn has_parked(&self) -> bool {
        self.promise().is_some_and(|promise| {
            let _section = Section::locked();
            !promise.pending.lock().parked.is_empty()
        })
    }
}

impl Resolver {
    /// Has a stopping node go on working while one-way messages wait on the promise, or on a copy of it.
    pub fn delay_shutdown(&self, vat: &Vat) {
        self.promise().wait_at_shutdown(Arc::downgrade(&vat.stopping.parked_sends));
    }
}

impl Vat {
    /// Whether any do, on such a promise or on that of a call within this node.
    pub fn has_parked_sends(&self) -> bool {
        Arc::strong_count(&self.stopping.parked_sends) > 1
    }
}

impl Control {
    /// Tells a method on this node that its caller's session has broken. The call still runs, as later sends will.
    pub fn orphan(&self) {
        self.state.lock().is_orphan = true;
        crate::wait::notify_all(&self.changed);
    }
}
