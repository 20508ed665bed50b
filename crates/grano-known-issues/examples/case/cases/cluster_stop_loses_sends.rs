//! A stop of the whole cluster delivers each one-way message that was accepted, also on a reference that follows.

use futures_util::future::join_all;
use grano::{Fallible, Node, Ref};

use crate::ring::Ring;
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let ring = Ring::start(!is_control()).await?;
    let sending = async {
        while ring.tally.oneway().add().is_ok() {
            pause(20).await;
        }
    };
    tokio::join!(join_all(ring.nodes.iter().map(Node::shutdown)), sending);
    let lost = Ref::broken(&ring.tally).await.lost().total();
    check!(lost == 0, "{lost} one-way messages were accepted and lost");
    Ok(())
}
