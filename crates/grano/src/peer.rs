//! Tenants, and the tasks that run as them.

use std::fmt;
use std::panic::{AssertUnwindSafe, RefUnwindSafe, UnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use grano_vat::{Error, PeerStats, PublicKey, turn};

use crate::{Hosted, Object, Ref, Result};

/// A tenant of a [`Node`](crate::Node): an identity with its own objects, sessions and quotas.
///
/// This is a cheap handle. A named peer lives until it is removed or its node stops.
#[derive(Clone)]
pub struct Peer(Arc<grano_vat::Peer>);

/// A future that [`Peer::spawn`] is running. Await it for the result, or drop it to let it run on.
pub struct Task<T>(Option<async_task::FallibleTask<T>>);

impl Peer {
    /// The peer whose method or task is running on this thread.
    pub fn current() -> Option<Self> {
        turn::peer().map(Self)
    }

    /// The peer's identity.
    pub fn key(&self) -> PublicKey {
        self.0.key()
    }

    /// Hosts an object. Nobody can reach it except through the reference returned.
    pub fn host<O: Object>(&self, object: O) -> Ref<O::Interface> {
        Ref::from_cap(self.0.host(Box::new(Hosted(object))))
    }

    /// Runs a future as this peer, on the node's threads.
    ///
    /// Objects that it makes with [`Ref::new`] belong to this peer. It must not block.
    pub fn spawn<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        Task(Some(self.0.spawn(future).fallible()))
    }

    /// Limits how many messages a second this peer's objects take, or lifts the limit.
    pub fn throttle(&self, per_second: Option<f64>) {
        self.0.throttle(per_second);
    }

    /// What this peer uses, to compare with its [`Quotas`](crate::Quotas).
    pub fn stats(&self) -> PeerStats {
        self.0.stats()
    }

    /// A named peer keeps its name and its ledger in the extension.
    pub(crate) fn is_transient(&self) -> bool {
        self.0.extension().get().is_none()
    }

    /// Wraps a peer of the untyped runtime.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn from_raw(peer: Arc<grano_vat::Peer>) -> Self {
        Self(peer)
    }

    /// The peer in the untyped runtime.
    pub(crate) fn raw(&self) -> &Arc<grano_vat::Peer> {
        &self.0
    }
}

impl PartialEq for Peer {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Peer {}

impl fmt::Debug for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Peer({})", self.key())
    }
}

// An object may hold these handles without deriving `Trace`: they own no references.
impl UnwindSafe for Peer {}
impl RefUnwindSafe for Peer {}

impl<T> Task<T> {
    /// Stops the future at its next wait.
    pub fn cancel(mut self) {
        self.0 = None;
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        let task = self.0.as_mut().expect("taken only when the task is consumed");
        match catch_unwind(AssertUnwindSafe(|| Pin::new(task).poll(context))) {
            Ok(poll) => poll.map(|result| result.ok_or_else(|| Error::failed("the task's node has stopped"))),
            Err(_) => Poll::Ready(Err(Error::failed("the task panicked"))),
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(task) = self.0.take() {
            task.detach();
        }
    }
}
