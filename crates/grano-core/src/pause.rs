//! Holding an object's messages back.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::object::Object;
use crate::scheduler::contain_panic;
use crate::{Cap, Peer, Servant};

/// While this lasts, no further method of an object starts. Its messages wait, and so does their credit.
pub struct Pause {
    object: Arc<Object>,
    host: Arc<Peer>,
}

impl Cap {
    /// Pauses a hosted local object.
    pub fn pause(&self) -> Option<Pause> {
        let object = self.object()?.clone();
        let host = object.owner()?.clone();
        object.pauses.fetch_add(1, SeqCst);
        Some(Pause { object, host })
    }
}

impl Pause {
    /// Drops the object's state on this thread. Returns false, and does nothing, while a method is running.
    pub fn empty(&self) -> bool {
        let servant = self.object.servant.try_write().map(|mut servant| servant.take());
        servant.map(|servant| contain_panic(|| drop(servant))).is_some()
    }

    /// Gives an emptied object a new state, of the same type.
    pub fn fill(&self, servant: Box<dyn Servant>) {
        *self.object.servant.write() = Some(servant);
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        // The cycle collector counts on a touch whenever a reference leaves an object.
        self.object.touch();
        self.object.pauses.fetch_sub(1, SeqCst);
        self.host.unpause(&self.object);
    }
}
