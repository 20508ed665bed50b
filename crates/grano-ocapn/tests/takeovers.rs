//! A foreign peer's reference keeps its object, whatever becomes of the ledger.

mod support;

use grano::{Contact, Node, Ref};
use grano_ocapn::{Config, Ocapn};
use support::{Doc, Party, eventually, listening};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_that_was_minted_in_hand_lives_on_for_a_foreign_holder() -> grano::Result<()> {
    let (network, folder) = (grano::testing::Network::new(), tempfile::tempdir().unwrap());
    let keys = [(); 3].map(|()| network.key());
    let contact = |index: usize| Contact { key: keys[index].public(), hints: Vec::new() };
    let builder = |index: usize| {
        Node::builder()
            .data_dir(folder.path().join(index.to_string()))
            .key(keys[index].clone())
            .restore(|_| Ok(Doc::default()))
            .allow_copies::<Doc>()
    };
    let home = network.node(builder(0).keepers([contact(1), contact(2)])).await?;
    let mut keepers = Vec::new();
    for index in [1, 2] {
        keepers.push(network.node(builder(index).keeps_for([contact(0)])).await?);
    }
    let ledger = |node: &Node| node.ledger_status().into_iter().find(|it| it.home == contact(0).key);
    eventually("the keepers are in step", || {
        keepers.iter().all(|it| ledger(it).is_some_and(|it| it.is_in_step))
    })
    .await;

    // The endpoint's own peer hosts it, so no other peer of the node ever has it.
    let carol = home.peer("carol").await?;
    let (ocapn, doc) = (Ocapn::start(&carol, listening()).await.unwrap(), carol.host(Doc::default()));
    let grant = carol.mint_for(&doc, "plan").outright().await?;
    let alice = Party::with(Node::builder().temporary(), Config::default()).await;
    let held: Ref<Doc> = alice.ocapn.open(&ocapn.publish(&doc)).await?;
    held.append("before").await?;

    home.drain().await?;
    eventually("a keeper serves", || keepers.iter().any(|it| ledger(it).is_some_and(|it| it.is_serving)))
        .await;
    home.undrain();
    eventually("the home serves", || ledger(&home).is_some_and(|it| it.is_serving)).await;
    carol.open::<Doc>(grant.ticket()).read().await?;
    assert_eq!(held.read().await?, ["before"]);
    Ok(())
}
