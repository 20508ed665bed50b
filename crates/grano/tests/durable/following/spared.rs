//! A reference that has gone on taking messages during a hold gets its pass, and the next home honours it.

use super::stops::sending;
use super::*;

#[tokio::test(start_paused = true)]
async fn a_neighbours_reference_follows_though_his_other_one_has_ended() -> Result<()> {
    for change in [Change::Drain, Change::Move] {
        let it = Ring::start().await?;
        let (carol, dave) = (it.node(0).peer("carol").await?, it.node(0).transient_peer());
        let (diary, grant) = (it.open(&dave, "diary").await?, it.grant::<Diary>("diary").await?);
        let revoked = dave.open::<Diary>(grant.ticket()).await?;
        let _queued = it.prolong_hold().await?;
        let revoking = async {
            sleep(SECOND / 2).await;
            carol.revoke(grant.id()).await
        };
        let accepted =
            sending(&diary, async { _ = tokio::try_join!(it.leave(change), revoking).unwrap() }).await;
        assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(accepted), "{change:?}");
        assert_eq!(revoked.lines().await.unwrap_err().kind(), ErrorKind::Revoked, "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenants_reference_to_its_own_object_follows_it_home() -> Result<()> {
    let mut it = Ring::start().await?;
    let (carol, ticket) = (it.node(0).peer("carol").await?, it.grant::<Diary>("diary").await?.into_ticket());
    it.leave(Change::Drain).await?;
    let diary = carol.open::<Diary>(&ticket).await?;
    it.slow_disks();
    let accepted = sending(&diary, async {
        it.come_back(Change::Drain).await.unwrap();
        sleep(SECOND).await;
    })
    .await;
    assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(accepted));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_follows_though_the_ledger_takes_seconds_to_record_its_pass() -> Result<()> {
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    let _queued = it.prolong_hold().await?;
    let stalling = async {
        sleep(SECOND / 2).await;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), 5 * SECOND));
        sleep(5 * SECOND).await;
        it.slow_disks();
        sleep(10 * SECOND).await;
    };
    let writing = async {
        sleep(MOMENT * 10).await;
        sending(&diary, stalling).await
    };
    let (moved, accepted) = tokio::join!(it.leave(Change::Move), writing);
    moved?;
    assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(accepted));
    Ok(())
}
