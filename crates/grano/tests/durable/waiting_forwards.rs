//! A forward that is waiting at its facet follows a target that moves meanwhile.

use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Data, Forward, Peer, Ref, Result, Ticket, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

use crate::drains::Worker;
use crate::rehoming::Estate;

const SECOND: Duration = Duration::from_secs(1);

/// References to it follow.
#[derive(Default, Data)]
pub struct Journal(Vec<u32>);

#[grano::object]
impl Journal {
    pub fn add(&mut self, line: u32) {
        self.0.push(line);
    }

    pub fn lines(&self) -> Vec<u32> {
        self.0.clone()
    }
}

/// Three nodes, and Carol with a journal at the first.
pub async fn carols_journal() -> Result<(Estate, Peer, Ticket)> {
    let it = Estate::with(3, |_, builder| builder.saved::<Journal>()).await?;
    let carol = it.nodes[0].peer("carol").await?;
    carol.create("journal", Journal::default()).await?;
    let ticket = carol.mint::<Journal>("journal").outright().await?.into_ticket();
    Ok((it, carol, ticket))
}

#[derive(Trace)]
struct Router(Ref<Worker>, Ref<Journal>);

#[grano::object]
impl Router {
    pub fn work(&self) -> Forward<()> {
        self.0.forward().work(0, Bytes::new())
    }

    pub fn add(&self, line: u32) -> Forward<()> {
        self.1.forward().add(line)
    }
}

/// Alice's reference is behind a gate, so its forwards go on imports that do not follow.
async fn router(
    it: &Estate,
    worker: &Ref<Worker>,
    ticket: &Ticket,
) -> Result<(Ref<Router>, impl Sized + use<>)> {
    let dave = it.nodes[2].transient_peer();
    let router = dave.host(Router(give(&it.alice, worker, &dave).await?, dave.open(ticket).await?));
    let (gated, revoker) = Ref::revocable(&router)?;
    Ok((give(&dave, &gated, &it.alice).await?, (dave, revoker)))
}

/// Moves Carol, with a call that keeps her hold going for 2 s.
pub async fn move_slowly(it: &Estate, carol: &Peer) -> Result<()> {
    let _running = give(carol, &carol.host(Worker::default()), &it.alice).await?.work(2000, Bytes::new());
    sleep(SECOND / 100).await;
    it.send(carol, 1).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn forwards_that_wait_for_their_turn_start_wherever_their_target_is_by_then() -> Result<()> {
    // They come before the move or in its hold, and their turn comes before its cut or long after.
    for (begin, end) in
        [(0, 70), (10, 15), (10, 70)].map(|(begin, end)| (SECOND / 10 * begin, SECOND / 10 * end))
    {
        let (it, carol, ticket) = carols_journal().await?;
        let worker = it.alice.host(Worker::default());
        let (router, _kept) = router(&it, &worker, &ticket).await?;
        router.add(0).await?;
        let sending = async {
            sleep(begin).await;
            let stuck = worker.as_cap().pause();
            router.oneway().work()?;
            (1..10).try_for_each(|line| router.oneway().add(line))?;
            sleep(end - begin).await;
            drop(stuck);
            Ref::flush(&router).await
        };
        tokio::try_join!(sending, move_slowly(&it, &carol))?;
        assert_eq!(it.alice.open::<Journal>(&ticket).lines().await?, Vec::from_iter(0..10), "{begin:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_forward_follows_at_whatever_moment_of_a_move_it_comes() -> Result<()> {
    for millis in (1_990..2_200).step_by(10) {
        let (it, carol, ticket) = carols_journal().await?;
        let (router, _kept) = router(&it, &it.alice.host(Worker::default()), &ticket).await?;
        router.add(0).await?;
        let sending = async {
            sleep(Duration::from_millis(millis)).await;
            // Its facet hears of the cut late.
            it.network.mute(&carol, &it.nodes[2]);
            router.oneway().add(1)?;
            sleep(SECOND).await;
            it.network.heal();
            Ref::flush(&router).await
        };
        tokio::try_join!(sending, move_slowly(&it, &carol))?;
        assert_eq!(it.alice.open::<Journal>(&ticket).lines().await?, [0, 1], "{millis}");
    }
    Ok(())
}
