//! Another node's objects cost whoever shares them no objects or exports, however many are listed.

use grano::testing::{Network, give};
use grano::{ErrorKind, Ref, Result, Trace};

use crate::heap::{self, TURN};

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
