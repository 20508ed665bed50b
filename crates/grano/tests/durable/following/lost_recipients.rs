//! References that follow, while their host's move waits for the recipient of another.

use super::*;

#[tokio::test(start_paused = true)]
async fn their_shares_go_on() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, carol) = (it.open(&it.alice, "diary").await?, it.node(0).peer("carol").await?);
    let reviewer = give(&it.bob, &it.bob.host(Reviewer), &it.alice).await?;
    let (dave, lost) = (it.network.peer().await, it.network.peer().await);
    let plain = give(&carol, &carol.host(Reviewer), &dave).await?;
    it.network.cut(&lost, &carol);
    let _never_redeemed = give(&dave, &plain, &lost).await?;
    let began = Instant::now();
    let (moved, shared) = tokio::join!(it.leave(Change::Move), async {
        sleep(SECOND).await;
        tokio::time::timeout(SECOND / 2, reviewer.review(&diary, 0)).await
    });
    assert_eq!((moved, shared), (Ok(()), Ok(Ok(()))));
    assert!(began.elapsed() > 3 * SECOND, "the move did not wait");
    Ok(())
}
