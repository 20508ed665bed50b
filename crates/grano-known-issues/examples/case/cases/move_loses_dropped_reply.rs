//! A move loses no call of a saved method's whose reply is dropped.
//!
//! Bob's teller makes one on a plain reference during the hold, and the cut comes while it is on its way.

use grano::testing::{Network, give};
use grano::{Fallible, Node, Ref};

use crate::forwards::{Doc, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

#[derive(Default, grano::Data)]
struct Teller(u64);

#[grano::object]
impl Teller {
    pub fn tell(&mut self, doc: Ref<Doc>) {
        self.0 += 1;
        drop(doc.append(self.0, 0));
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, bobs) =
        (pair(&network).await?, network.node(Node::builder().temporary().saved::<Teller>()).await?);
    let (carol, bob) = (nodes[0].peer("carol").await?, bobs.peer("bob").await?);
    let teller = bob.create("teller", Teller::default()).await?;
    let doc = give(&carol, &carol.host(Doc), &bob).await?;
    let _keeps_hold = offer(&carol, Doc, &bob).await?.append(0, 3_000);
    pause(200).await;

    let (moved, told) = tokio::join!(nodes[0].move_peer(&carol, nodes[1].key()), async {
        pause(1_500).await;
        if !is_control() {
            network.mute(&bob, &carol);
        }
        teller.tell(&doc).await
    });
    network.heal();
    moved.and(told)?;
    pause(5_000).await;
    check!(lines().contains(&1), "the move lost the call");
    Ok(())
}
