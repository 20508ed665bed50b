//! A hold does not wait for a leaving tenant's messages on promises that are waiting for the hold.

use std::cell::Cell;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Bytes, Node, Ref, Result, Trace};
use grano_vat::untyped::Raw;
use tokio::time::{sleep, timeout};

use crate::drains::Worker;
use crate::stopping::guest_of;

#[derive(Trace)]
struct Agency {
    asks: Ref<Worker>,
    own: Ref<Worker>,
}

#[grano::object]
impl Agency {
    pub async fn hire(&self) -> Result<Ref<Worker>> {
        self.asks.work(0, Bytes::new()).await?;
        Ok(self.own.clone())
    }
}

#[tokio::test(start_paused = true)]
async fn a_leaving_tenant_that_keeps_sending_on_answers_which_need_its_own_objects_spoils_no_hold()
-> Result<()> {
    let (network, worker) = (Network::new(), Worker::default());
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let (carol, finish_work) = guest_of(&node);
    let asks = give(&carol, &carol.host(Worker::default()), &alice).await?;
    let busy = give(&carol, &carol.host(Worker::default()), &alice).await?;
    let agency = give(&alice, &alice.host(Agency { asks, own: alice.host(worker.clone()) }), &carol).await?;
    let _keeps_hold = busy.find(700, &busy);
    let accepted = Cell::new(0);
    let sending = async {
        loop {
            let sent = carol.raw().enter(|| agency.hire().oneway().work(0, Bytes::new()));
            accepted.set(accepted.get() + u32::from(sent.is_ok()));
            sleep(Duration::from_millis(73)).await;
        }
    };
    tokio::select! {
        biased;
        () = sending => {}
        moved = timeout(Duration::from_secs(2), finish_work()) => moved.expect("its first hold cuts"),
    }
    assert!(worker.done() == accepted.get() && accepted.get() > 0);
    Ok(())
}
