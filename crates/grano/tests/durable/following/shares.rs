//! References that came through the share of another tenant of their host's node.

use super::stops::sending;
use super::*;

impl Ring {
    /// Carol's diary, as `holder` gets it from Dave's case.
    async fn through_share(&self, holder: &Peer) -> Result<(Ref<Diary>, Grant)> {
        let grant = self.node(0).peer("dave").await?.mint::<Case>("case").outright().await?;
        let carols = self.grant::<Diary>("diary").await?.ticket().to_string();
        Ok((holder.open::<Case>(grant.ticket()).fetch(carols).await?, grant))
    }
}

#[tokio::test(start_paused = true)]
async fn one_whose_sharer_stays_behind_is_shut_and_loses_no_message() -> Result<()> {
    for is_neighbour in [false, true] {
        let it = Ring::start().await?;
        let holder = if is_neighbour { it.node(0).transient_peer() } else { it.alice.clone() };
        let ((diary, _grant), owners) = (it.through_share(&holder).await?, it.open(&it.bob, "diary").await?);
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        let accepted = sending(&diary, async {
            it.leave(Change::Move).await.unwrap();
            sleep(5 * SECOND).await;
        })
        .await;
        assert_eq!(Ref::broken(&diary).await.lost().total(), 0, "{is_neighbour}");
        assert_eq!(numbers_of(&owners.lines().await?, "alice"), accepted, "{is_neighbour}");
    }
    Ok(())
}

/// Her other reference is spared, since it follows.
#[tokio::test(start_paused = true)]
async fn one_that_is_fetched_during_the_move_loses_no_message_either() -> Result<()> {
    for (millis, holds_other) in (0..1000).step_by(125).flat_map(|it| [(it, true), (it, false)]) {
        let it = Ring::start().await?;
        let (owners, carols) = (it.open(&it.bob, "diary").await?, it.grant::<Diary>("diary").await?);
        let _other = if holds_other { Some(it.open(&it.alice, "other").await?) } else { None };
        let dave = it.node(0).peer("dave").await?;
        let fetched = dave.open::<Diary>(carols.ticket()).await?;
        let grant = dave.mint_for(&dave.host(Case { returned: Some(fetched) }), "case").outright().await?;
        let case = it.alice.open::<Case>(grant.ticket()).await?;
        let _queued = it.prolong_hold().await?;
        let (moved, sent) = tokio::join!(it.leave(Change::Move), async {
            sleep(Duration::from_millis(millis)).await;
            let diary = case.returned().await.ok()??;
            Some(sending(&diary, sleep(3 * SECOND)).await)
        });
        moved?;
        let started = numbers_of(&owners.lines().await?, "alice");
        assert_eq!(started, sent.unwrap_or_default(), "after {millis} ms, {holds_other}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_whose_sharer_comes_along_follows_and_ends_with_the_share() -> Result<()> {
    let mut it = Ring::start().await?;
    let (diary, grant) = it.through_share(&it.alice).await?;
    let moving = async { it.there_and_back(Change::Drain).await.unwrap() };
    let accepted = sending(&diary, moving).await;
    assert_eq!(numbers_of(&diary.lines().await?, "alice"), accepted);
    it.node(0).peer("dave").await?.revoke(grant.id()).await?;
    assert_eq!(diary.lines().await.unwrap_err().kind(), ErrorKind::Revoked);
    Ok(())
}
