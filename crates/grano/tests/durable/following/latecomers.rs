//! Tenants that come or go while their ledger is being passed on.

use super::cutting::Porter;
use super::*;

#[tokio::test(start_paused = true)]
pub(super) async fn a_drain_takes_no_new_tenant_until_it_is_called_off() -> Result<()> {
    let it = Ring::start().await?;
    let (diary, erin) = (it.open(&it.alice, "diary").await?, it.node(1).peer("erin").await?);
    let carol = it.node(0).peer("carol").await?;
    diary.stall(10_000).await?;
    diary.oneway().write("alice", 0)?;
    let meddling = async {
        sleep(SECOND).await;
        let outcomes = [
            it.node(0).peer("dave").await.map(drop),
            it.node(1).move_peer(&erin, it.node(0).key()).await,
            it.node(0).move_peer(&carol, it.node(1).key()).await,
        ];
        it.node(0).undrain();
        outcomes
    };
    let (drained, outcomes) = tokio::join!(it.node(0).drain(), meddling);
    let is_refused = |it: &Result<()>| it.as_ref().is_err_and(|why| why.message().contains("passed on"));
    assert!(drained.is_err() && outcomes.iter().all(is_refused), "{drained:?}, {outcomes:?}");
    sleep(SECOND).await;
    it.node(0).peer("dave").await?;
    it.node(1).move_peer(&erin, it.node(0).key()).await
}

/// A step of a move takes at least one sync, so the drain begins in each of them.
#[tokio::test(start_paused = true)]
async fn a_drain_that_begins_at_any_step_of_a_move_at_either_end_loses_nothing() -> Result<()> {
    for (drained, step) in (0..2).flat_map(|drained| (0..16).map(move |step| (drained, step))) {
        let it = Ring::start().await?;
        it.node(0).peer("carol").await?.create("porter", Porter::default()).await?;
        let (diary, ticket) = (it.open(&it.alice, "diary").await?, it.grant::<Porter>("porter").await?);
        // A neighbour's message keeps the drain waiting until the move would be over.
        let erin = it.node(drained).peer("erin").await?;
        let erins = give(&erin, &erin.create("diary", Diary::default()).await?, &it.bob).await?;
        erins.stall(2_000).await?;
        erins.oneway().write("bob", 0)?;
        it.slow_disks();
        let draining = async {
            sleep(step * MOMENT).await;
            it.node(drained).drain().await.unwrap();
        };
        let moving = async {
            let _may_be_refused = it.leave(Change::Move).await;
            let (porter, mut accepted) = (it.bob.open::<Porter>(ticket.ticket()).await.unwrap(), Vec::new());
            for number in 0..200 {
                accepted.extend(porter.oneway().note(number).ok().map(|()| number));
                sleep(MOMENT).await;
            }
            accepted
        };
        let mut noted = Vec::new();
        let written = stops::sending(&diary, async { noted = tokio::join!(draining, moving).1 }).await;
        let case = format!("node {drained} at step {step}");
        assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(written), "{case}");
        assert_eq!(it.bob.open::<Porter>(ticket.ticket()).notes().await?, noted, "{case}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_removal_after_a_restart_and_a_move_waits_long_only_for_a_keeper_that_was_silent() -> Result<()> {
    for (is_silent, expected) in [(false, 0..20), (true, 60..90)] {
        let mut it = Ring::start().await?;
        it.there_and_back(Change::Restart).await?;
        if is_silent {
            it.network.isolate(it.node(2));
        }
        it.leave(Change::Move).await?;
        it.network.heal();
        let began = Instant::now();
        assert!(it.node(1).remove_peer("carol").await?);
        assert!(expected.contains(&began.elapsed().as_secs()), "{is_silent}: {:?}", began.elapsed());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stop_does_not_wait_for_a_departure_whose_destination_is_silent() -> Result<()> {
    let it = Ring::start().await?;
    let builder = Node::builder().temporary().saved::<Diary>();
    let far = it.network.node(builder).await?;
    let fleet =
        Fleet { seeds: (0..3).map(|index| it.node(index).contact()).collect(), nodes: vec![far.contact()] };
    it.nodes.iter().flatten().chain([&far]).for_each(|node| node.set_fleet(fleet.clone()));
    let dave = it.node(0).peer("dave").await?;
    let daves = give(&dave, &dave.create("diary", Diary::default()).await?, &it.bob).await?;
    let (diary, _running) = (it.open(&it.alice, "diary").await?, daves.never());
    let stopping = async {
        sleep(SECOND).await;
        it.network.isolate(&far);
        sleep(2 * SECOND).await;
        let began = Instant::now();
        let leaving = async {
            while it.server().is_none_or(|it| it == 0) {
                sleep(MOMENT).await;
            }
            began.elapsed()
        };
        tokio::join!(it.node(0).shutdown(), leaving).1
    };
    let mut took = Duration::MAX;
    let both = async { took = tokio::join!(it.node(0).move_peer(&dave, far.key()), stopping).1 };
    let accepted = stops::sending(&diary, both).await;
    assert!(took < 9 * SECOND, "{took:?}");
    assert_eq!(diary.lines().await.map(|it| numbers_of(&it, "alice")), Ok(accepted));
    Ok(())
}
