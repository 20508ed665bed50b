//! What membranes cost: calls behind chains of re-shares, and revoking a grant with a million references behind it.
//!
//! All nodes are in this process, and costs are its processor time. Run it with
//! `cargo run --release --example membrane_speed`.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use grano::testing::give;
use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket};
use rustix::time::{ClockId, clock_gettime};

const IN_FLIGHT: usize = 500;
const ROUNDS: usize = 400;
const REFERENCES: usize = 1_000_000;

struct Thing;

#[grano::object]
impl Thing {
    pub fn touch(&self) {}

    pub fn create(&self) -> Ref<Thing> {
        Ref::new(Thing)
    }

    pub fn reflect(&self, thing: Ref<Thing>) -> Ref<Thing> {
        thing
    }

    pub async fn share(&self) -> Result<Ticket> {
        Ok(Peer::current()
            .expect("a method runs as its peer")
            .mint::<Thing>("thing")
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

async fn micros_each<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<f64> {
    let start = processor_time();
    for _ in 0..ROUNDS {
        try_join_all((0..IN_FLIGHT).map(|_| call())).await?;
    }
    Ok((processor_time() - start).as_secs_f64() * 1e6 / (ROUNDS * IN_FLIGHT) as f64)
}

async fn report(what: &str, thing: &Ref<Thing>) -> Result<()> {
    let (call, create) = (micros_each(|| thing.touch()).await?, micros_each(|| thing.create()).await?);
    println!("{what:32} call {call:5.2} µs, create {create:5.2} µs");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let node =
        Node::builder().temporary().threads(1).restore(|_: &str| Ok(Thing)).listen("127.0.0.1:0").await?;
    let (carol, bobs_node) = (node.peer("carol").await?, Node::builder().threads(1).start().await?);
    let bob = bobs_node.transient_peer();

    let inbox = carol.mint::<Thing>("thing").first_contact().outright().await?;
    report("no gate", &bob.open::<Thing>(inbox.ticket()).create().await?).await?;
    let grant = carol.mint::<Thing>("thing").outright().await?;
    let first = bob.open::<Thing>(grant.ticket()).await?;
    report("one grant", &first.create().await?).await?;
    let mut last = first.clone();
    for _ in 0..100 {
        last = bob.open(&last.share().await?).await?;
    }
    report("100 re-shares", &last.create().await?).await?;
    let daves_node = Node::builder().threads(1).listen("127.0.0.1:0").await?;
    let dave = daves_node.transient_peer();
    let daves = give(&dave, &dave.host(Thing), &bob).await?;
    report("another node's object", &daves).await?;
    report("the same, through the grant", &first.reflect(daves).await?).await?;

    let mut held = Vec::with_capacity(REFERENCES);
    while held.len() < REFERENCES {
        held.extend(try_join_all((0..IN_FLIGHT).map(|_| last.create())).await?);
    }
    let start = Instant::now();
    carol.revoke(grant.id()).await?;
    println!(
        "revoking the first grant, with {REFERENCES} references behind the last: {:.1?}",
        start.elapsed()
    );
    for thing in held.iter().step_by(1000) {
        assert_eq!(thing.touch().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
    tokio::join!(bobs_node.close(), daves_node.close(), node.close());
    Ok(())
}
