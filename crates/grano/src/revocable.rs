//! Access that the host can take back, without a ticket or a disk.

use std::sync::{Arc, Weak};

use grano_vat::{Error, ErrorKind, Gate, GateSpec, Vat, turn};

use crate::{Ref, Result};

/// Takes back the reference that [`Ref::revocable`] made. Dropping it leaves that reference working.
#[derive(Clone)]
pub struct Revoker {
    gate: Arc<Gate>,
    /// Dangling if the object had no host yet.
    vat: Weak<Vat>,
}

impl<T: ?Sized> Ref<T> {
    /// A reference to the same object that can be revoked, along with every copy made of it and every
    /// reference that went out or came in through it, unless that was [outright](Self::outright).
    ///
    /// Like any live reference it ends with this process; mint a ticket for access that outlasts a restart.
    ///
    /// # Errors
    ///
    /// If the object is on another node, since only its host can stop a call from being delivered.
    pub fn revocable(&self) -> Result<(Self, Revoker)> {
        let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
        let vat = self.as_cap().local_peer().map_or_else(Weak::new, |host| Arc::downgrade(host.vat()));
        Ok((Self::from_cap(self.as_cap().through(&gate)?), Revoker { gate, vat }))
    }

    /// Gives or keeps a reference for good, whatever becomes of the grant that the running call came through.
    ///
    /// Return the result, or send it to a listener, and it gains no gate on the way. Keep it, and an argument
    /// of this call goes on working after a revocation. That holds only for the call in which this was used,
    /// never removes a gate that the reference had before, and leaves one that is [borrowed](Self::while_shared) so.
    ///
    /// ```
    /// use grano::{Ref, Trace};
    ///
    /// #[derive(Trace)]
    /// struct Shelf(Vec<Ref<Shelf>>);
    ///
    /// #[grano::object]
    /// impl Shelf {
    ///     /// The copy is the caller's own.
    ///     pub fn empty_copy(&self) -> Ref<Shelf> {
    ///         Ref::outright(&Ref::new(Shelf(Vec::new())))
    ///     }
    ///
    ///     /// A gift stays when its giver's access ends.
    ///     pub fn donate(&mut self, gift: Ref<Shelf>) {
    ///         self.0.push(Ref::outright(&gift));
    ///     }
    /// }
    /// ```
    pub fn outright(this: &Self) -> Self {
        Self::from_cap(this.as_cap().outright())
    }

    /// Keeps an argument for as long as the share that the running call came through lasts.
    ///
    /// A reference that comes back through a share is what it was only at the object that handed it out. Any other
    /// object of that peer *borrows* it: it works until the call ends, and then fails. After this, that argument
    /// and its copies go on working until the revocation. It changes no other reference.
    ///
    /// ```
    /// use grano::{Ref, Trace};
    ///
    /// #[derive(Trace)]
    /// struct Page(Vec<Ref<Page>>);
    ///
    /// #[grano::object]
    /// impl Page {
    ///     /// The link may be to another page of the same share, and ends with the caller's access.
    ///     pub fn link(&mut self, to: Ref<Page>) {
    ///         self.0.push(Ref::while_shared(&to));
    ///     }
    /// }
    /// ```
    pub fn while_shared(this: &Self) -> Self {
        this.as_cap().keep_while_shared();
        this.clone()
    }
}

impl Revoker {
    /// Revokes the reference at once. When the future completes, no call through it is still to start on any node.
    ///
    /// If another node's objects went out through it, that takes a round trip, or a lease if the node is silent.
    pub fn revoke(&self) -> impl Future<Output = ()> + Send + use<> {
        let why = Error::new(ErrorKind::Revoked, "revoked by its host");
        turn::note_closing(&self.gate, &why);
        self.gate.close(why);
        let (gate, vat) = (self.gate.clone(), self.vat.upgrade());
        async move {
            match vat {
                Some(vat) => vat.await_revocation(&gate).await,
                None => gate.drained().await,
            }
        }
    }

    /// Whether [`revoke`](Self::revoke) has been called.
    pub fn is_revoked(&self) -> bool {
        self.gate.is_closed()
    }
}

// A gate holds no references, so an object that keeps a `Revoker` needs no annotation for it.
impl std::panic::UnwindSafe for Revoker {}
impl std::panic::RefUnwindSafe for Revoker {}
