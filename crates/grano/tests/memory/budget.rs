//! What a client can make a host keep stays near the host's memory budget.

use grano::testing::give;
use grano::{Node, Peer, Ref, Result};

use crate::heap::{self, TURN};
use crate::support::{case, secs, site, site_with};

const BUDGET: isize = 64 << 20;

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}

    pub fn echo(&self, docs: Vec<Ref<Doc>>) -> Vec<Ref<Doc>> {
        docs
    }

    pub fn pages(&self, count: usize) -> Vec<Ref<Doc>> {
        (0..count).map(|_| Ref::new(Doc)).collect()
    }
}

/// Lets one client take from one tenant, behind a membrane, until it is refused. A tenant gets a quarter of the
/// budget, so twice the whole is ample for the host and the client together.
fn stays_within_the_budget<T>(take: impl AsyncFn(&Peer, &Ref<Doc>) -> Result<T>) {
    let _turn = TURN.lock();
    case(async {
        let (host, carol) = site_with(Node::builder().memory_budget(BUDGET as usize)).await?;
        let (client, alice) = site().await?;
        let doc = give(&carol, &carol.host(Doc).revocable()?.0, &alice).await?;
        let bystander = give(&carol, &carol.host(Doc), &client.transient_peer()).await?;
        let (before, mut held) = (heap::used(), Vec::new());
        while let Ok(more) = take(&alice, &doc).await {
            held.push(more);
        }
        let (used, charged) = (heap::used() - before, host.stats().budget_bytes);
        let (thousands, served) = (held.len(), bystander.pages(1_usize).await.map(drop));
        // The next case starts from a quiet heap.
        drop((held, doc, bystander, alice, carol, client, host));
        tokio::time::sleep(secs(2)).await;
        assert!(used < 2 * BUDGET, "{thousands},000 took {} MiB, charged as {}", used >> 20, charged >> 20);
        served
    });
}

// A method returns its caller's own references, so each comes back behind the gate.
#[test]
fn echoes_count() {
    stays_within_the_budget(async |alice, doc| {
        doc.echo((0..1000).map(|_| alice.host(Doc)).collect::<Vec<_>>()).await
    });
}

// The client waits for each reference that it holds to break.
#[test]
fn watchers_count() {
    stays_within_the_budget(async |_, doc| {
        Ok(doc.pages(1000).await?.into_iter().map(|page| (page.broken(), page)).collect::<Vec<_>>())
    });
}
