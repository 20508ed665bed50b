//! A move waits 4 s for a message that may not be for its tenant. One that comes later is counted at its sender. A
//! direct sender is awaited for as long as her session lasts.

use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Forward, Peer, Ref, Result, Trace};
use tokio::time::{Instant, sleep};

use crate::drains::Worker;
use crate::rehoming::Estate;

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
async fn a_message_that_is_held_up_starts_if_it_comes_in_time_and_is_counted_if_not() -> Result<()> {
    let unaimed = [Delay::Promise, Delay::KnownFacet, Delay::NewFacet, Delay::OutageBeforeFacet]
        .map(|it| [(it, true), (it, false)]);
    for (delay, is_neighbour) in unaimed.into_iter().flatten().chain([(Delay::Outage, false)]) {
        // Nothing tells the host of another node's promise, or of what is on its way to a neighbour.
        let is_awaited =
            ![(Delay::Promise, false), (Delay::OutageBeforeFacet, true)].contains(&(delay, is_neighbour));
        let is_outage = matches!(delay, Delay::Outage | Delay::OutageBeforeFacet);
        for millis in [3_000, if is_outage { 7_000 } else { 60_000 }] {
            let (it, jobs) = (Estate::new(2).await?, Worker::default());
            let carol = it.nodes[0].peer("carol").await?;
            let dave = if is_neighbour { it.nodes[0].transient_peer() } else { it.network.peer().await };
            let worker = give(&carol, &carol.host(jobs.clone()), &dave).await?;
            let reference = send(&it, &dave, worker, delay, millis).await?;
            let (began, before) = (Instant::now(), jobs.done());
            let moving = async { it.send(&carol, 1).await.map(|_| began.elapsed()) };
            let healing = async {
                sleep(Duration::from_millis(millis)).await;
                it.network.heal();
            };
            let (took, case) =
                (tokio::join!(moving, healing).0?, format!("{delay:?} of {millis} ms, {is_neighbour}"));
            let lost = Ref::flush(&reference).await.err().map_or(0, |it| it.lost().total());
            let is_direct = delay == Delay::Outage;
            let expected = if millis < 4_000 && is_awaited || is_direct { (1, 0) } else { (0, 1) };
            assert_eq!((jobs.done() - before, lost), expected, "{case}");
            // A known facet's sender is also shut, and gets a second to answer.
            let longest = if delay == Delay::KnownFacet { 6 * SECOND } else { 5 * SECOND };
            assert!(
                took < if is_direct { Duration::from_millis(millis) + 2 * SECOND } else { longest },
                "{case}: {took:?}"
            );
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
        assert!(took < Duration::from_millis(millis.min(4000)) + SECOND, "{case}: {took:?}");
        sleep(10 * SECOND).await;
        // Promises that have settled on one reference share its count. What is dropped untold is counted by the node.
        let sent = accepted.len() as u64;
        drop((accepted, carols));
        sleep(10 * SECOND).await;
        let lost = grano_vat::untyped::Raw::raw(&dave).vat().stats().one_way_lost.total();
        assert_eq!((staying.done(), u64::from(moving.done()) + lost), (200, sent), "{case}");
        assert!(moving.done() >= 10, "{case}");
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
        sleep(SECOND).await;
        tokio::time::timeout(5 * SECOND, it.send(&carol, 1)).await.expect("it ends")
    };
    tokio::select! {
        biased;
        moved = moving => moved.map(drop),
        () = streaming => panic!("a bystander was refused"),
    }
}
