//! The host's end of a reference.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ptr_union::Union2;

use super::Session;
use crate::cap::{Gated, Kind};
use crate::object::Object;
use crate::{Cap, Gate, prefetch};

/// One sending of a reference to a local object. Its slot's tally counts the messages that arrived on it.
pub(super) struct Export {
    /// Half the size of a [`Cap`], because there are millions.
    target: Union2<Arc<Object>, Arc<Gated>>,
    pub session: Arc<Session>,
}

impl Export {
    /// `target` must be local.
    pub fn new(target: &Cap, session: Arc<Session>) -> Export {
        let target = match &target.0 {
            Kind::Object(object) => Union2::new_a(object.clone()).ok(),
            Kind::Gated(gated) => Union2::new_b(gated.clone()).ok(),
            _ => None,
        };
        session.local.usage.exports.add(1);
        session.exports.fetch_add(1, Relaxed);
        Export { target: target.expect("a local object, at an even address"), session }
    }

    #[inline]
    pub fn target(&self) -> Cap {
        let object = self.target.clone_a().map(Kind::Object);
        Cap(object.or_else(|| self.target.clone_b().map(Kind::Gated)).expect("one of the two"))
    }

    pub fn gates(&self) -> &[Arc<Gate>] {
        self.target.b().map_or(&[], |gated| &gated.gates)
    }

    pub fn object_id(&self) -> Option<u64> {
        self.target.a().or_else(|| Some(&self.target.b()?.object)).map(Object::id)
    }

    /// Starts to load what a message on it will need.
    #[inline]
    pub fn prefetch(&self) {
        prefetch::shared(&*self.session);
        self.target.a().into_iter().for_each(prefetch::shared);
        self.target.b().into_iter().for_each(prefetch::shared);
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        self.session.local.usage.exports.sub(1);
        self.session.exports.fetch_sub(1, Relaxed);
    }
}
