//! A sender that is resumed from a snapshot of its memory: its records go back, and its term goes on.

use std::time::Duration;

use grano_ledger::Batch;
use tokio::time::sleep;

use crate::durable::group::Tenant;
use crate::testing::Network;
use crate::{ErrorKind, Node, Ref, Result, SavedRef};

#[derive(Default, crate::Data)]
struct Till {
    taken: Vec<u8>,
    next: Option<SavedRef<Till>>,
}

#[crate::object]
impl Till {
    pub fn pay(&mut self, amounts: Vec<u8>) -> Result<()> {
        amounts.into_iter().try_for_each(|it| self.next.as_ref().unwrap().post().take(it).send())
    }

    pub fn take(&mut self, amount: u8) {
        self.taken.push(amount);
    }

    pub fn taken(&self) -> Vec<u8> {
        self.taken.clone()
    }
}

/// Pays 1 before the snapshot, 2 and 3 after it, 4 to 6 once resumed, and 7 much later.
/// Returns those that were taken, and those that are listed as unknown.
async fn resume(is_clock_put_back: bool) -> Result<(Vec<u8>, Vec<u8>)> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary().saved::<Till>().allow_saved_refs::<Till>());
    let nodes = [start().await?, start().await?];
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
    let receiver = dave.create("till", Till::default()).await?;
    let next = Ref::save(&carol.open(dave.mint::<Till>("till").outright().await?.ticket())).await?;
    carol.create("till", Till { taken: Vec::new(), next: Some(next) }).await?;
    let pay = async |amounts: &[u8]| {
        carol.load::<Till>("till").await?.pay(amounts.to_vec()).await?;
        // The sender leaves memory meanwhile, so that its records are all there is of it.
        sleep(Duration::from_secs(60)).await;
        Result::<()>::Ok(())
    };
    pay(&[1]).await?;

    let (tenant, mut snapshot, date) = (Tenant::of(&carol)?, Batch::new(), network.date(&nodes[0]));
    let term = tenant.serving().await?;
    for row in term.scan(tenant.space.all().to_vec()) {
        let (key, value) = row?;
        snapshot.put(&[tenant.space.all(), &key].concat(), &value);
    }
    sleep(Duration::from_secs(10)).await;
    pay(&[2, 3]).await?;
    term.write(snapshot)?.await?;
    if is_clock_put_back {
        network.set_date(&nodes[0], date);
    }
    pay(&[4, 5, 6]).await?;
    pay(&[7]).await?;

    let failed = carol.failed_posts(None, 10).await?;
    assert!(failed.iter().all(|it| it.error.kind() == ErrorKind::OutcomeUnknown));
    let mut listed = Vec::from_iter(failed.iter().map(|it| it.arguments[0].to::<u8>().unwrap()));
    listed.sort_unstable();
    Ok((receiver.taken().await?, listed))
}

#[tokio::test(start_paused = true)]
async fn a_resumed_senders_new_posts_run() -> Result<()> {
    assert_eq!(resume(false).await?, (vec![1, 2, 3, 4, 5, 6, 7], vec![]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn they_are_listed_while_its_clock_is_behind_its_originals_last_post() -> Result<()> {
    assert_eq!(resume(true).await?, (vec![1, 2, 3, 7], vec![4, 5, 6]));
    Ok(())
}
