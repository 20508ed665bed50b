//! A move waits for the messages on promises and at facets that there are when it begins, or gives up. A later one may be
//! lost, and is counted at its sender.

use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Forward, Peer, Ref, Result, Trace};
use grano_vat::untyped::Raw;
use tokio::time::{Instant, sleep};

use crate::drains::Worker;
use crate::rehoming::Estate;
use crate::stopping::guest_of;

const SECOND: Duration = Duration::from_secs(1);
const GAP: Duration = Duration::from_millis(100);

#[derive(Trace)]
struct Facet(Ref<Worker>);

#[grano::object]
impl Facet {
    pub async fn tidy(&mut self, millis: u64) {
        sleep(Duration::from_millis(millis)).await;
    }

    pub fn work(&self, millis: u64, load: Bytes) -> Forward<()> {
        self.0.forward().work(millis, load)
    }
}

/// What holds a message up.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Delay {
    Promise,
    /// One whose sender has been seen to use it for this object.
    KnownFacet,
    NewFacet,
    /// On its way to one of those.
    OutageBeforeFacet,
    Outage,
}

/// Sends one message to `worker`, which Dave holds, and returns the reference that it was sent on.
async fn send(
    it: &Estate,
    dave: &Peer,
    worker: Ref<Worker>,
    delay: Delay,
    millis: u64,
) -> Result<Ref<Worker>> {
    let reference = match delay {
        Delay::Promise => {
            let directory = give(&it.alice, &it.alice.host(Worker::default()), dave).await?;
            directory.find(millis, &worker).into_ref()
        }
        Delay::KnownFacet | Delay::NewFacet | Delay::OutageBeforeFacet => {
            let facet = give(dave, &dave.host(Facet(worker)), &it.alice).await?;
            if delay == Delay::KnownFacet {
                facet.oneway().work(0, Bytes::new())?;
                Ref::flush(&facet).await?;
            }
            match delay {
                Delay::OutageBeforeFacet => it.network.cut(&it.alice, dave),
                _ => facet.oneway().tidy(millis)?,
            }
            facet.cast()
        }
        Delay::Outage => {
            it.network.cut(dave, &it.nodes[0]);
            worker
        }
    };
    reference.oneway().work(0, Bytes::new())?;
    sleep(GAP).await;
    Ok(reference)
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_held_up_starts_and_a_move_that_it_outlasts_gives_up_and_says_for_whom()
-> Result<()> {
    let unaimed = [Delay::Promise, Delay::KnownFacet, Delay::NewFacet, Delay::OutageBeforeFacet]
        .map(|it| [(it, true), (it, false)]);
    for (delay, is_neighbour) in unaimed.into_iter().flatten().chain([(Delay::Outage, false)]) {
        let is_outage = matches!(delay, Delay::Outage | Delay::OutageBeforeFacet);
        for &millis in if is_outage { &[3_000, 7_000][..] } else { &[3_000, 40_000, 60_000] } {
            let (it, jobs) = (Estate::new(2).await?, Worker::default());
            let carol = it.nodes[0].peer("carol").await?;
            let dave = if is_neighbour { it.nodes[0].transient_peer() } else { it.network.peer().await };
            let worker = give(&carol, &carol.host(jobs.clone()), &dave).await?;
            let reference = send(&it, &dave, worker, delay, millis).await?;
            let (began, before) = (Instant::now(), jobs.done());
            let moving = async { (it.send(&carol, 1).await, began.elapsed()) };
            let healing = async {
                sleep(Duration::from_millis(millis)).await;
                it.network.heal();
            };
            let ((moved, took), case) =
                (tokio::join!(moving, healing).0, format!("{delay:?} of {millis} ms, {is_neighbour}"));
            let lost = Ref::flush(&reference).await.err().map_or(0, |it| it.lost().total());
            assert_eq!((jobs.done() - before, lost), (1, 0), "{case}");
            assert!(took < Duration::from_millis(millis.min(45_000)) + 2 * SECOND, "{case}: {took:?}");
            assert_eq!(moved.is_ok(), millis < 45_000, "{case}");
            if let Err(why) = moved {
                // A neighbour, or else the node of a holder.
                let holder = if delay == Delay::Promise { &it.alice } else { &dave };
                let name = if is_neighbour { dave.key() } else { holder.raw().vat().key() };
                assert!(why.message().contains(&name.to_string()), "{case}: {why}");
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_on_promises_holds_no_move_up_and_has_no_bystander_refused() -> Result<()> {
    for (millis, is_neighbour) in [200, 3000, 6000].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (it, moving, staying) = (Estate::new(2).await?, Worker::default(), Worker::default());
        let carol = it.nodes[0].peer("carol").await?;
        let dave = if is_neighbour { it.nodes[0].transient_peer() } else { it.network.peer().await };
        let directory = give(&it.alice, &it.alice.host(Worker::default()), &dave).await?;
        let carols = give(&carol, &carol.host(moving.clone()), &dave).await?;
        let (daves, mut accepted) = (dave.host(staying.clone()), Vec::new());
        let sending = async {
            for _ in 0..200 {
                directory.find(millis, &daves).oneway().work(0, Bytes::new())?;
                let found = directory.find(millis, &carols).into_ref();
                accepted.extend(found.oneway().work(0, Bytes::new()).map(|()| found));
                sleep(GAP).await;
            }
            Result::<()>::Ok(())
        };
        let leaving = async {
            sleep(7 * SECOND).await;
            let began = Instant::now();
            it.send(&carol, 1).await.map(|_| began.elapsed())
        };
        let (((), took), case) =
            (tokio::try_join!(sending, leaving)?, format!("{millis} ms, {is_neighbour}"));
        assert!(took < Duration::from_millis(millis) + SECOND, "{case}: {took:?}");
        sleep(10 * SECOND).await;
        // Promises that have settled on one reference share its count. What is dropped untold is counted by the node.
        let sent = accepted.len() as u64;
        drop((accepted, carols));
        sleep(10 * SECOND).await;
        let lost = dave.raw().vat().stats().one_way_lost.total();
        assert_eq!((staying.done(), u64::from(moving.done()) + lost), (200, sent), "{case}");
        assert!(moving.done() >= 70, "{case}: one that was sent before the move was lost");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_ends_beside_a_facet_that_is_kept_busy_by_a_holder_of_its_object() -> Result<()> {
    let (it, jobs) = (Estate::new(2).await?, Worker::default());
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].peer("dave").await?);
    let (erin, _carols) =
        (it.network.peer().await, give(&carol, &carol.host(Worker::default()), &dave).await?);
    let facet = dave.host(Facet(give(&erin, &erin.host(jobs.clone()), &dave).await?));
    let facet = give(&dave, &facet, &it.alice).await?;
    let streaming = async {
        while facet.oneway().work(20, Bytes::new()).is_ok() {
            facet.ready().await;
        }
    };
    let moving = async {
        // Her first burst outlasts the grace, and any message of it may be for Carol.
        sleep(SECOND).await;
        assert!(it.send(&carol, 1).await.map(drop).is_err_and(|why| why.message().contains("dave")));
        sleep(600 * SECOND).await;
        tokio::time::timeout(5 * SECOND, it.send(&carol, 1)).await.expect("it ends")
    };
    tokio::select! {
        biased;
        moved = moving => moved.map(drop),
        () = streaming => panic!("a bystander was refused"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_waits_for_an_earlier_message_refuses_nobody_and_ends_no_loop() -> Result<()> {
    let (it, rounds, jobs) = (Estate::new(2).await?, Worker::default(), Worker::default());
    let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].transient_peer());
    let (slow, own) =
        (give(&carol, &carol.host(jobs.clone()), &it.alice).await?, dave.host(Worker::default()));
    dave.spawn(async move { own.find(100_000, &own).oneway().work(0, Bytes::new()) }).await??;
    carol.host(rounds.clone()).oneway().work_for_ever(100)?;
    let sending = async {
        // These would keep her behind.
        for _ in 0..25 {
            slow.oneway().work(2_500, Bytes::new())?;
            sleep(2 * SECOND).await;
        }
        Result::<()>::Ok(())
    };
    let (sent, moved) = tokio::join!(sending, it.send(&carol, 1));
    let before = rounds.done();
    sleep(20 * SECOND).await;
    assert_eq!((sent, moved.is_ok(), jobs.done(), rounds.done() > before), (Ok(()), false, 25, true));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_message_stays_awaited_from_one_promise_or_facet_to_the_next() -> Result<()> {
    for is_neighbour in [true, false] {
        let (it, jobs) = (Estate::new(2).await?, Worker::default());
        let carol = it.nodes[0].peer("carol").await?;
        let dave = if is_neighbour { it.nodes[0].transient_peer() } else { it.network.peer().await };
        let worker = give(&carol, &carol.host(jobs.clone()), &dave).await?;
        let [(first, to_second), (second, to_facet), (last, to_worker)] =
            [(); 3].map(|()| grano::Promise::<Worker>::pending());
        let facet = dave.host(Facet(last.into_ref()));
        let outer = dave.host(Facet(facet.clone().cast()));
        let _tidying = (outer.tidy(15_000), facet.tidy(20_000));
        dave.spawn(async move { first.oneway().work(0, Bytes::new()) }).await??;
        let resolving = async {
            sleep(5 * SECOND).await;
            to_second.resolve(Ok(second.into_ref()));
            sleep(5 * SECOND).await;
            to_facet.resolve(Ok(outer.cast()));
            sleep(15 * SECOND).await;
            to_worker.resolve(Ok(worker));
        };
        tokio::join!(it.send(&carol, 1), resolving).0?;
        assert_eq!(jobs.done(), 1, "{is_neighbour}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_who_hold_each_others_objects_and_have_facets_can_move_at_once() -> Result<()> {
    let it = Estate::new(3).await?;
    let (carol, dave, mut held) =
        (it.nodes[0].peer("carol").await?, it.nodes[2].peer("dave").await?, Vec::new());
    for (host, holder) in [(&carol, &dave), (&dave, &carol)] {
        held.push(give(host, &host.host(Facet(host.host(Worker::default()))), holder).await?);
    }
    let both = async { tokio::try_join!(it.send(&carol, 1), it.send(&dave, 1)) };
    tokio::time::timeout(2 * SECOND, both).await.expect("neither waits for the other").map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_hand_back_ends_though_there_is_always_a_promise_that_outlasts_the_grace() -> Result<()> {
    let (it, jobs) = (Estate::new(1).await?, Worker::default());
    let ((guest, finish_work), dave) = (guest_of(&it.nodes[0]), it.nodes[0].transient_peer());
    let directory = give(&it.alice, &it.alice.host(Worker::default()), &dave).await?;
    let (guests, daves) =
        (give(&guest, &guest.host(jobs.clone()), &dave).await?, dave.host(Worker::default()));
    directory.find(60_000, &guests).oneway().work(0, Bytes::new())?;
    let sending = async {
        while directory.find(60_000, &daves).oneway().work(0, Bytes::new()).is_ok() {
            sleep(SECOND).await;
        }
    };
    tokio::select! {
        biased;
        () = sending => panic!("a bystander was refused"),
        ended = tokio::time::timeout(90 * SECOND, finish_work()) => ended.expect("its second try ends"),
    }
    assert_eq!(jobs.done(), 1);
    Ok(())
}
