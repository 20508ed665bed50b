//! A move is quick, though its tenant's one-way jobs each wait for a reference that follows to be handed on.

use grano::testing::give;
use grano::{Fallible, Ref, Result, Trace};
use tokio::time::Instant;

use crate::ring::{Ring, Tally};
use crate::stage::{check, is_control, pause, secs};

/// Hands a tally on to the next, if there is one.
#[derive(Trace)]
struct Clerk(Option<Ref<Clerk>>);

#[grano::object]
impl Clerk {
    pub async fn count(&self, tally: Ref<Tally>) -> Result<()> {
        match &self.0 {
            Some(next) => next.count(tally).await,
            None => tally.add().await,
        }
    }
}

#[derive(Trace)]
struct Desk(Ref<Tally>, Ref<Clerk>);

#[grano::object]
impl Desk {
    pub async fn work(&self) -> Result<()> {
        pause(150).await;
        self.1.count(&self.0).await
    }
}

pub async fn run() -> Fallible<()> {
    let ring = Ring::start().await?;
    let carol = ring.nodes[0].peer("carol").await?;
    let (bob, dave) = (ring.nodes[1].transient_peer(), ring.nodes[2].transient_peer());
    let daves = give(&dave, &dave.host(Clerk(None)), &bob).await?;
    let bobs = give(&bob, &bob.host(Clerk((!is_control()).then_some(daves))), &carol).await?;
    let tally = carol.open::<Tally>(carol.mint::<Tally>("tally").outright().await?.ticket()).await?;
    let desk = give(&carol, &carol.host(Desk(tally, bobs)), &ring.alice).await?;
    let sending = async {
        loop {
            let _ = desk.oneway().work();
            pause(50).await;
        }
    };
    let moving = async {
        pause(1_000).await;
        let began = Instant::now();
        ring.nodes[0].drain().await.map(|()| began.elapsed())
    };
    let took = tokio::select! { biased; took = moving => took?, () = sending => unreachable!() };
    check!(took < secs(2), "the move waited for itself: {took:?}");
    Ok(())
}
