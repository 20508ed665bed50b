//! Where a proxy leads.

use std::sync::{Arc, atomic::AtomicBool};

use grano_vat::{Cap, Gate, GateSpec};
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
}

impl Origin {
    pub fn new(session: Arc<Handle>, to: Target) -> Arc<Self> {
        let (awaits_others, dropped) = Default::default();
        Arc::new(Self { session, to, gate: Gate::new(GateSpec::default()), awaits_others, dropped })
    }

    pub fn behind_gate(&self, proxy: Cap) -> Cap {
        proxy.through(&self.gate).unwrap_or_else(Cap::broken)
    }
}
