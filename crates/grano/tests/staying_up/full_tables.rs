//! One holder's references do not make a tenant refuse its other holders' plain calls.

use futures_util::future::try_join_all;
use grano::testing::give;
use grano::{Node, Ref};

use crate::HEAVY;
use crate::support::{case, offer, site, site_with};

struct Folder;

#[grano::object]
impl Folder {
    pub fn name(&self) {}

    pub fn files(&self, count: usize) -> Vec<Ref<Folder>> {
        (0..count).map(|_| Ref::new(Folder)).collect()
    }
}

// An indexer holds 100,000 references, which is well within the tenant's share. It restarts, and asks for them
// again. The budget is a thirty-second of the default, where 3 million references do the same.
// Whatever the indexer is told, Bob's call, which passes no reference, is served.
#[test]
fn a_holder_that_restarts_does_not_shut_others_out() {
    case(async {
        let (_c, carol) = site_with(Node::builder().memory_budget(64 << 20)).await?;
        let (folder, (_b, bob)) = (carol.host(Folder), site().await?);
        let bobs = give(&carol, &folder, &bob).await?;
        for _run in 0..2 {
            let (node, indexer) = site().await?;
            let (held, mut files) = (give(&carol, &folder, &indexer).await?, Vec::new());
            for _ in 0..100 {
                files.extend(held.files(1000).await.unwrap_or_default());
            }
            node.shutdown().await;
        }
        assert_eq!(bobs.name().await, Ok(()));
        Ok(())
    });
}

#[test]
fn one_peer_imports_five_million_references_with_default_settings() {
    let _turn = HEAVY.lock();
    case(async {
        let ((_c, carol), (node, indexer)) = (site().await?, site().await?);
        let (folder, mut files) = (offer(&carol, Folder, &indexer).await?, Vec::new());
        for _ in 0..100 {
            files.extend(try_join_all((0..10).map(|_| folder.files(5000))).await?);
        }
        assert!(node.stats().imports >= 5_000_000);
        files[999][4999].name().await
    });
}
