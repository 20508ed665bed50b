//! A reference that has gone on taking messages during a hold gets its pass, and the next home honours it.

use futures_util::future::{join_all, try_join_all};

use super::stops::sending;
use super::*;

/// Its restore takes 6 s.
#[derive(grano::Trace)]
struct Sleeper;

#[grano::object]
impl Sleeper {
    pub fn ping(&self) {}
}

pub(super) fn register(builder: grano::NodeBuilder) -> grano::NodeBuilder {
    let restore = async |_, _| {
        sleep(6 * SECOND).await;
        Ok(Sleeper)
    };
    builder.restore_with(restore).follows::<Sleeper>()
}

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

/// Idle references are bound 256 at a time, so these take 48 s.
#[tokio::test(start_paused = true)]
async fn references_whose_turn_comes_late_follow_a_second_move() -> Result<()> {
    let mut it = Ring::start().await?;
    let mut sleepers = Vec::new();
    for batch in 0..8 {
        let open = async |key: u32| {
            it.alice.open::<Sleeper>(it.grant::<Sleeper>(&format!("{batch} {key}")).await?.ticket()).await
        };
        sleepers.extend(try_join_all((0..250).map(open)).await?);
    }
    it.leave(Change::Drain).await?;
    sleep(32 * SECOND).await;
    it.come_back(Change::Drain).await?;
    sleep(90 * SECOND).await;
    assert_eq!(Vec::from_iter(sleepers.iter().filter_map(Ref::failure)), []);
    sleepers[0].ping().await
}

/// A task at the drained home hands the diary out all along. Each holder sends on it once.
#[tokio::test(start_paused = true)]
async fn a_reference_that_is_handed_out_after_the_passes_takes_no_message() -> Result<()> {
    let it = Ring::start().await?;
    let (carol, ticket) = (it.node(0).peer("carol").await?, it.grant::<Diary>("diary").await?.into_ticket());
    let (own, _follower) = (carol.load::<Diary>("diary").await?, it.open(&it.bob, "diary").await?);
    let mut holders = Vec::new();
    for _ in 0..20 {
        let holder = it.network.peer().await;
        holders.push((give(&holder, &holder.host(Scribe), &carol).await?, holder));
    }
    it.slow_disks();
    let giving = (0..).zip(&holders).map(async |(number, (scribe, _))| {
        sleep(number * MOMENT / 4).await;
        scribe.write(&own, number).await.ok().map(|()| number)
    });
    let (drained, accepted) = tokio::join!(it.leave(Change::Drain), join_all(giving));
    drained?;
    sleep(SECOND).await;
    let mut started = numbers_of(&it.bob.open::<Diary>(&ticket).lines().await?, "scribe");
    started.sort();
    assert_eq!(started, Vec::from_iter(accepted.into_iter().flatten()));
    Ok(())
}

struct Scribe;

#[grano::object]
impl Scribe {
    pub fn write(&self, diary: Ref<Diary>, number: u32) -> Result<()> {
        diary.oneway().write("scribe", number)
    }
}

/// The first message on a guarded reference in a term waits for a save, and its object goes out as a promise meanwhile.
#[tokio::test(start_paused = true)]
async fn it_follows_to_an_object_for_which_a_message_of_its_own_host_is_waiting() -> Result<()> {
    for step in 0..8 {
        let it = Ring::start().await?;
        it.node(0).peer("carol").await?.create("clerk", Clerk::default()).await?;
        let ticket = it.grant::<Clerk>("clerk").await?.into_ticket();
        let (diary, bobs) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "diary").await?);
        it.bob.open::<Clerk>(&ticket).hire(&bobs).await?;
        it.leave_alice_behind().await?;
        diary.oneway().write("alice", 0)?;
        let clerk = it.bob.open::<Clerk>(&ticket).await?;
        bobs.lines().await?;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), SECOND));
        let _dictated = clerk.dictate(0);
        sleep(step * SECOND / 2).await;
        it.network.heal();
        assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(vec![0]), "at step {step}");
    }
    Ok(())
}
