//! One tenant's shares of other nodes' objects leave room for its neighbours' references and hand-offs.

use grano::testing::Network;
use grano::{Node, NodeBuilder, Ref, Result};

use crate::support::offer;

const BUDGET: usize = 8 << 20;

struct Doc;

#[grano::object]
impl Doc {
    pub fn more(&self, count: usize) -> Vec<Ref<Doc>> {
        (0..count).map(|_| Ref::new(Doc)).collect()
    }
}

#[derive(grano::Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn list(&self) -> &[Ref<Doc>] {
        &self.0
    }

    pub fn share(&self) -> Result<Ref<Folder>> {
        Ok(grano::this::<Folder>().revocable()?.0)
    }
}

/// The documents that came through so many shares of a folder. Some must have been refused.
async fn share(folder: &Ref<Folder>, times: usize) -> Vec<Ref<Doc>> {
    let (mut held, mut refused) = (Vec::new(), 0);
    for _ in 0..times {
        for doc in folder.share().list().await.unwrap_or_default() {
            doc.resolved().await.map_or_else(|_| refused += 1, |doc| held.push(doc));
        }
    }
    assert!(refused > 0, "the shares reached no limit");
    held
}

/// One tenant fills a link with its shares. Its neighbour then passes a document on, plainly and through a share.
async fn share_beside_a_full_link(giver: NodeBuilder, host: NodeBuilder) -> Result<()> {
    let network = Network::new();
    let (giver, host) = (network.node(giver).await?, network.node(host).await?);
    let (alice, mut folders) = (network.peer().await, Vec::new());
    for tenant in [giver.transient_peer(), giver.transient_peer()] {
        let doc = offer(&host.transient_peer(), Doc, &tenant).await?;
        folders.push(offer(&tenant, Folder(vec![doc]), &alice).await?);
    }

    let _held = share(&folders[0], 1500).await;
    folders[1].list().await?[0].more(0_usize).await?;
    folders[1].share().list().await?[0].more(0_usize).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_shares_over_a_link_that_is_full_of_held_gates() -> Result<()> {
    share_beside_a_full_link(Node::builder(), Node::builder().memory_budget(BUDGET)).await
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_shares_over_a_link_that_is_full_of_lent_gates() -> Result<()> {
    share_beside_a_full_link(Node::builder().memory_budget(BUDGET), Node::builder()).await
}

#[tokio::test(start_paused = true)]
async fn gates_on_many_links_leave_room_for_a_neighbours_references() -> Result<()> {
    let network = Network::new();
    let node = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (alice, carol, mut docs) = (network.peer().await, node.transient_peer(), Vec::new());
    let neighbours = offer(&node.transient_peer(), Doc, &alice).await?;
    let _references = neighbours.more(2500_usize).await?;
    for _ in 0..40 {
        docs.push(offer(&network.peer().await, Doc, &carol).await?);
    }

    let _held = share(&offer(&carol, Folder(docs), &alice).await?, 80).await;
    neighbours.more(1_usize).await.map(drop)
}
