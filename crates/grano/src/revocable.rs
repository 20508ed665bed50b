//! Access that the host can take back, without a ticket or a disk.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Gate, GateSpec};

use crate::{Ref, Result};

/// Takes back the reference that [`Ref::revocable`] made. Dropping it leaves that reference working.
#[derive(Clone)]
pub struct Revoker {
    gate: Arc<Gate>,
}

impl<T: ?Sized> Ref<T> {
    /// A reference to the same object that can be revoked, along with every copy made of it.
    ///
    /// Like any live reference it ends with this process; mint a ticket for access that outlasts a restart.
    ///
    /// # Errors
    ///
    /// If the object is on another node, since only its host can stop a call from being delivered.
    pub fn revocable(&self) -> Result<(Self, Revoker)> {
        let gate = Gate::new(GateSpec::default());
        Ok((Self::from_cap(self.as_cap().through(&gate)?), Revoker { gate }))
    }
}

impl Revoker {
    /// Revokes the reference at once. When the future completes, no call through it is still to start.
    pub fn revoke(&self) -> impl Future<Output = ()> + Send + use<> {
        self.gate.close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        let gate = self.gate.clone();
        async move { gate.drained().await }
    }

    /// Whether [`revoke`](Self::revoke) has been called.
    pub fn is_revoked(&self) -> bool {
        self.gate.is_closed()
    }
}

// A gate holds no references, so an object that keeps a `Revoker` needs no annotation for it.
impl std::panic::UnwindSafe for Revoker {}
impl std::panic::RefUnwindSafe for Revoker {}
