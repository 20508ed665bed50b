//! A sender who has been refused can still learn that her accepted messages have started.

use std::time::Instant;

use grano::{Fallible, Ref};

use crate::stage::{Worker, check, is_control, offer, pause, secs, site};

pub async fn run() -> Fallible<()> {
    let ((_host, carol), (_holder, alice)) = (site().await?, site().await?);
    let (worker, began) = (offer(&carol, Worker, &alice).await?, Instant::now());
    while (0..500).all(|_| worker.oneway().work().is_ok()) && !is_control() {
        assert!(began.elapsed() < secs(20), "the flood was never refused");
        pause(4).await;
    }
    let flushed = Ref::flush(&worker).await;
    check!(flushed.is_ok(), "the flush failed: {:?}", flushed.map_err(|it| it.kind()));
    Ok(())
}
