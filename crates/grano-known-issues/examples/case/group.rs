//! A home (0), its keepers (1 and 2) and a spare (3), on a test network.

use grano::testing::Network;
use grano::{Bytes, Contact, Data, Node, Result, SavedFile, SecretKey, Stream, This};

use crate::stage::{eventually, secs};

#[derive(Default, Data)]
pub struct Shelf {
    file: Option<SavedFile>,
}

#[grano::object]
impl Shelf {
    pub async fn put(this: &This<Self>, bytes: Stream<Bytes>) -> Result<()> {
        let file = SavedFile::write(bytes).await?;
        this.update(|shelf| shelf.file = Some(file)).await
    }

    pub fn clear(&mut self) {
        self.file = None;
    }
}

pub struct Group {
    pub network: Network,
    keys: [SecretKey; 4],
}

impl Group {
    pub fn new() -> Self {
        let network = Network::seeded(1);
        Self { keys: [(); 4].map(|()| network.key()), network }
    }

    /// Its data folder is named by its number.
    pub async fn start(&self, index: usize) -> Result<Node> {
        let contact =
            |at: usize| Contact { key: self.keys[at].public(), hints: vec!["test.invalid:1".into()] };
        let builder =
            Node::builder().key(self.keys[index].clone()).data_dir(index.to_string()).saved::<Shelf>();
        let builder = match index {
            0 => builder.keepers([contact(1), contact(2)]).spares([contact(3)]),
            _ => builder.keeps_for([contact(0)]),
        };
        self.network.node(builder).await
    }

    pub async fn start_all(&self) -> Result<[Node; 4]> {
        let nodes = [self.start(0).await?, self.start(1).await?, self.start(2).await?, self.start(3).await?];
        assert!(eventually(secs(40), || nodes[..3].iter().all(|node| self.is_in_step(node))).await);
        Ok(nodes)
    }

    pub fn is_in_step(&self, node: &Node) -> bool {
        node.ledger_status().iter().any(|it| it.home == self.keys[0].public() && it.is_in_step)
    }

    pub fn crash(&self, node: Node) {
        self.network.isolate(&node);
        drop(node);
        self.network.heal();
    }
}
