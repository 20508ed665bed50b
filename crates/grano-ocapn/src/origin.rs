//! Where a proxy leads.

use std::sync::{Arc, atomic::AtomicBool};

use grano_vat::{Cap, Gate, GateSpec, relay::Undecided};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{handle::Handle, op::Target};

/// A foreign object or answer, and the session that it belongs to.
pub(crate) struct Origin {
    pub session: Arc<Handle>,
    pub to: Target,
    /// Every reference to the proxy has this gate, so closing it breaks them all.
    pub gate: Arc<Gate>,
    /// The proxy is holding a message back for other proxies' earlier ones.
    pub awaits_others: AtomicBool,
    /// Nothing holds the proxy any more.
    pub dropped: CancellationToken,
    /// The one-way messages that have gone to an answer. The peer drops them if that fails, so reading them is not enough.
    pub piped: Mutex<Vec<Undecided>>,
}

impl Origin {
    pub fn new(session: Arc<Handle>, to: Target) -> Arc<Self> {
        let (awaits_others, dropped, piped) = Default::default();
        Arc::new(Self { session, to, gate: Gate::new(GateSpec::default()), awaits_others, dropped, piped })
    }

    pub fn behind_gate(&self, proxy: Cap) -> Cap {
        proxy.through(&self.gate).unwrap_or_else(Cap::broken)
    }
}
