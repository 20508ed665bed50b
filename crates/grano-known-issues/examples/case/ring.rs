//! Three nodes that keep each other's ledgers, on a test network. Alice holds a tally of the first one's.

use std::sync::Mutex;

use grano::testing::Network;
use grano::{Contact, Data, Fleet, Node, Peer, Ref, Result};

use crate::stage::pause;

/// Tickets, for the program to open.
pub static LISTENERS: Mutex<Vec<String>> = Mutex::new(Vec::new());

#[derive(Default, Data)]
pub struct Tally {
    count: u32,
}

#[grano::object]
impl Tally {
    pub fn add(&mut self) {
        self.count += 1;
    }

    pub fn subscribe(&self, ticket: String) {
        LISTENERS.lock().unwrap().push(ticket);
    }
}

pub struct Ring {
    pub nodes: Vec<Node>,
    pub tally: Ref<Tally>,
    pub alice: Peer,
    _network: Network,
}

impl Ring {
    pub async fn start() -> Result<Self> {
        let (network, mut nodes) = (Network::seeded(1), Vec::new());
        let keys = [(); 3].map(|()| network.key());
        let contact =
            |at: usize| Contact { key: keys[at % 3].public(), hints: vec!["test.invalid:1".into()] };
        for (index, key) in keys.iter().enumerate() {
            let others = [contact(index + 1), contact(index + 2)];
            let builder = Node::builder().key(key.clone()).data_dir(index.to_string()).saved::<Tally>();
            let builder = builder.fleet(Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() });
            nodes.push(network.node(builder.keepers(others.clone()).keeps_for(others)).await?);
        }
        let (carol, alice) = (nodes[0].peer("carol").await?, network.peer().await);
        carol.create("tally", Tally::default()).await?;
        let tally = alice.open::<Tally>(carol.mint::<Tally>("tally").outright().await?.ticket()).await?;
        pause(5_000).await;
        Ok(Self { nodes, tally, alice, _network: network })
    }
}
