//! A `&self` method's panic leaves no trace in an `Unsaved` field.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use grano::testing::Network;
use grano::{Fallible, Node, Unsaved};

use crate::stage::check;

#[derive(Default, grano::Data)]
struct Desk {
    visits: Unsaved<AtomicU32>,
}

#[grano::object]
impl Desk {
    pub fn visit(&self, panics: bool) -> u32 {
        let earlier = self.visits.fetch_add(1, Relaxed);
        assert!(!panics, "as asked");
        earlier
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().temporary().saved::<Desk>()).await?;
    let carol = node.peer("carol").await?;
    let desk = carol.create("it", Desk::default()).await?;
    assert!(desk.visit(true).await.is_err());
    check!(desk.visit(false).await? == 0, "the visit has outlasted its panic");
    Ok(())
}
