//! Putting tenants on the fleet's nodes, from any one of them.

use std::time::Duration;

use grano::{Contact, Error, Placement, PublicKey};
use serde::{Deserialize, Serialize};

use super::host::Host;
use super::questions::{FOR_ANSWER, Question, address};
use crate::failure::Outcome;
use crate::monitor::Load;

/// A large tenant takes long to copy.
const FOR_MOVE: Duration = Duration::from_hours(24);

#[derive(Clone, grano::Data)]
pub(crate) struct NodeLoad {
    pub key: String,
    pub address: String,
    pub load: Option<Load>,
    /// Why it has given none.
    pub silence: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    tenant: String,
    to: PublicKey,
    /// See [`Load::full_at`].
    full_at: Option<f64>,
}

impl Host {
    pub(super) async fn add_to_fleet(&self, name: &str) -> Outcome<Placement> {
        Ok(self.node.add_to_fleet(super::checked_name(name)?).await?)
    }

    pub(super) async fn loads(&self, keys: &[String], window: Duration) -> Outcome<Vec<NodeLoad>> {
        let answers = self.ask_each(self.nodes_among(keys)?, Question::Load { window }, window + FOR_ANSWER);
        let describe = |(node, answer): (Contact, grano::Result<_>)| NodeLoad {
            key: node.key.to_string(),
            address: address(&node),
            silence: answer.as_ref().err().map(|error| error.message().to_owned()),
            load: answer.ok(),
        };
        Ok(answers.await.into_iter().map(describe).collect())
    }

    /// Has the node `from` move a tenant. Returns false if that is not there to be moved.
    pub(super) async fn send_tenant(
        &self,
        from: &str,
        tenant: String,
        to: &str,
        full_at: Option<f64>,
    ) -> Outcome<bool> {
        let order = Order { tenant, to: self.fleet_node(to)?, full_at };
        Ok(self.ask(self.fleet_node(from)?, &Question::Move(order), FOR_MOVE).await?)
    }

    pub(super) async fn obey(&self, Order { tenant, to, full_at }: Order) -> Result<bool, Error> {
        let peers = self.node.hosted_peers().into_iter();
        let peer = peers.filter(|it| self.other_home(it).is_none()).find(|it| it.key().to_string() == tenant);
        let Some(peer) = peer.filter(|_| self.sending.lock().insert(tenant.clone())) else {
            return Ok(false);
        };
        scopeguard::defer!(self.sending.lock().remove(&tenant););
        if full_at.is_some() {
            *self.monitor.full_at.lock() = full_at;
        }
        self.node.move_peer(&peer, to).await.map(|()| true)
    }
}
