//! A node that a crowd connects to, and its objects.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::Result;
use grano::{Contact, Error, Log, Node, Peer, Position, Reconnecting, Ref, Reply, SecretKey, Stream, Ticket};
use parking_lot::Mutex;

use crate::clock::{Clock, Nanos, cpu_time};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Every node's address. Those after the homes are keepers
    #[arg(long, value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    #[arg(long)]
    homes: usize,
    #[arg(long)]
    index: usize,
    #[arg(long)]
    data: PathBuf,
    /// A random number from which all the nodes' keys are made
    #[arg(long)]
    seed: u128,
    #[arg(long)]
    threads: usize,
    #[arg(long)]
    memory_budget: Option<usize>,
    #[arg(long)]
    eager_links: Option<usize>,
}

static NODE: OnceLock<Node> = OnceLock::new();

/// A home prints a ticket for its lobby once it serves.
pub async fn run(args: Args) -> Result<()> {
    crate::logging::start(args.index, Box::leak(Box::new(Clock::new(crate::clock::monotonic()))))?;
    let key = |index: usize| {
        let mut seed = [index as u8; 32];
        seed[..16].copy_from_slice(&args.seed.to_le_bytes());
        SecretKey::from_seed(seed)
    };
    let contact = |index: usize| Contact { key: key(index).public(), hints: vec![args.nodes[index].clone()] };
    let (address, is_home) = (&args.nodes[args.index], args.index < args.homes);
    let mut config = grano::Config::default();
    config.memory_budget = args.memory_budget.unwrap_or(config.memory_budget);
    config.eager_links = args.eager_links.unwrap_or(config.eager_links);
    let mut builder = Node::builder()
        .config(config)
        .key(key(args.index))
        .data_dir(&args.data)
        .threads(args.threads)
        .restore(|_| Ok(Lobby::default()))
        .saved::<Document>()
        .advertise(address)
        .advertise(format_args!("ws://{address}/"))
        .net(|net| net.trusted.extend((0..args.homes).map(contact)));
    builder = match is_home {
        true => builder.keepers((args.homes..args.nodes.len()).map(contact)),
        false => builder.keeps_for((0..args.homes).map(contact)),
    };
    let node = builder.listen(address).await?;
    let node = NODE.get_or_init(|| node);
    if is_home {
        println!("{}", node.peer("host").await?.mint::<Lobby>("lobby").outright().await?.ticket());
    }
    std::future::pending().await
}

/// Numbered lines, each with the time at which it was due.
#[derive(Default, grano::Data)]
pub struct Document {
    lines: Log<Line>,
}

#[derive(Clone, Copy, PartialEq, grano::Data)]
pub struct Line {
    pub document: u32,
    pub due: Nanos,
}

#[grano::object]
impl Document {
    pub fn append(&mut self, line: Line) -> u64 {
        self.lines.push(line)
    }

    pub fn follow(&self, after: Position) -> Stream<(Position, Line)> {
        self.lines.follow(after)
    }
}

/// One client's object at its home, which it shares.
pub struct Page(u32);

#[grano::object]
impl Page {
    pub fn owner(&self) -> u32 {
        self.0
    }
}

/// What a share says of itself.
#[derive(Clone, Copy, grano::Data)]
pub struct Share {
    pub number: u32,
    pub from: u32,
    pub to: u32,
    pub due: Nanos,
}

/// A client's own object, at which it is given pages.
#[grano::object]
pub trait Inbox {
    async fn accept(&self, share: Share, page: Ref<Page>) -> grano::Result<()>;
}

/// What a node has used so far.
#[derive(Clone, Copy, Default, grano::Data)]
pub struct Usage {
    pub cpu: Nanos,
    pub resident_bytes: u64,
    pub connections: u64,
    pub datagrams: u64,
    pub dials: u64,
    pub handshakes: u64,
    pub ledger_term: u64,
}

/// Where a home's clients find each other.
#[derive(Default, grano::Trace)]
pub struct Lobby {
    #[trace(skip)]
    inboxes: Mutex<HashMap<u32, Ref<dyn Inbox>>>,
    /// Every home's, in order.
    #[trace(skip)]
    lobbies: Mutex<Vec<Reconnecting<Lobby>>>,
}

fn host() -> Peer {
    Peer::current().expect("methods run as their host")
}

#[grano::object]
impl Lobby {
    pub async fn create(&self, document: u32) -> grano::Result<Ticket> {
        let key = document.to_string();
        let document = host().create(&key, Document::default()).await?;
        Ok(host().mint_for(&document, &key).outright().await?.into_ticket())
    }

    pub fn introduce(&self, lobbies: Vec<Ticket>) {
        *self.lobbies.lock() = lobbies.iter().map(|ticket| host().keep_open(ticket)).collect();
    }

    pub fn join(&self, client: u32, inbox: Ref<dyn Inbox>) -> Ref<Page> {
        self.inboxes.lock().insert(client, Ref::outright(&inbox));
        Ref::outright(&Ref::new(Page(client)))
    }

    /// Passes a page on to a client of any home.
    pub async fn pass(&self, share: Share, page: Ref<Page>) -> grano::Result<Reply<()>> {
        let (page, inbox) = (Ref::outright(&page), self.inboxes.lock().get(&share.to).cloned());
        if let Some(inbox) = inbox {
            return Ok(Reply::later(inbox.accept(share, &page)));
        }
        let lobbies = self.lobbies.lock().clone();
        let home = |client: u32| client as usize % lobbies.len().max(1);
        let lobby = lobbies.get(home(share.to)).filter(|_| home(share.to) != home(share.from));
        let lobby = lobby.ok_or_else(|| Error::failed("the recipient has not joined"))?.get().await?;
        Ok(Reply::later(lobby.deliver(share, &page)))
    }

    /// The same for a client of this one.
    pub fn deliver(&self, share: Share, page: Ref<Page>) -> grano::Result<Reply<()>> {
        let inbox = self.inboxes.lock().get(&share.to).cloned();
        let inbox = inbox.ok_or_else(|| Error::failed("the recipient has not joined"))?;
        Ok(Reply::later(inbox.accept(share, Ref::outright(&page))))
    }

    pub fn usage(&self) -> Usage {
        let node = NODE.get().expect("it was set before any ticket was given out");
        let pages = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
        let pages: u64 = pages.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0);
        let net = node.net_stats();
        Usage {
            cpu: cpu_time(),
            resident_bytes: pages * rustix::param::page_size() as u64,
            connections: net.connections,
            datagrams: net.packets_sent + net.packets_received,
            dials: net.dials,
            handshakes: net.handshakes,
            ledger_term: node.ledger_status().first().map_or(0, |ledger| ledger.term),
        }
    }
}
