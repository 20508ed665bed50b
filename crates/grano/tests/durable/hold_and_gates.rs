//! A hold waits for its node's messages behind its gates, and not for those that are waiting for the hold.

use std::time::Duration;

use grano::testing::give;
use grano::{Bytes, Peer, Ref, Reply, Result, Trace};
use grano_vat::untyped::AsCap;
use tokio::time::{Instant, sleep};

use crate::drains::Worker;
use crate::rehoming::Estate;

const SECOND: Duration = Duration::from_secs(1);

#[derive(Trace)]
struct Cupboard(Ref<Worker>);

#[grano::object]
impl Cupboard {
    pub fn take(&self) -> Ref<Worker> {
        self.0.clone()
    }

    /// Answers once a call to `other` has ended, however.
    pub fn take_after(&self, other: Ref<Worker>) -> Reply<Ref<Worker>> {
        let (call, own) = (other.work(0, Bytes::new()), self.0.clone());
        Reply::later(async move {
            _ = call.await;
            Ok(own)
        })
    }
}

/// Carol is to move, and Dave stays. Alice is on another node, and holds Carol's gate.
struct Stage {
    it: Estate,
    carol: Peer,
    dave: Peer,
    jobs: Worker,
    alices: Ref<Worker>,
    /// Dave's reference to that, behind the gate.
    gated: Ref<Worker>,
}

impl Stage {
    async fn new() -> Result<Self> {
        let (it, jobs) = (Estate::new(2).await?, Worker::default());
        let (carol, dave) = (it.nodes[0].peer("carol").await?, it.nodes[0].transient_peer());
        let alices = it.alice.host(jobs.clone());
        let cupboard = carol.host(Cupboard(give(&it.alice, &alices, &carol).await?));
        let grant = carol.mint_for(&cupboard, "cupboard").outright().await?;
        let gated = dave.open::<Cupboard>(grant.ticket()).take().await?;
        gated.work(0, Bytes::new()).await?;
        Ok(Self { it, carol, dave, jobs, alices, gated })
    }

    /// Returns how long the move took. A call keeps its hold going for 2 s, and `meanwhile` begins after 1 s.
    async fn move_carol(&self, meanwhile: impl Future<Output = Result<()>>) -> Result<Duration> {
        let slow = give(&self.carol, &self.carol.host(Worker::default()), &self.it.alice).await?;
        let (running, began) = (slow.work(2000, Bytes::new()), Instant::now());
        let moving = async {
            sleep(SECOND / 10).await;
            self.it.send(&self.carol, 1).await.map(|_| began.elapsed())
        };
        let later = async {
            sleep(SECOND).await;
            meanwhile.await
        };
        Ok(tokio::try_join!(moving, later, running)?.0)
    }
}

#[tokio::test(start_paused = true)]
async fn a_hold_does_not_wait_for_a_send_on_an_answer_that_waits_for_the_hold() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { it: Estate { alice, .. }, carol, dave, jobs, alices, .. } = &stage;
    let cupboard = give(alice, &alice.host(Cupboard(alices.clone())), dave).await?;
    let carols = give(carol, &carol.host(Worker::default()), dave).await?;
    let took =
        stage.move_carol(async { cupboard.take_after(&carols).oneway().work(0, Bytes::new()) }).await?;
    assert!(took < 4 * SECOND, "the move took {took:?}");
    crate::objects::eventually("the message has started", async || jobs.done() == 2).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hold_waits_for_a_late_send_behind_its_gate() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { dave, jobs, alices, gated, .. } = &stage;
    let late = async {
        let stuck = alices.as_cap().pause();
        dave.host(Worker::default()).find(100, gated).oneway().work(0, Bytes::new())?;
        sleep(12 * SECOND).await;
        drop(stuck);
        Ok(())
    };
    stage.move_carol(late).await?;
    crate::objects::eventually("the message has started", async || jobs.done() == 2).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_hold_waits_for_a_late_send_behind_a_gate_that_it_has_only_just_lent() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { it, carol, dave, .. } = &stage;
    let (erin, jobs) = (it.network.peer().await, Worker::default());
    let erins = erin.host(jobs.clone());
    let cupboard = carol.host(Cupboard(give(&erin, &erins, carol).await?));
    let grant = carol.mint_for(&cupboard, "other").outright().await?;
    let cupboard = dave.open::<Cupboard>(grant.ticket()).await?;
    let late = async {
        sleep(SECOND / 2).await;
        let stuck = erins.as_cap().pause();
        dave.host(Worker::default()).find(100, cupboard.take()).oneway().work(0, Bytes::new())?;
        sleep(12 * SECOND).await;
        drop(stuck);
        Ok(())
    };
    tokio::try_join!(stage.move_carol(async { Ok(()) }), late)?;
    crate::objects::eventually("the message has started", async || jobs.done() == 1).await;
    Ok(())
}

/// Its holder has said that it is done, and its object is idle whenever it looks.
#[tokio::test(start_paused = true)]
async fn a_hold_waits_for_late_sends_that_have_yet_to_be_written() -> Result<()> {
    let stage = Stage::new().await?;
    let Stage { it, dave, jobs, gated, .. } = &stage;
    let late = async {
        it.network.mute(&it.alice, dave);
        let found = dave.host(Worker::default()).find(100, gated).into_ref();
        (0..12).try_for_each(|_| found.oneway().work(0, Bytes::from(vec![0; 1 << 20])))?;
        sleep(2 * SECOND).await;
        it.network.heal();
        Ok(())
    };
    stage.move_carol(late).await?;
    crate::objects::eventually("they have started", async || jobs.done() == 13).await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_for_no_message_to_a_holders_stuck_object_that_is_behind_none_of_its_gates() -> Result<()>
{
    let Stage { it, carol, dave, .. } = &Stage::new().await?;
    let other = it.alice.host(Worker::default());
    let (daves, _stuck) = (give(&it.alice, &other, dave).await?, other.as_cap().pause());
    daves.oneway().work(0, Bytes::new())?;
    tokio::time::timeout(SECOND, it.send(carol, 1)).await.expect("it ends").map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_stuck_object_behind_a_gate_keeps_only_its_own_senders_shut() -> Result<()> {
    let Stage { it, carol, jobs, alices, gated, .. } = &Stage::new().await?;
    let (direct, stuck) =
        (give(carol, &carol.host(Worker::default()), &it.alice).await?, alices.as_cap().pause());
    gated.oneway().work(0, Bytes::new())?;
    let sending = async {
        sleep(5 * SECOND).await;
        for _ in 0..30 {
            direct.oneway().work(0, Bytes::new())?;
            assert!(gated.oneway().work(0, Bytes::new()).is_err());
            sleep(SECOND).await;
        }
        drop(stuck);
        Ok(())
    };
    tokio::try_join!(it.send(carol, 1), sending)?;
    assert_eq!(jobs.done(), 2);
    Ok(())
}
