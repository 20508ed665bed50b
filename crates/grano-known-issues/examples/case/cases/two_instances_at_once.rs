//! A key has one instance at a time, also if that was given to `mint_for` and another peer has a plain reference to it.

use std::sync::Arc;

use grano::testing::{Network, give};
use grano::{Contact, Fallible, Node};

use crate::stage::{check, eventually, is_control, secs};

/// Each instance has a copy of the count.
struct Note(Arc<()>);

#[grano::object]
impl Note {
    pub fn instances(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub async fn run() -> Fallible<()> {
    let (network, count) = (Network::seeded(1), Arc::new(()));
    let keys = [(); 3].map(|()| network.key());
    let contact = |index: usize| Contact { key: keys[index].public(), hints: vec!["test.invalid:1".into()] };
    let builder = |index: usize| Node::builder().key(keys[index].clone()).data_dir(index.to_string());
    let note = Note(count.clone());
    let home = builder(0).keepers([contact(1), contact(2)]).restore(move |_| Ok(Note(count.clone())));
    let (home, mut keepers) = (network.node(home).await?, Vec::new());
    for index in [1, 2] {
        keepers.push(network.node(builder(index).keeps_for([contact(0)])).await?);
    }
    let ledger = |node: &Node| node.ledger_status().into_iter().find(|it| it.home == keys[0].public());
    let serves = |node: &Node| ledger(node).is_some_and(|it| it.is_serving);
    assert!(
        eventually(secs(40), || keepers.iter().all(|it| ledger(it).is_some_and(|it| it.is_in_step))).await
    );

    let (carol, alice) = (home.peer("carol").await?, network.peer().await);
    let note = carol.host(note);
    let grant = carol.mint_for(&note, "plan").outright().await?;
    let _held = if is_control() { None } else { Some(give(&carol, &note, &alice).await?) };
    home.drain().await?;
    assert!(eventually(secs(40), || keepers.iter().any(serves)).await);
    home.undrain();
    assert!(eventually(secs(40), || serves(&home)).await);

    check!(
        alice.open::<Note>(grant.ticket()).instances().await? == 1,
        "its node has two instances of one object"
    );
    Ok(())
}
