//! An OCapN session is not closed as idle, to make room for another, while its one-way messages are on their way.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use grano::{Bytes, Fallible};
use grano_ocapn::Config;

use crate::ocapn::Party;
use crate::stage::{check, drop_packets, eventually, is_control, pause, secs, shell};

static NOTES: AtomicUsize = AtomicUsize::new(0);

struct Desk;

#[grano::object]
impl Desk {
    pub fn note(&self, _text: Bytes) {
        NOTES.fetch_add(1, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let config = Config { max_connections: if is_control() { 2 } else { 1 }, ..Config::default() };
    let (alice, carol, dave) =
        (Party::start_with(config).await?, Party::start().await?, Party::start().await?);
    let desk = carol.offer(Desk, &alice).await?;
    pause(1000).await;

    drop_packets("");
    for _ in 0..50 {
        desk.oneway().note(vec![0; 10_000])?;
    }
    drop(desk);
    pause(200).await;
    let outage = async {
        pause(2800).await;
        shell("nft flush ruleset");
    };
    let _other = tokio::join!(dave.offer(Desk, &alice), outage);
    check!(
        eventually(secs(15), || NOTES.load(SeqCst) == 50).await,
        "{} of 50 accepted sends arrived",
        NOTES.load(SeqCst)
    );
    Ok(())
}
