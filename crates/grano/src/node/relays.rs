//! What a node is told about relays.

use grano_runtime::NetConfig;

use super::{Node, NodeBuilder};
use crate::relay::Relays;
use crate::{Result, Ticket};

#[derive(Default)]
pub(super) struct Settings {
    /// Those of its own relays.
    pub tickets: Vec<Ticket>,
    /// For the relays that it hosts.
    #[cfg(feature = "ledger")]
    pub premises: crate::relay::Premises,
}

impl Settings {
    pub fn apply(&self, net: &mut NetConfig) -> Result<()> {
        net.relays.extend(Relays::nodes(&self.tickets));
        Relays::advertise(&self.tickets, &mut net.advertise)
    }
}

impl NodeBuilder {
    /// Lets others reach this node through a relay, as they must if it is behind NAT. Give two, and either may fail.
    ///
    /// The node then gives out only its relays' addresses, and those that it is told to [advertise](Self::advertise).
    /// It attaches in the background, which [`Node::relayed`] waits for.
    pub fn relay(mut self, ticket: &Ticket) -> Self {
        self.relaying.tickets.push(ticket.clone());
        self
    }

    /// Lets this node's named peers mint tickets for a [`Relay`](crate::Relay).
    #[cfg(feature = "ledger")]
    pub fn serve_relays(self) -> Self {
        let premises = self.relaying.premises.clone();
        self.restore_with(move |peer, quotas| std::future::ready(premises.relay(peer, &quotas)))
    }
}

impl Node {
    /// Waits until one of the node's [relays](NodeBuilder::relay) has attached it, so that others can reach it.
    ///
    /// # Errors
    ///
    /// If each has refused or cannot be reached. The node goes on trying, unless the ticket has been revoked.
    pub async fn relayed(&self) -> Result<()> {
        self.0.relays.clone().any().await?;
        self.relay_trouble().map_or(Ok(()), Err)
    }

    /// Why none of the node's relays leads to it now. It is `None` if one does, or if the node has no relays.
    pub fn relay_trouble(&self) -> Option<crate::Error> {
        self.0.relays.trouble()
    }
}
