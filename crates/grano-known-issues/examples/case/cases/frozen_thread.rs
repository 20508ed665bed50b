//! No method starts after its caller has seen a break, also if the host's thread stalls just before it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::{Fallible, Node};
use serde::{Deserialize, Deserializer, Serialize};

use crate::stage::{check, drop_packets, eventually, is_control, offer, secs, site_with};

static IS_FROZEN: AtomicBool = AtomicBool::new(false);
static HAS_STARTED: AtomicBool = AtomicBool::new(false);

/// Reading it stands for a freeze of the thread.
#[derive(Serialize)]
struct Freeze;

impl<'de> Deserialize<'de> for Freeze {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        IS_FROZEN.store(true, SeqCst);
        std::thread::sleep(secs(if is_control() { 0 } else { 8 }));
        <()>::deserialize(from).map(|()| Self)
    }
}

struct Doc;

#[grano::object]
impl Doc {
    pub fn append(&mut self, _line: Freeze) {
        HAS_STARTED.store(true, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let site = || site_with(Node::builder().lease(secs(3)));
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let doc = offer(&carol, Doc, &alice).await?;
    doc.oneway().append(Freeze)?;
    assert!(eventually(secs(10), || IS_FROZEN.load(SeqCst)).await);
    drop_packets("");
    doc.broken().await;
    let is_late = !HAS_STARTED.load(SeqCst) && eventually(secs(10), || HAS_STARTED.load(SeqCst)).await;
    check!(!is_late, "the method started after its caller had seen the break");
    Ok(())
}
