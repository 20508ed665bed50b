//! Nodes that a test can stop, damage and start again.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use grano::testing::Network;
use grano::{Contact, Node, NodeBuilder, Peer, SecretKey};
use tempfile::TempDir;

use crate::objects::{builder, eventually};
use crate::{files, logs, membranes, parents, posts, saved_refs};

/// What stays of a node between its starts: a key, an address and a folder.
pub struct Site {
    key: SecretKey,
    address: String,
    pub scratch: TempDir,
}

impl Site {
    pub fn new() -> Self {
        // A loopback address of its own, so that nothing takes its port while it is down.
        let ip = Ipv4Addr::new(127, rand::random_range(64..255), rand::random(), rand::random_range(1..255));
        let key = SecretKey::from_seed(rand::random());
        Self { key, address: format!("{ip}:7400"), scratch: TempDir::new().unwrap() }
    }

    pub fn data(&self) -> PathBuf {
        self.scratch.path().join("data")
    }

    pub fn key(&self) -> SecretKey {
        self.key.clone()
    }

    pub fn contact(&self) -> Contact {
        Contact { key: self.key.public(), hints: vec![self.address.clone()] }
    }

    pub fn builder(&self) -> NodeBuilder {
        saved_refs::register(parents::register(membranes::register(posts::register(logs::register(
            files::register(crate::watchers::register(builder())),
        )))))
        .key(self.key.clone())
        .data_dir(self.data())
    }

    /// Starts it on its socket, with no keepers.
    pub async fn start(&self) -> Node {
        self.builder().listen(&self.address).await.unwrap()
    }

    /// Loses its disk.
    pub fn wipe(&self) {
        self.shell("rm -r data data.witness");
    }

    /// Copies the folder of a stopped node, as someone would by hand.
    pub fn copy_aside(&self) {
        copy(&self.data(), &self.scratch.path().join("copy"));
    }

    pub fn put_copy_back(&self) {
        self.wipe();
        copy(&self.scratch.path().join("copy"), &self.data());
    }

    /// Exchanges the copy that is aside with another, if there is one.
    pub fn swap_copies(&self) {
        self.shell("mkdir -p copy other && mv copy held && mv other copy && mv held other && (rmdir copy || true) 2>&-");
    }

    /// Keeps each file of a stopped node as well as its content, so that the node takes neither for a copy.
    pub fn take_snapshot(&self) {
        self.shell("cp -a data content && cp -al data files");
    }

    /// In a new machine, which has neither the witness nor the count in memory, so the node cannot tell.
    /// Its operator takes the folder for the latest.
    pub fn put_snapshot_back(&self) {
        self.shell("rm -f content/witnessed files/witnessed");
        self.shell(
            r#"for site in /dev/shm/grano-$(id -u)/*; do [ ! "$site/folder" -ef data ] || rm -r "$site"; done"#,
        );
        self.shell("rm data.witness");
        self.shell("find data -type f -delete && cp -al files/. data && cp -r content/. data");
    }

    fn shell(&self, script: &str) {
        let status =
            std::process::Command::new("sh").args(["-c", script]).current_dir(&self.scratch).status();
        assert!(status.unwrap().success());
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(std::process::Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

/// A home node (0), its keepers (1 and 2), a spare keeper (3) and a client.
pub struct Cluster {
    /// Without one, the nodes use their sockets.
    network: Option<Network>,
    pub sites: [Site; 4],
    nodes: [Option<Node>; 4],
    pub keepers: [usize; 2],
    takeover: bool,
    _client: Node,
    pub alice: Peer,
}

impl Cluster {
    pub async fn on_sockets() -> Self {
        Self::new(None, true).await
    }

    /// On a network that can be cut.
    pub async fn in_memory(takeover: bool) -> Self {
        Self::new(Some(Network::new()), takeover).await
    }

    async fn new(network: Option<Network>, takeover: bool) -> Self {
        let client = match &network {
            Some(network) => network.node(builder()).await.unwrap(),
            None => builder().start().await.unwrap(),
        };
        let (sites, nodes) = (std::array::from_fn(|_| Site::new()), Default::default());
        let alice = client.transient_peer();
        let mut cluster = Self { network, sites, nodes, keepers: [1, 2], takeover, _client: client, alice };
        for index in 0..3 {
            cluster.start(index).await;
        }
        for index in 0..3 {
            cluster.await_in_step(index).await;
        }
        cluster
    }

    pub async fn start(&mut self, index: usize) {
        let site = &self.sites[index];
        let builder = match index {
            0 => site.builder().keepers(self.keepers.map(|keeper| self.sites[keeper].contact())),
            _ => site.builder().keeps_for([self.sites[0].contact()]),
        };
        let builder = builder.takeover(self.takeover);
        let node = match &self.network {
            Some(network) => network.node(builder).await,
            None => builder.listen(&site.address).await,
        };
        self.nodes[index] = Some(node.unwrap());
    }

    pub fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("it is running")
    }

    pub fn network(&self) -> &Network {
        self.network.as_ref().expect("it is in memory")
    }

    pub async fn carol(&self) -> Peer {
        self.node(0).peer("carol").await.unwrap()
    }

    /// Stops a node without handing over.
    pub async fn close(&mut self, index: usize) {
        self.nodes[index].take().expect("it is running").close().await;
    }

    /// The node that serves the home's ledger now. A keeper comes first, so that a home which wrongly
    /// goes on serving cannot hide a takeover from the test.
    pub fn server(&self) -> Option<usize> {
        let home = self.sites[0].contact().key;
        let serves = |node: &Node| node.ledger_status().iter().any(|it| it.home == home && it.is_serving);
        self.nodes.iter().rposition(|node| node.as_ref().is_some_and(serves))
    }

    /// Until then, the group cannot afford to lose another member.
    pub async fn await_in_step(&self, index: usize) {
        let home = self.sites[0].contact().key;
        let in_step =
            async || self.node(index).ledger_status().iter().any(|it| it.home == home && it.is_in_step);
        eventually("a member catches up", in_step).await;
    }

    pub async fn await_home(&self) {
        eventually("the home serves", async || self.server() == Some(0)).await;
    }

    /// Returns Carol as the keeper that has taken her over hosts her.
    pub async fn await_takeover(&self) -> Peer {
        let mut carol = None;
        eventually("a keeper serves", async || {
            let keeper = self.server().filter(|&index| index != 0);
            carol = keeper.and_then(|keeper| self.node(keeper).hosted_peers().pop());
            carol.is_some()
        })
        .await;
        carol.unwrap()
    }
}
