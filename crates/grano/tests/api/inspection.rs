//! Looking inside objects, as reports on retention do, while their methods run.

use std::sync::Barrier;

use grano::{Node, Trace, Tracer};
use grano_vat::untyped::AsCap;
use tokio::time::timeout;

use crate::support::PATIENCE;

static INSIDE: Barrier = Barrier::new(2);

/// Keeps the thread named `inspector` inside it between two meetings.
struct Slow(u32);

impl Trace for Slow {
    // Keeps the cycle collector away, whose own visit would wake the write.
    const PLAIN: bool = true;

    fn trace(&self, _: &mut Tracer<'_>) {
        if std::thread::current().name() == Some("inspector") {
            INSIDE.wait();
            INSIDE.wait();
        }
    }
}

#[grano::object]
impl Slow {
    pub fn bump(&mut self) -> u32 {
        self.0 += 1;
        self.0
    }
}

#[tokio::test]
async fn a_write_that_met_an_inspection_runs_after_it() -> grano::Result<()> {
    let node = Node::builder().threads(1).start().await?;
    let peer = node.transient_peer();
    let (slow, other) = (peer.host(Slow(0)), peer.host(Slow(0)));
    let cap = slow.as_cap().clone();
    let inspect = move || cap.inspect().unwrap();
    let inspector = std::thread::Builder::new().name("inspector".into()).spawn(inspect).unwrap();

    INSIDE.wait();
    let write = slow.bump();
    // One worker takes them in order, so the first has now met the lock.
    other.bump().await?;
    INSIDE.wait();
    inspector.join().unwrap();
    assert_eq!(timeout(PATIENCE, write).await.expect("the write was never woken")?, 1);
    Ok(())
}
