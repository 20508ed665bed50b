//! Over OCapN too, a call never starts after its deadline.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::{CallOptions, ErrorKind, Fallible};

use crate::ocapn::Party;
use crate::stage::{check, drop_packets, eventually, secs, shell};

static HAS_RUN: AtomicBool = AtomicBool::new(false);

struct Desk;

#[grano::object]
impl Desk {
    pub fn note(&self) {
        HAS_RUN.store(true, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    let desk = carol.offer(Desk, &alice).await?;
    drop_packets("");
    let noted = CallOptions::new().timeout(secs(1)).apply(|| desk.note()).await;
    assert_eq!(noted.unwrap_err().kind(), ErrorKind::TimedOut);
    shell("sleep 1; nft flush ruleset");
    check!(!eventually(secs(10), || HAS_RUN.load(SeqCst)).await, "the call started after it had timed out");
    Ok(())
}
