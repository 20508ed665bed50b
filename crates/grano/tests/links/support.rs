//! Nodes that host one object, and ways to dial them.

use std::time::Duration;

use grano::{Bytes, Contact, Node, NodeBuilder, Peer, Ref, Result, SecretKey};
use grano_vat::Payload;
use grano_vat::untyped::Raw;

pub struct Mirror;

#[grano::object]
impl Mirror {
    pub fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    pub async fn visit(&self, other: Ref<Mirror>) -> Result<()> {
        other.echo(Bytes::new()).await.map(drop)
    }
}

/// Runs one case, which fails if it returns an error or hangs.
pub fn case(body: impl Future<Output = Result<()>>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let outcome = runtime.block_on(async { tokio::time::timeout(secs(120), body).await });
    runtime.shutdown_background();
    outcome.expect("the case ran out of time").expect("a step of the case failed");
}

pub fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Site {
    pub node: Node,
    pub peer: Peer,
}

impl Site {
    pub async fn start() -> Result<Self> {
        Self::at("127.0.0.1:0", Node::builder()).await
    }

    pub async fn at(address: &str, builder: NodeBuilder) -> Result<Self> {
        let node = builder.threads(1).listen(address).await?;
        Ok(Self { peer: node.transient_peer(), node })
    }

    /// A reference to a new mirror at `host`.
    pub async fn mirror_at(&self, host: &Site) -> Result<Ref<Mirror>> {
        grano::testing::give(&host.peer, &host.peer.host(Mirror), &self.peer).await
    }

    /// This node's contact, but with these hosts in place of its address.
    pub fn contact_at(&self, hosts: &[&str]) -> Contact {
        let hint = |host| format!("{host}:{}", self.node.local_addr().port());
        Contact { key: self.node.key(), hints: hosts.iter().map(hint).collect() }
    }

    /// Dials at once. The future succeeds if the node answers.
    pub fn dial(&self, contact: &Contact) -> impl Future<Output = Result<()>> + use<> {
        let answer = self.peer.raw().root_of(contact, contact.key).call(Payload::call("anything"));
        async { answer.await.map(drop).or_else(|error| if error.is_broken() { Err(error) } else { Ok(()) }) }
    }
}

/// The contact of a node that does not exist.
pub fn nobody_at(hosts: impl IntoIterator<Item = String>) -> Contact {
    let hints = hosts.into_iter().map(|host| format!("{host}:7000")).collect();
    Contact { key: SecretKey::from_seed(rand::random()).public(), hints }
}
