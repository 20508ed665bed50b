//! What a listing through a share costs whoever shares it.

use grano::testing::{Network, give};
use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket, Trace};

use crate::heap::{self, TURN};
use crate::support::{case, eventually, secs, site, start};

const PAGE: usize = 5000;

struct Doc;

#[grano::object]
impl Doc {
    pub fn ping(&self) {}

    pub fn page(&self) -> Vec<Ref<Doc>> {
        (0..PAGE).map(|_| Ref::new(Doc)).collect()
    }
}

#[derive(Trace)]
struct Folder(Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn list(&self, page: usize) -> &[Ref<Doc>] {
        &self.0[page * PAGE..][..PAGE]
    }

    pub fn all(&self) -> &[Ref<Doc>] {
        &self.0
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current()
            .unwrap()
            .mint_for(&grano::this::<Folder>(), "folder")
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

// Carol's folder holds a million of Dave's documents. Alice lists it through a share, and keeps them all.
// The three nodes together need less than 1 kB for each, and Carol hosts and exports nothing for them.
#[test]
fn a_million_of_another_nodes_objects_are_listed_through_a_share() -> Result<()> {
    let _turn = TURN.lock();
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let network = Network::new();
        let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
        let (source, pages) = (give(&dave, &dave.host(Doc), &carol).await?, 1_000_000 / PAGE);
        let mut docs = Vec::new();
        for _ in 0..pages {
            docs.extend(source.page().await?);
        }
        let (lent, revoker) = carol.host(Folder(docs)).revocable()?;
        let folder = give(&carol, &lent, &alice).await?;

        let (listed, mib) = heap::growth(async {
            let mut listed = Vec::new();
            for page in 0..pages {
                listed.extend(folder.list(page).await?);
                listed.last().unwrap().ping().await?;
            }
            Ok(listed)
        })
        .await?;
        assert!(mib < 950, "the heap grew by {mib} MiB");
        assert!(carol.stats().objects < 10 && carol.stats().exports < 10, "{:?}", carol.stats());

        revoker.revoke().await;
        for doc in listed.iter().step_by(1000) {
            assert_eq!(doc.ping().await.unwrap_err().kind(), ErrorKind::Revoked);
        }
        Ok(())
    })
}

// Carol's folder has 1,000 documents of her neighbour Dave, each opened from a ticket of its own.
// Alice re-shares the folder to herself 500 times, which is half the limit, and lists it once.
#[test]
fn one_listing_stays_within_the_budget() {
    let _turn = TURN.lock();
    case(async {
        let node = start(Node::builder().temporary().memory_budget(64 << 20).restore(|_| Ok(Doc))).await?;
        let (carol, dave, (_a, alice)) = (node.peer("carol").await?, node.peer("dave").await?, site().await?);
        let mut docs = Vec::new();
        for key in 0..1000 {
            docs.push(carol.open(dave.mint::<Doc>(&key.to_string()).outright().await?.ticket()).await?);
        }
        let own = carol.host(Folder(docs));
        let mut folder: Ref<Folder> =
            alice.open(carol.mint_for(&own, "folder").outright().await?.ticket()).await?;
        for _ in 0..500 {
            folder = alice.open(&folder.share().await?).await?;
        }

        let charged = node.stats().budget_bytes;
        let (listed, mib) = heap::growth(folder.all()).await?;
        assert!(mib < 32, "the listing took {mib} MiB");
        listed[0].ping().await?;
        assert_eq!(listed[999].ping().await.unwrap_err().kind(), ErrorKind::Overloaded);
        give(&carol, &carol.host(Doc), &alice).await?.ping().await?;
        drop(listed);
        assert!(eventually(secs(20), || node.stats().budget_bytes < charged + (1 << 20)).await);
        Ok(())
    });
}
