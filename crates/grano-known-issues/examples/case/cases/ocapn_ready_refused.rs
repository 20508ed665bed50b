//! Over OCapN too, a sender that waits for `ready()` is only slowed by a slow path.

use grano::{Bytes, ErrorKind, Fallible};
use tokio::time::Instant;

use crate::ocapn::Party;
use crate::stage::{check, is_control, pause, secs, shell};

struct Desk;

#[grano::object]
impl Desk {
    pub fn note(&self, _text: Bytes) {}
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    if !is_control() {
        shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 2mbit burst 16k latency 100ms");
    }
    let (desk, began, mut calls) = (carol.offer(Desk, &alice).await?, Instant::now(), Vec::new());
    while began.elapsed() < secs(6) {
        desk.ready().await;
        calls.push(desk.note(vec![0; 4000]));
        pause(1).await;
    }
    for call in calls {
        if let Err(error) = call.await {
            check!(error.kind() != ErrorKind::Overloaded, "a call after `ready()` was refused: {error}");
            return Err(error.into());
        }
    }
    Ok(())
}
