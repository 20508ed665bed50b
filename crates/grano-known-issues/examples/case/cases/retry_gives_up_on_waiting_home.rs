//! `retry` outlasts a home's wait for its keepers, also once its object has been loaded only for reading.

use grano::testing::Network;
use grano::{Contact, Fallible, Node, SecretKey};

use crate::pages::{Page, make};
use crate::stage::{check, eventually, is_control, pause, secs};

pub async fn run() -> Fallible<()> {
    let (network, key) = (Network::new(), |seed| SecretKey::from_seed([seed; 32]));
    let contact = |seed| Contact { key: key(seed).public(), hints: vec!["test.invalid:1".into()] };
    let member =
        |seed| Node::builder().saved::<Page>().data_dir(format!("data{seed}")).key(key(seed)).takeover(false);
    let nodes = [
        network.node(member(0).keepers([1, 2].map(contact))).await?,
        network.node(member(1).keeps_for([contact(0)])).await?,
        network.node(member(2).keeps_for([contact(0)])).await?,
    ];
    let (carol, alice) = (nodes[0].peer("carol").await?, network.peer().await);
    let ticket = make(&carol, "plan").await?;
    let copies = || nodes.iter().flat_map(|node| node.ledger_status());
    let in_step = || copies().filter(|it| it.home == nodes[0].key() && it.is_in_step).count();
    assert!(eventually(secs(30), || in_step() == 3).await);
    let page = carol.load::<Page>("plan").await?;

    nodes[1..].iter().for_each(|keeper| network.cut(&nodes[0], keeper));
    let _waiting = page.add("first");
    if !is_control() {
        // A save that is too large unloads the object at once, as giving up on the first would after 30 s.
        let _refused = page.add("x".repeat(9 << 20));
        page.broken().await;
    }
    let healing = async {
        pause(15_000).await;
        network.heal();
    };
    let (outcome, ()) = tokio::join!(grano::retry(|| alice.open::<Page>(&ticket).add("second")), healing);
    check!(outcome.is_ok(), "the retry gave up with {outcome:?}");
    Ok(())
}
