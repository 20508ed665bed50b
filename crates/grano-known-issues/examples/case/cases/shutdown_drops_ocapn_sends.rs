//! A clean stop first delivers the one-way messages that were accepted for an OCapN object.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use grano::Fallible;

use crate::ocapn::Party;
use crate::stage::{check, eventually, is_control, pause, secs};

static NOTES: AtomicUsize = AtomicUsize::new(0);

struct Desk;

#[grano::object]
impl Desk {
    pub fn note(&self) {
        NOTES.fetch_add(1, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let (alice, carol) = (Party::start().await?, Party::start().await?);
    let desk = carol.offer(Desk, &alice).await?;
    let accepted = (0..1000).filter(|_| desk.oneway().note().is_ok()).count();
    if is_control() {
        pause(3000).await;
    }
    alice.ocapn.shutdown().await;
    let is_whole = eventually(secs(5), || NOTES.load(SeqCst) == accepted).await;
    check!(is_whole, "{} of {accepted} accepted sends arrived", NOTES.load(SeqCst));
    Ok(())
}
