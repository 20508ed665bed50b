//! A ticket opens while the tenant of its parent grant is moving.

use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Result};
use tokio::time::sleep;

use crate::drains::Worker;
use crate::parents::{Clip, Sheet};
use crate::rehoming::Estate;

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_ticket_opens_at_any_moment_of_its_parents_move() -> Result<()> {
    let mut failures = Vec::new();
    for (daves_node, halves) in (0..2).flat_map(|node| [1, 3, 5].map(|halves| (node, halves))) {
        let it = Estate::new(2).await?;
        let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[daves_node].peer("dave").await?);
        let carols = dave.mint::<Sheet>("moving parents").outright().await?;
        let alices = carol.mint::<Clip>(&carols.ticket().to_string()).outright().await?;
        let bobs = it.alice.open::<Clip>(alices.ticket()).sheet().share().await?;
        // Until nobody holds the parent's gate.
        sleep(120 * SECOND).await;
        let worker = give(&carol, &carol.host(Worker::default()), &it.alice).await?;
        let _holds_it = worker.work(3000, Bytes::new());
        sleep(SECOND / 10).await;
        let opening = async {
            sleep(halves * SECOND / 2).await;
            it.network.peer().await.open::<Sheet>(&bobs).await.err()
        };
        let (moved, failure) = tokio::join!(it.send(&carol, 1), opening);
        moved?;
        failures.extend(failure.map(|error| (daves_node, halves, error)));
    }
    assert!(failures.is_empty(), "{failures:#?}");
    Ok(())
}
