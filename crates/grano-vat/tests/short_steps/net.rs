//! Three real nodes on one thread, with their packets carried by hand.

use std::pin::Pin;
use std::sync::{Arc, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use grano_vat::{Cap, Config, Cursor, Error, LinkId, Payload, Peer, Reply, Result, SecretKey, TICK};

use crate::doc::{Doc, PAGES, Shelf};
use crate::node::Node;

pub const GATEWAY: usize = 0;
pub const HOST: usize = 1;
pub const THIRD: usize = 2;

pub type Watcher = Pin<Box<dyn Future<Output = Error>>>;

/// One direction of a link.
struct Wire {
    from: (usize, LinkId),
    to: (usize, LinkId),
    cursor: Cursor,
}

/// A packet that has been taken off its wire.
pub struct Packet((usize, LinkId), Vec<u8>);

pub struct Net {
    pub nodes: [Node; 3],
    /// The node whose packets stay with it.
    pub muted: Option<usize>,
    docs: [Doc; 3],
    wires: Vec<Wire>,
    peers: u64,
}

/// The output of a future that needs nothing more.
pub fn ready<T>(future: &mut (impl Future<Output = T> + Unpin)) -> Option<T> {
    match Pin::new(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

pub fn watch(references: &[Cap]) -> Vec<Watcher> {
    references.iter().map(|it| Box::pin(it.when_broken()) as Watcher).collect()
}

pub fn assert_all_broke(watchers: &mut [Watcher]) {
    assert!(watchers.iter_mut().all(|watcher| ready(watcher).is_some()), "a watcher was not told");
}

pub fn calls(target: &Cap, method: &str, count: usize) -> Vec<Reply> {
    (0..count).map(|_| target.call(Payload::call(method))).collect()
}

pub fn results(calls: Vec<Reply>) -> impl Iterator<Item = Result<Payload>> {
    calls.into_iter().map(|mut call| ready(&mut call).expect("a call has no result"))
}

impl Net {
    pub fn new() -> Net {
        Net::with(&Config::default())
    }

    pub fn with(config: &Config) -> Net {
        let nodes = [0, 10, 20].map(|seed| Node::new(seed, config.clone()));
        Net { nodes, muted: None, docs: Default::default(), wires: Vec::new(), peers: 0 }
    }

    pub fn doc(&self, node: usize) -> Doc {
        self.docs[node].clone()
    }

    pub fn shelf(&self, node: usize) -> MutexGuard<'_, Shelf> {
        self.docs[node].0.lock().unwrap()
    }

    /// A new peer, whose root is a [`Doc`].
    pub fn peer(&mut self, node: usize) -> Arc<Peer> {
        self.peers += 1;
        let mut seed = [0xff; 32];
        seed[..8].copy_from_slice(&self.peers.to_le_bytes());
        let peer = self.nodes[node].vat.add_peer(SecretKey::from_seed(seed));
        peer.set_root(peer.host(Box::new(self.doc(node))));
        peer
    }

    pub fn peers(&mut self, node: usize, count: usize) -> Vec<Arc<Peer>> {
        (0..count).map(|_| self.peer(node)).collect()
    }

    /// For each holder, what `method` of the host's root returns.
    pub fn ask_each(&mut self, holders: &[Arc<Peer>], host: &Peer, method: &str) -> Vec<Cap> {
        let root = |holder: &Arc<Peer>| holder.root_of(&host.vat().contact(), host.key());
        self.references(holders.iter().map(|holder| root(holder).call(Payload::call(method))).collect())
    }

    /// What `method` of a new peer on `host` returns to a new peer on `holder`.
    pub fn ask(&mut self, holder: usize, host: usize, method: &str) -> Cap {
        let (holder, host) = (self.peer(holder), self.peer(host));
        self.ask_each(&[holder], &host, method).remove(0)
    }

    pub fn pages(&mut self, doc: &Cap, count: usize) -> Vec<Cap> {
        self.references(calls(doc, "pages", count / PAGES))
    }

    pub fn references(&mut self, calls: Vec<Reply>) -> Vec<Cap> {
        self.flow();
        results(calls).flat_map(|result| result.unwrap().caps).collect()
    }

    /// Runs the nodes and carries their packets, until all is quiet.
    pub fn flow(&mut self) {
        loop {
            self.run();
            self.dial();
            let mut is_quiet = true;
            for wire in 0..self.wires.len() {
                while self.muted != Some(self.wires[wire].from.0)
                    && let Some(packet) = self.take(wire)
                {
                    is_quiet = false;
                    self.deliver(&packet);
                }
            }
            if is_quiet {
                return;
            }
        }
    }

    pub fn run(&self) {
        for node in &self.nodes {
            node.vat.run(usize::MAX);
            node.run();
        }
    }

    pub fn wait(&mut self, span: Duration) {
        for _ in 0..span.div_duration_f64(TICK) as usize {
            self.nodes.iter().for_each(|node| node.pass(TICK));
            self.flow();
        }
    }

    /// Takes the next packet between two nodes off its wire.
    pub fn intercept(&mut self, from: usize, to: usize) -> Option<Packet> {
        self.take(self.wires.iter().rposition(|wire| (wire.from.0, wire.to.0) == (from, to))?)
    }

    pub fn deliver(&self, Packet((node, link), bytes): &Packet) {
        // The link may be over.
        let _ = self.nodes[*node].vat.links().receive(*link, bytes);
    }

    fn take(&mut self, wire: usize) -> Option<Packet> {
        let Wire { from: (node, link), to, cursor } = &mut self.wires[wire];
        Some(Packet(*to, self.nodes[*node].vat.links().transmit(*link, cursor)?.bytes.to_vec()))
    }

    fn dial(&mut self) {
        for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
            let (dialler, other) = (&self.nodes[from].vat, &self.nodes[to].vat);
            let link = dialler.links().open_link(&other.key());
            let Some(link) = link.filter(|&link| self.wires.iter().all(|it| it.from != (from, link))) else {
                continue;
            };
            let hello = dialler.links().hello(link).unwrap();
            let accepted = other.links().accept(dialler.key(), &hello);
            let cursor = dialler.links().confirm(link, &accepted.reply).unwrap();
            let (theirs, their_cursor) = accepted.link.unwrap();
            self.wires.push(Wire { from: (from, link), to: (to, theirs), cursor });
            self.wires.push(Wire { from: (to, theirs), to: (from, link), cursor: their_cursor });
        }
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            for doc in &self.docs {
                let _shelf = std::mem::take(&mut *doc.0.lock().unwrap());
            }
        }
    }
}
