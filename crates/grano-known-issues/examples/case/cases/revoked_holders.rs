//! A neighbour whose access has been revoked does not keep the host's object alive.

use std::sync::Arc;

use grano::testing::{Network, give};
use grano::{Fallible, Node};
use tokio::time::sleep;

use crate::stage::{check, is_control, secs};

/// Stands for a large buffer, a lock or an open file.
struct Session {
    _resource: Arc<()>,
}

#[grano::object]
impl Session {
    pub fn ping(&self) {}
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, resource) = (network.node(Node::builder()).await?, Arc::new(()));
    let carol = node.transient_peer();
    let alice = if is_control() { network.peer().await } else { node.transient_peer() };
    let (share, revoker) = carol.host(Session { _resource: resource.clone() }).revocable()?;
    let session = give(&carol, &share, &alice).await?;
    session.ping().await?;

    revoker.revoke().await;
    drop((share, revoker));
    session.broken().await;

    sleep(secs(600)).await;
    check!(Arc::strong_count(&resource) == 1, "10 minutes after the revocation, the object is still there");
    Ok(())
}
