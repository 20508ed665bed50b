//! A traced cycle between two tenants ends with their node, also if that is dropped without `shutdown`.

use std::sync::Arc;

use grano::testing::{Network, give};
use grano::{Fallible, Node, Ref, Trace};

use crate::stage::{check, eventually, is_control, secs};

#[derive(Trace)]
struct Room {
    next: Option<Ref<Room>>,
    #[trace(skip)]
    _resource: Arc<()>,
}

#[grano::object]
impl Room {
    pub fn lead_to(&mut self, next: Ref<Room>) {
        self.next = Some(next);
    }
}

async fn make_cycle(node: &Node, resource: &Arc<()>) -> grano::Result<()> {
    let (carol, dave) = (node.transient_peer(), node.transient_peer());
    let [hers, his] = [&carol, &dave].map(|it| it.host(Room { next: None, _resource: resource.clone() }));
    hers.lead_to(give(&dave, &his, &carol).await?).await?;
    his.lead_to(give(&carol, &hers, &dave).await?).await
}

pub async fn run() -> Fallible<()> {
    let (network, resource) = (Network::new(), Arc::new(()));
    let node = network.node(Node::builder()).await?;
    make_cycle(&node, &resource).await?;
    if is_control() {
        node.shutdown().await;
    }
    drop(node);
    let is_freed = eventually(secs(70), || Arc::strong_count(&resource) == 1).await;
    check!(is_freed, "70 s after its node was dropped, the cycle is still there");
    Ok(())
}
