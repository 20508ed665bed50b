//! Uploads that come faster than the disk takes them wait at their senders.

use futures_util::future::try_join_all;
use grano::testing::{Network, give};
use grano::{Bytes, Node, Result, SavedFile, Stream};
use tokio::time::sleep;

use crate::heap::TURN;
use crate::support::secs;

const BUDGET: usize = 32 << 20;

struct Share;

#[grano::object]
impl Share {
    pub async fn put(&self, bytes: Stream<Bytes>) -> Result<u64> {
        Ok(SavedFile::write(bytes).await?.size())
    }
}

#[test]
fn many_uploads_to_a_slow_disk_stay_within_the_budget() -> Result<()> {
    let _turn = TURN.lock();
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let network = Network::new();
        let node = network.node(Node::builder().temporary().memory_budget(BUDGET)).await?;
        let (carol, alice) = (node.peer("carol").await?, network.peer().await);
        let share = give(&carol, &carol.host(Share), &alice).await?;
        network.set_sync_time(&carol, secs(1) / 20);

        let file = || Stream::iter(std::iter::repeat_n(Bytes::from(vec![7; 64 << 10]), 24));
        let uploads = Vec::from_iter((0..60).map(|_| share.put(file())));
        sleep(secs(2)).await;
        let taken = node.stats().bytes_received;
        assert!(taken < BUDGET, "it has taken in {} MiB", taken >> 20);
        network.set_sync_time(&carol, secs(0));
        assert_eq!(try_join_all(uploads).await?, [24 << 16; 60]);
        Ok(())
    })
}
