//! The ways in which messages that are sent again could be lost, or pass each other.

use super::*;

impl Ring {
    /// Keeps a holder from the nodes that could serve Carol next.
    fn keep_from_successors(&self, holder: &Peer) {
        (1..3).for_each(|index| self.network.cut(holder, self.node(index)));
    }
}

/// One mark for the whole session would cover the first message, which the second has passed.
#[tokio::test(start_paused = true)]
async fn a_message_that_a_later_one_to_another_object_has_passed_is_sent_again() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, other) = (it.open(&it.alice, "diary").await?, it.open(&it.alice, "other").await?);
    // It keeps the hold open, and the hold lets a flush start.
    let _running = other.never();
    let sending = async {
        sleep(SECOND).await;
        diary.oneway().write("alice", 0)?;
        Ref::flush(&other).await
    };
    tokio::try_join!(it.leave(Change::Move), sending)?;
    assert_eq!(numbers_of(&diary.lines().await?, "alice"), [0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
pub(super) async fn a_recipient_does_not_overtake_a_write_that_was_queued_when_he_redeemed() -> Result<()> {
    // In the second the hold runs out first, so both calls are interrupted.
    for (stall, expected) in [(2_000, &["alice", "bob"][..]), (30_000, &[])] {
        let it = Ring::start().await?;
        let diary = it.open(&it.alice, "diary").await?;
        let reviewer = give(&it.bob, &it.bob.host(Reviewer), &it.alice).await?;
        diary.stall(stall).await?;
        let (written, reviewed) = (diary.write("alice", 0), reviewer.review(&diary, 0));
        sleep(10 * MOMENT).await;
        it.keep_from_successors(&it.alice);
        it.leave(Change::Move).await?;
        sleep(2 * SECOND).await;
        it.network.heal();
        assert_eq!([written.await.is_ok(), reviewed.await.is_ok()], [!expected.is_empty(); 2]);
        let lines = it.node(1).peer("carol").await?.load::<Diary>("diary").await?.lines().await?;
        assert_eq!(Vec::from_iter(lines.iter().map(|it| &*it.0)), expected);
    }
    Ok(())
}

/// A stop that is past its grace holds though Alice has not answered, so her write and Bob's redemption both come during the hold.
#[tokio::test(start_paused = true)]
pub(super) async fn a_late_redemption_does_not_overtake_a_write_that_is_left_for_the_next_home() -> Result<()>
{
    let it = Ring::start().await?;
    let diary = it.open(&it.alice, "diary").await?;
    let reviewer = give(&it.bob, &it.bob.host(Reviewer), &it.alice).await?;
    let busy = it.node(0).transient_peer().host(crate::drains::Worker::default());
    busy.oneway().work(60_000, grano::Bytes::new())?;
    let sharing = async {
        sleep(45 * SECOND).await;
        it.network.mute(it.node(0), &it.alice);
        sleep(2 * SECOND).await;
        let both = (diary.write("alice", 0), reviewer.review(&diary, 0));
        sleep(5 * SECOND).await;
        it.network.heal();
        both
    };
    let (_unfinished, (written, reviewed)) = tokio::join!(it.node(0).shutdown(), sharing);
    written.await?;
    assert!(reviewed.await.is_err());
    assert_eq!(diary.lines().await?, [("alice".into(), 0)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
pub(super) async fn a_share_that_is_made_during_the_move_waits_behind_its_givers_messages() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, other) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "other").await?);
    let reviewer = give(&it.bob, &it.bob.host(Reviewer), &it.alice).await?;
    let _running = other.never();
    it.keep_from_successors(&it.alice);
    let sharing = async {
        sleep(2 * SECOND).await;
        diary.oneway().write("alice", 0)?;
        Ok(Some(reviewer.review(&diary, 0)))
    };
    let ((), reviewed) = tokio::try_join!(it.leave(Change::Move), sharing)?;
    sleep(2 * SECOND).await;
    it.network.heal();
    reviewed.unwrap().await?;
    assert_eq!(diary.lines().await?, [("alice".into(), 0), ("bob".into(), 0)]);
    Ok(())
}

/// Word of a start waits for a batch that is going anyway, and the last before the cut has gone.
#[tokio::test(start_paused = true)]
pub(super) async fn a_message_that_has_just_started_is_not_sent_again() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, bobs) = (it.open(&it.alice, "diary").await?, it.open(&it.bob, "diary").await?);
    let other = it.open(&it.bob, "other").await?;
    other.stall(900).await?;
    // This keeps the hold open, and his flush lets her message in just before it ends.
    let _queued = other.write("bob", 0);
    let sending = async {
        sleep(SECOND / 2).await;
        diary.oneway().write("alice", 0)?;
        sleep(19 * MOMENT).await;
        Ref::flush(&bobs).await
    };
    tokio::try_join!(it.leave(Change::Move), sending)?;
    assert_eq!(numbers_of(&diary.lines().await?, "alice"), [0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_references_to_one_object_keep_their_order_among_each_other() -> Result<()> {
    let mut it = Ring::start().await?;
    let twins = [it.open(&it.alice, "diary").await?, it.open(&it.alice, "diary").await?];
    let (first, _running) = (twins[0].clone(), twins[0].never());
    let sends = steadily(move |number| {
        std::future::ready(twins[number as usize % 2].oneway().write("alice", number))
    });
    it.there_and_back(Change::Drain).await?;
    let (count, errors) = sends.await;
    assert_eq!(errors, []);
    assert_eq!(numbers_of(&first.lines().await?, "alice"), Vec::from_iter(0..count));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_piped_on_one_that_follows_follows_too() -> Result<()> {
    let it = Ring::start().await?;
    let (case, other) = (
        it.alice.open::<Case>(it.grant::<Case>("case").await?.ticket()).await?,
        it.open(&it.bob, "other").await?,
    );
    let _running = other.never();
    let piping = async {
        sleep(2 * SECOND).await;
        let diary = case.diary("diary");
        tokio::try_join!(diary.write("alice", 0), diary.lines())
    };
    let ((), ((), lines)) = tokio::try_join!(it.leave(Change::Move), piping)?;
    assert_eq!(lines, [("alice".into(), 0)]);
    Ok(())
}
