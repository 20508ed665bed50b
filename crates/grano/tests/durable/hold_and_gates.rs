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
