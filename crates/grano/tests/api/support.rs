//! Nodes, objects and waits that the tests share.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano::testing::give;
use grano::{Identity, Node, NodeBuilder, Object, Peer, Promise, Ref, Reply, Result, Trace};
use tokio::time::{Instant, sleep};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// A peer alone on a node that listens on loopback.
pub struct Site {
    pub node: Node,
    pub peer: Peer,
}

impl Site {
    pub async fn new() -> Self {
        Self::with(Node::builder()).await
    }

    pub async fn with(builder: NodeBuilder) -> Self {
        let node = builder.threads(2).listen("127.0.0.1:0").await.unwrap();
        Self { peer: node.transient_peer(), node }
    }

    /// Hosts an object here, and returns the only reference to it, which `holder` holds.
    pub async fn offer<O: Object>(&self, object: O, holder: &Site) -> Ref<O::Interface> {
        offer(&self.peer, object, &holder.peer).await
    }
}

pub async fn offer<O: Object>(host: &Peer, object: O, holder: &Peer) -> Ref<O::Interface> {
    give(host, &host.host(object), holder).await.unwrap()
}

pub async fn pair() -> (Site, Site) {
    (Site::new().await, Site::new().await)
}

pub async fn trio() -> (Site, Site, Site) {
    (Site::new().await, Site::new().await, Site::new().await)
}

pub async fn identity<T: ?Sized>(reference: &Ref<T>) -> Identity {
    Ref::identity(reference).await.unwrap()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    async move {
        let deadline = Instant::now() + PATIENCE;
        while !holds() {
            assert!(Instant::now() < deadline, "{caller}: it never happened that {what}");
            sleep(Duration::from_millis(5)).await;
        }
    }
}

/// Counts the objects that hold a clone of it.
#[derive(Clone, Default)]
pub struct Census(Arc<()>);

impl Census {
    pub fn alive(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

#[derive(Default)]
pub struct Doc {
    lines: Vec<String>,
    census: Census,
}

/// A list of lines.
#[grano::object]
impl Doc {
    pub fn counted(census: &Census) -> Self {
        Self { lines: Vec::new(), census: census.clone() }
    }

    pub fn read(&self) -> &[String] {
        &self.lines
    }

    /// Adds a line, and counts them.
    pub fn append(&mut self, line: String) -> usize {
        self.lines.push(line);
        self.count()
    }

    pub fn fork(&self) -> Ref<Self> {
        Ref::new(Self { lines: self.lines.clone(), census: self.census.clone() })
    }

    pub fn itself(&self) -> Ref<Self> {
        grano::this()
    }

    pub fn is_here(&self, other: Ref<Doc>) -> bool {
        Ref::is_local(&other)
    }

    fn count(&self) -> usize {
        self.lines.len()
    }
}

/// Acts on documents that it is handed.
#[derive(Default, Trace)]
pub struct Bot {
    kept: Vec<Ref<Doc>>,
}

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<Vec<String>> {
        doc.oneway().append("approved")?;
        doc.read().await
    }

    pub fn keep(&mut self, doc: Ref<Doc>) {
        self.kept.push(doc);
    }

    pub fn forget(&mut self) {
        self.kept.clear();
    }

    pub fn first(&self) -> Result<&Ref<Doc>, &str> {
        self.kept.first().ok_or("nothing is kept")
    }

    pub fn read_first(&self) -> Reply<Vec<String>> {
        Reply::later(self.kept[0].read())
    }

    pub fn fork_first(&self) -> Promise<Doc> {
        self.kept[0].fork()
    }

    pub async fn has(&self, doc: Ref<Doc>) -> bool {
        join_all(self.kept.iter().map(identity)).await.contains(&identity(&doc).await)
    }

    pub fn pass_on(&self, doc: Ref<Doc>, to: Ref<Bot>) -> Reply<Vec<String>> {
        Reply::later(to.review(doc))
    }
}
