//! What a stop or a drain has given up on.

use std::fmt;

use grano_vat::{Behind, PublicKey};

/// One tenant's one-way messages that a stop has given up on.
///
/// The references that they were sent on break, and a [`Ref::flush`](crate::Ref::flush) behind them fails.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Unfinished {
    /// The tenant. It is absent for what the program has sent on a promise, outside any peer.
    pub peer: Option<PublicKey>,
    /// Its name, unless it is transient.
    pub name: Option<String>,
    /// How many were queued, running, unsaved or on a promise. Those that their methods had sent count too.
    pub messages: usize,
    /// How many it had sent to other nodes that did not confirm their start. Some or all of them may have started.
    pub unconfirmed: usize,
}

impl From<Behind> for Unfinished {
    fn from(Behind { peer, messages }: Behind) -> Self {
        #[cfg(feature = "ledger")]
        let name = peer.clone().and_then(|peer| crate::Peer::from_raw(peer).name().map(str::to_owned));
        #[cfg(not(feature = "ledger"))]
        let name = None;
        Self { peer: peer.map(|peer| peer.key()), name, messages, unconfirmed: 0 }
    }
}

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.name, self.peer) {
            (Some(name), _) => write!(f, "tenant {name:?}")?,
            (None, Some(key)) => write!(f, "peer {key}")?,
            (None, None) => write!(f, "the program")?,
        }
        match (self.messages, self.unconfirmed) {
            (messages, 0) => write!(f, " has {messages} unfinished"),
            (0, unconfirmed) => write!(f, " has {unconfirmed} unconfirmed"),
            (messages, unconfirmed) => write!(f, " has {messages} unfinished and {unconfirmed} unconfirmed"),
        }
    }
}
