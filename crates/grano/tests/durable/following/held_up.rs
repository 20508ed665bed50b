//! Calls that came before a hold, and are waiting for their own session when it begins.

use futures_util::future::try_join_all;

use super::*;

#[tokio::test(start_paused = true)]
async fn calls_that_wait_for_their_senders_replies_to_leave_break_no_reference() -> Result<()> {
    for change in CHANGES {
        let it = Ring::start().await?;
        let (alices, bobs) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "diary").await?);
        alices.stall(100).await?;
        let scans = Vec::from_iter((0..40).map(|_| alices.scan(500_000usize)));
        sleep(MOMENT).await;
        it.network.cut(&it.alice, it.node(0));
        sleep(SECOND / 5).await;
        let healing = async {
            sleep(2 * SECOND).await;
            it.network.heal();
        };
        tokio::join!(it.leave(change), healing).0?;
        assert_eq!(bobs.lines().await, Ok(Vec::new()), "{change:?}");
        try_join_all(scans).await?;
    }
    Ok(())
}

/// Only so many of a session's calls may be unanswered, and each save's end lets in the next.
#[tokio::test(start_paused = true)]
async fn a_burst_of_calls_on_slow_disks_breaks_no_reference() -> Result<()> {
    for sync in 1..30 {
        let it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), Duration::from_millis(sync)));
        let bursts = steadily({
            let diary = diary.clone();
            move |number| {
                let calls = try_join_all((0..40).map(|it| diary.write("alice", 40 * number + it)));
                async { calls.await.map(drop) }
            }
        });
        it.leave(Change::Move).await?;
        let (count, errors) = bursts.await;
        assert_eq!(errors, [], "syncs of {sync} ms");
        assert_eq!(numbers_of(&diary.lines().await?, "alice"), Vec::from_iter(0..40 * count));
    }
    Ok(())
}
