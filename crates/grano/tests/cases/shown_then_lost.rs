//! What a saved object's reply has shown is still there after a restart.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::support::{case, secs, site, start};
use grano::Node;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

#[derive(Default, Serialize, Deserialize)]
struct Account(AtomicU64);

#[grano::object]
impl Account {
    pub async fn deposit_slowly(&self) {
        self.0.fetch_add(30, SeqCst);
        sleep(secs(600)).await;
    }

    pub fn balance(&self) -> u64 {
        self.0.load(SeqCst)
    }
}

// The reader may wait, be refused or see the old balance. It may not see one that was never saved.
#[test]
fn a_reply_shows_no_half_made_change() {
    case(async {
        let (disk, (_node, alice)) = (tempfile::tempdir()?, site().await?);
        let daves_node = || start(Node::builder().data_dir(disk.path()).saved::<Account>());
        let node = daves_node().await?;
        let dave = node.peer("dave").await?;
        dave.create("savings", Account::default()).await?;
        let account = alice.open::<Account>(dave.mint::<Account>("savings").await?.ticket()).await?;

        let _deposit = account.deposit_slowly();
        sleep(Duration::from_millis(200)).await;
        let Ok(Ok(shown)) = timeout(secs(3), account.balance()).await else { return Ok(()) };
        drop(dave);
        node.shutdown().await;
        drop(node);

        let node = daves_node().await?;
        assert_eq!(node.peer("dave").await?.load::<Account>("savings").await?.balance().await?, shown);
        Ok(())
    });
}
