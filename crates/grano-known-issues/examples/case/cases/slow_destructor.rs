//! One object's slow `Drop` delays neither the freeing nor the reopening of others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use grano::{Fallible, Node};

use crate::stage::{check, eventually, home_with, pause, secs, site};

struct Volume {
    is_slow: bool,
    is_closing: Arc<AtomicBool>,
}

impl Drop for Volume {
    fn drop(&mut self) {
        if self.is_slow {
            self.is_closing.store(true, SeqCst);
            std::thread::sleep(secs(8));
        }
    }
}

#[grano::object]
impl Volume {
    pub fn ping(&self) {}
}

pub async fn run() -> Fallible<()> {
    let is_closing = Arc::<AtomicBool>::default();
    let flag = is_closing.clone();
    let load = move |key: &str| Ok(Volume { is_slow: key == "4", is_closing: flag.clone() });
    let ((_c, carol), (_a, alice)) = (home_with(Node::builder().restore(load)).await?, site().await?);
    let (mut tickets, mut volumes) = (Vec::new(), Vec::new());
    for key in 0..9 {
        let ticket = carol.mint::<Volume>(&key.to_string()).await?.into_ticket();
        volumes.push(alice.open::<Volume>(&ticket).await?);
        tickets.push(ticket);
    }
    pause(300).await;
    drop(volumes);
    assert!(eventually(secs(10), || is_closing.load(SeqCst)).await);

    tickets.remove(4);
    for ticket in &tickets {
        let asked = Instant::now();
        alice.open::<Volume>(ticket).ping().await?;
        check!(asked.elapsed() < secs(2), "opening a quick volume took {:.1?}", asked.elapsed());
    }
    Ok(())
}
