//! `shutdown()` delivers a send on a ticket of its own node, also if the object's restore takes 6 s.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::{Fallible, Node};

use crate::stage::{check, home_with, is_control, pause};

static IS_WRITTEN: AtomicBool = AtomicBool::new(false);

struct Journal;

#[grano::object]
impl Journal {
    pub fn write(&self) {
        IS_WRITTEN.store(true, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let restore = |_, _| async {
        pause(if is_control() { 300 } else { 6000 }).await;
        Ok(Journal)
    };
    let (node, carol) = home_with(Node::builder().restore_with(restore)).await?;
    carol.open::<Journal>(carol.mint::<Journal>("today").await?.ticket()).oneway().write()?;
    node.shutdown().await;
    check!(IS_WRITTEN.load(SeqCst), "an accepted send was lost");
    Ok(())
}
