//! Ties a stream to the saved object that sent it, whose turns may feed it through a channel.

use std::sync::Arc;

use futures_util::future::BoxFuture;

use crate::Result;

/// An object whose changes can still be undone after they were made.
pub(crate) trait Undoable: Send + Sync {
    /// Waits until its changes so far are saved. Fails unless it has been rolled back just so many times.
    ///
    /// So many `bytes` of its streams' items wait meanwhile.
    fn confirm(self: Arc<Self>, rollbacks: u64, bytes: usize) -> BoxFuture<'static, Result<()>>;

    /// Whether so much waits for that already that its streams should take no more items.
    fn is_crowded(&self) -> bool;

    /// Completes once no call can change it any more.
    #[cfg(feature = "ledger")]
    fn end(&self) -> BoxFuture<'static, ()>;
}

#[derive(Clone)]
pub(crate) struct Origin {
    pub object: Arc<dyn Undoable>,
    pub rollbacks: u64,
}

scoped_tls::scoped_thread_local!(static CURRENT: Origin);

impl Origin {
    /// Has the streams that `code` sends come from here.
    pub fn enter<R>(&self, code: impl FnOnce() -> R) -> R {
        CURRENT.set(self, code)
    }

    pub(crate) fn current() -> Option<Self> {
        CURRENT.is_set().then(|| CURRENT.with(Self::clone))
    }

    pub(super) async fn confirm(&self, bytes: usize) -> Result<()> {
        self.object.clone().confirm(self.rollbacks, bytes).await
    }
}
