//! How many writes each kind of share waits for, one after another.

use std::time::Duration;

use grano::Result;
use grano::testing::give;
use tokio::time::{Instant, sleep};

use crate::MINUTE;
use crate::ring::{Book, CAROL, DAVE, Ring};

/// Far longer than all of a share's packets take.
const SYNC: Duration = Duration::from_millis(500);

async fn writes_in(share: impl Future<Output = Result<(u32, u32)>>) -> Result<u128> {
    sleep(MINUTE / 6).await;
    let began = Instant::now();
    share.await?;
    Ok(began.elapsed().as_millis() / SYNC.as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_narrowed_share_takes_no_write_a_minted_one_takes_one_and_a_saved_one_three() -> Result<()> {
    let ring = Ring::start(false).await?;
    let account = ring.ticket(CAROL, |it| it).await?.grant_id();
    let hers = ring.open(ring.owner(CAROL).await?.log_in(account, MINUTE * 60).await?.ticket());
    let (daves, narrowed) = (ring.book(DAVE).await?, || hers.narrow(Book::VIEWER).expires_in(MINUTE * 10));
    // A node's first loan of a gate writes a mark.
    daves.link(narrowed(), true).await?;
    daves.linked().read().await?;
    (0..3).for_each(|node| ring.network.set_sync_time(ring.node(node), SYNC));

    let given = async { give(&ring.alice, &narrowed(), &ring.bob).await?.read().await };
    let minted = async { ring.bob.open::<Book>(&hers.share(Book::VIEWER).await?).read().await };
    let saved = async {
        daves.link(narrowed(), true).await?;
        daves.linked().read().await
    };
    assert_eq!([writes_in(given).await?, writes_in(minted).await?, writes_in(saved).await?], [0, 1, 3]);
    Ok(())
}
