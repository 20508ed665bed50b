//! A program that cannot load what an earlier one saved says so.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::try_join_all;
use grano::testing::Network;
use grano::{LoadFailure, Node, NodeBuilder, Peer, Result, Savable};
use tokio::time::timeout;

use crate::objects::eventually;
use crate::sites::Site;

macro_rules! version {
    ($module:ident, $count:ty) => {
        mod $module {
            #[derive(grano::Data)]
            pub struct Counter {
                /// The ledger cannot see that this has changed, so the program starts.
                #[data(serde)]
                pub count: $count,
            }

            #[grano::object]
            impl Counter {}
        }
    };
}

version!(wide, u32);
version!(narrow, u8);

async fn failures_of(node: &Node) -> Result<Vec<String>> {
    node.peers().await?;
    eventually("the first look is over", async || !node.load_check().is_pending).await;
    let describe = |LoadFailure { peer, object, .. }| format!("{peer}: {object}");
    Ok(node.load_check().failures.into_iter().map(describe).collect())
}

async fn await_failures(node: &Node, count: usize) {
    eventually("the check finds them", async || node.load_check().failures.len() == count).await;
}

#[tokio::test]
async fn objects_that_do_not_load_are_found_without_an_open() -> Result<()> {
    let site = Site::new();
    let start = async |builder: NodeBuilder| builder.threads(2).data_dir(site.data()).start().await;
    let node = start(site.builder().saved::<wide::Counter>()).await?;
    let (carol, dave) = (node.peer("carol").await?, node.peer("dave").await?);
    for count in 244..258 {
        carol.create(&count.to_string(), wide::Counter { count }).await?;
    }
    carol.create("shelf", crate::objects::Shelf::default()).await?;
    dave.create("large", wide::Counter { count: 1000 }).await?;
    dave.create("deleted", wide::Counter { count: 1000 }).await?;
    dave.delete::<wide::Counter>("deleted").await?;
    node.close().await;

    let node = start(site.builder().saved::<narrow::Counter>()).await?;
    await_failures(&node, 3).await;
    let expected = [r#"carol: Counter "256""#, r#"carol: Counter "257""#, r#"dave: Counter "large""#];
    assert_eq!(failures_of(&node).await?, expected);
    node.peer("carol").await?.delete::<narrow::Counter>("256").await?;
    node.remove_peer("dave").await?;
    assert_eq!(failures_of(&node).await?, [expected[1]]);
    node.close().await;

    // As when a type has been renamed.
    let node = start(Node::builder().key(site.key()).saved::<wide::Counter>()).await?;
    await_failures(&node, 1).await;
    assert_eq!(failures_of(&node).await?, [r#"carol: Shelf "shelf""#]);
    node.close().await;

    let node = start(site.builder().saved::<wide::Counter>()).await?;
    assert!(failures_of(&node).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn the_check_does_not_pass_while_more_than_it_listed_cannot_load() -> Result<()> {
    let site = Site::new();
    let start = async |builder: NodeBuilder| builder.threads(2).data_dir(site.data()).start().await;
    let node = start(site.builder().saved::<wide::Counter>()).await?;
    for count in 300..325 {
        node.peer("carol").await?.create(&count.to_string(), wide::Counter { count }).await?;
    }
    node.close().await;

    let node = start(site.builder().saved::<narrow::Counter>()).await?;
    let carol = node.peer("carol").await?;
    await_failures(&node, 10).await;
    for count in 300..325 {
        let check = node.load_check();
        assert!(check.is_pending || !check.failures.is_empty(), "it passed before {count} was deleted");
        carol.delete::<narrow::Counter>(&count.to_string()).await?;
    }
    eventually("the check passes", async || failures_of(&node).await.unwrap().is_empty()).await;
    Ok(())
}

mod numbered {
    #[derive(grano::Data)]
    pub struct Door {
        pub number: u32,
    }

    #[grano::object]
    impl Door {}
}

mod labelled {
    #[derive(grano::Data)]
    pub struct Door {
        number: u32,
        label: Option<String>,
    }

    #[grano::object]
    impl Door {
        pub fn new() -> Self {
            Self { number: 0, label: None }
        }

        pub fn number(&self) -> u32 {
            self.number
        }
    }
}

mod serial {
    #[derive(grano::Data)]
    #[data(version = 2, since = 1)]
    pub struct Door {
        number: u32,
        label: Option<String>,
        #[serde(default = "rand::random")]
        serial: u64,
    }

    #[grano::object]
    impl Door {
        pub fn new(serial: u64) -> Self {
            Self { number: 0, label: None, serial }
        }

        pub fn serial(&self) -> u64 {
            self.serial
        }
    }
}

/// A home that serves without its keepers, and those.
async fn members<O: Savable>(network: &Network, sites: &[Site; 3]) -> Result<(Vec<Node>, Peer)> {
    let mut nodes = Vec::new();
    for (index, site) in sites.iter().enumerate() {
        let builder = Node::builder().key(site.key()).data_dir(site.data()).takeover(false).saved::<O>();
        let builder = match index {
            0 => builder.keepers(sites[1..].iter().map(Site::contact)),
            _ => builder.keeps_for([sites[0].contact()]),
        };
        nodes.push(network.node(builder).await?);
    }
    let carol = nodes[0].peer("carol").await?;
    Ok((nodes, carol))
}

async fn close(nodes: Vec<Node>) {
    futures_util::future::join_all(nodes.iter().map(Node::close)).await;
}

#[tokio::test]
async fn without_its_keepers_a_home_reads_an_object_unless_that_must_be_migrated() -> Result<()> {
    let sites = [(); 3].map(|()| Site::new());
    let (nodes, carol) = members::<numbered::Door>(&Network::new(), &sites).await?;
    carol.create("it", numbered::Door { number: 7 }).await?;
    close(nodes).await;

    let network = Network::new();
    let (nodes, carol) = members::<labelled::Door>(&network, &sites).await?;
    nodes[1..].iter().for_each(|keeper| network.cut(&nodes[0], keeper));
    assert_eq!(carol.load::<labelled::Door>("it").await?.number().await?, 7);
    network.heal();
    // The background would otherwise migrate the one object before the keepers can be cut off.
    try_join_all((0..2000).map(async |key| carol.create(&format!("a{key}"), labelled::Door::new()).await))
        .await?;
    close(nodes).await;

    let network = Network::new();
    let (nodes, carol) = members::<serial::Door>(&network, &sites).await?;
    nodes[1..].iter().for_each(|keeper| network.cut(&nodes[0], keeper));
    let mut serial = pin!(async { carol.load::<serial::Door>("it").await?.serial().await });
    assert!(timeout(Duration::from_secs(3), &mut serial).await.is_err(), "it showed what is not saved");
    network.heal();
    let serial = serial.await?;
    close(nodes).await;

    let (_nodes, carol) = members::<serial::Door>(&Network::new(), &sites).await?;
    assert_eq!(carol.load::<serial::Door>("it").await?.serial().await?, serial);
    Ok(())
}

#[tokio::test]
async fn an_older_keeper_keeps_a_newer_version_and_does_not_serve_it() -> Result<()> {
    let (network, sites, mut nodes) = (Network::new(), [(); 3].map(|()| Site::new()), Vec::new());
    for (index, site) in sites.iter().enumerate() {
        let builder = Node::builder().key(site.key()).data_dir(site.data());
        let builder = match index {
            0 => builder.saved::<serial::Door>().keepers(sites[1..].iter().map(Site::contact)),
            _ => builder.saved::<labelled::Door>().keeps_for([sites[0].contact()]),
        };
        nodes.push(network.node(builder).await?);
    }
    let carol = nodes[0].peer("carol").await?;
    carol.create("it", serial::Door::new(5)).await?;
    let ticket = carol.mint::<serial::Door>("it").outright().await?.into_ticket();
    eventually("a keeper takes over", async || nodes[0].drain().await.is_ok()).await;
    let error = network.peer().await.open::<serial::Door>(&ticket).await.unwrap_err();
    assert!(error.message().contains("it is stored at version 2"), "{error}");
    assert!(nodes.iter().any(|node| !node.load_check().failures.is_empty()));

    nodes[0].undrain();
    eventually("the home serves", async || nodes[0].ledger_status()[0].is_serving).await;
    assert_eq!(network.peer().await.open::<serial::Door>(&ticket).serial().await?, 5);
    Ok(())
}

macro_rules! release {
    ($module:ident, $version:tt) => {
        mod $module {
            #[derive(grano::Data)]
            #[data(version = $version, since = 1)]
            pub struct Savings {
                pub amount: u64,
            }

            #[grano::object]
            impl Savings {
                pub fn add(&mut self) -> u64 {
                    self.amount += 1;
                    self.amount
                }
            }
        }
    };
}

release!(older, 1);
release!(newer, 2);

#[tokio::test]
async fn a_keeper_that_has_migrated_a_ledger_serves_it_until_the_home_is_upgraded() -> Result<()> {
    let (network, sites) = (Network::new(), [(); 3].map(|()| Site::new()));
    let start = async |index: usize, is_newer: bool| {
        let builder = match index {
            0 => sites[0].builder().keepers([sites[1].contact(), sites[2].contact()]),
            _ => sites[index].builder().keeps_for([sites[0].contact()]),
        };
        network
            .node(if is_newer {
                builder.saved::<newer::Savings>()
            } else {
                builder.saved::<older::Savings>()
            })
            .await
    };
    let (home, _newer, older) = (start(0, false).await?, start(1, true).await?, start(2, false).await?);
    let (carol, alice) = (home.peer("carol").await?, network.peer().await);
    carol.create("savings", older::Savings { amount: 0 }).await?;
    let ticket = carol.mint::<older::Savings>("savings").outright().await?.into_ticket();
    let add = async || alice.open::<older::Savings>(&ticket).await?.add().await;
    older.drain().await?;
    eventually("the newer keeper serves", async || home.drain().await.is_ok()).await;
    assert_eq!(add().await, Ok(1));

    let term = home.ledger_status()[0].term;
    [&older, &home].into_iter().for_each(Node::undrain);
    eventually("the home has been handed it", async || home.ledger_status()[0].term > term).await;
    assert_eq!(add().await, Ok(2));
    let held = alice.open::<older::Savings>(&ticket).await?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(held.add().await, Ok(3));

    home.close().await;
    let home = start(0, true).await?;
    eventually("the home serves", async || home.ledger_status()[0].is_serving).await;
    assert_eq!(add().await, Ok(4));
    Ok(())
}
