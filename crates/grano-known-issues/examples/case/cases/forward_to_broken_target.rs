//! A one-way message that a facet forwards arrives, or its sender can tell that it may not have.

use grano::testing::{Network, give};
use grano::{Fallible, Forward, Ref, Trace};

use crate::stage::{check, is_control, pause};

#[derive(Trace)]
struct Tally(u32);

#[grano::object]
impl Tally {
    pub fn add(&mut self) {
        self.0 += 1;
    }

    pub fn count(&self) -> u32 {
        self.0
    }
}

#[derive(Trace)]
struct Adder(Ref<Tally>);

#[grano::object]
impl Adder {
    pub fn add(&self) -> Forward<()> {
        self.0.forward().add()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, network.peer().await);
    let tally = dave.host(Tally(0));
    let adder = give(&carol, &carol.host(Adder(give(&dave, &tally, &carol).await?)), &alice).await?;
    if !is_control() {
        network.cut(&carol, &dave);
        pause(120_000).await;
        network.heal();
    }

    let is_sent = (0..10).all(|_| adder.oneway().add().is_ok()) && Ref::flush(&adder).await.is_ok();
    pause(120_000).await;
    let (is_unaware, count) = (is_sent && Ref::flush(&adder).await.is_ok(), tally.count().await?);
    check!(count == 10 || !is_unaware, "the flush succeeded, and {count} of 10 messages arrived");
    Ok(())
}
