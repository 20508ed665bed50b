//! One member of the ledger under test, and the objects that it hosts.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use grano::{Contact, GrantId, GrantInfo, Node, Peer, SecretKey, Table, Ticket};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The three members' addresses
    #[arg(long, value_delimiter = ',', required = true)]
    nodes: Vec<String>,
    /// Which of them this is, from 0
    #[arg(long)]
    index: usize,
    /// Where to listen, if not at this member's address
    #[arg(long)]
    listen: Option<String>,
    /// This member's data folder
    #[arg(long)]
    data: PathBuf,
    /// A random number, the same for all three, from which their keys are made
    #[arg(long)]
    seed: u128,
    /// Let no keeper serve in place of a member that is down
    #[arg(long)]
    no_takeover: bool,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(args.nodes.len() == 3 && args.index < 3, "give three --nodes, and an --index of 0, 1 or 2");
    let key = |index: usize| {
        let mut seed = [index as u8; 32];
        seed[..16].copy_from_slice(&args.seed.to_le_bytes());
        SecretKey::from_seed(seed)
    };
    let others = [1, 2].map(|step| (args.index + step) % 3);
    let others =
        others.map(|index| Contact { key: key(index).public(), hints: vec![args.nodes[index].clone()] });
    let address = &args.nodes[args.index];
    let node = Node::builder()
        .key(key(args.index))
        .data_dir(&args.data)
        // One ticket mints them all.
        .quotas(grano::Quotas { descendants: usize::MAX, ..Default::default() })
        .keepers(others.clone())
        .keeps_for(others)
        .takeover(!args.no_takeover)
        .restore(|_| Ok(Desk))
        .restore(|key| Ok(Token(key.to_owned())))
        .saved::<Diary>()
        .advertise(address)
        .listen(args.listen.as_ref().unwrap_or(address))
        .await?;
    if args.index == 0 {
        let mint = async || node.peer("host").await?.mint::<Desk>("desk").outright().await;
        loop {
            match mint().await {
                Ok(grant) => break println!("{}", grant.ticket()),
                Err(error) => eprintln!("not serving yet: {error}"),
            }
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    }
    std::future::pending().await
}

fn host() -> Peer {
    Peer::current().expect("methods run as their host")
}

/// Lets a client use its host's ledger.
pub struct Desk;

#[grano::object]
impl Desk {
    pub async fn mint(&self, key: String) -> grano::Result<Ticket> {
        Ok(host().mint::<Token>(&key).under(&grano::access()?).await?.into_ticket())
    }

    pub async fn reshare(&self) -> grano::Result<Ticket> {
        Ok(host().mint::<Desk>("desk").under(&grano::access()?).await?.into_ticket())
    }

    pub async fn grants_of(&self, key: String, limit: usize) -> grano::Result<Vec<GrantInfo>> {
        host().grants_of::<Token>(&key, None, limit).await
    }

    pub async fn tree_size(&self, root: GrantId) -> grano::Result<usize> {
        let (mut tree, mut size) = (host().grant_tree(Some(root)).await?, 0);
        loop {
            match tree.next_page(4096).await?.len() {
                0 => return Ok(size),
                page => size += page,
            }
        }
    }

    pub async fn revoke(&self, id: GrantId) -> grano::Result<bool> {
        host().revoke(id).await
    }

    pub async fn create_diary(&self, key: String) -> grano::Result<Ticket> {
        let diary = host().create(&key, Diary::default()).await?;
        Ok(host().mint_for(&diary, &key).under(&grano::access()?).await?.into_ticket())
    }

    pub fn ping(&self) {}
}

/// What a minted ticket opens.
pub struct Token(String);

#[grano::object]
impl Token {
    pub fn key(&self) -> &str {
        &self.0
    }
}

/// A saved object whose two parts must always agree.
#[derive(Default, grano::Data)]
pub struct Diary {
    written: u64,
    entries: Table<u64, u64>,
}

#[grano::object]
impl Diary {
    pub fn write(&mut self, entry: u64) {
        self.entries.insert(self.written, entry);
        self.written += 1;
    }

    pub fn page(&self, from: u64) -> (u64, Vec<u64>) {
        (self.written, self.entries.range(from..).map(|(_, &entry)| entry).take(10_000).collect())
    }
}
