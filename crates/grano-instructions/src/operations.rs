//! The operations that are counted. They are those of `grano bench micro`, and every answer is checked.

use anyhow::{Result, ensure};
use grano::testing::give;
use grano::{Bytes, Peer, Ref};

use crate::nodes::Nodes;

/// Loops that run side by side, so that batches are full.
const LOOPS: usize = 1024;
const BYTES: usize = 64;
/// One-way messages between two calls that check how many have arrived.
const TRAIN: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Operation {
    Call,
    Oneway,
    Share,
    Create,
    Local,
    LoneCall,
    LoneShare,
}

impl Operation {
    /// How many loops run side by side, and how many laps each makes in a round.
    fn shape(self) -> (usize, usize) {
        match self {
            Self::Oneway => (LOOPS / TRAIN, TRAIN),
            // The shorter run lasts until the path has proved clean, and needs no parity.
            Self::LoneCall => (1, 256),
            Self::LoneShare => (1, 64),
            Self::Call | Self::Share | Self::Create | Self::Local => (LOOPS, 1),
        }
    }

    pub fn in_a_round(self) -> usize {
        let (loops, laps) = self.shape();
        loops * laps
    }
}

#[derive(Default)]
struct Object {
    discarded: usize,
}

#[grano::object]
impl Object {
    pub fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    pub fn discard(&mut self, data: Bytes) {
        self.discarded += data.len();
    }

    pub fn discarded(&self) -> usize {
        self.discarded
    }

    pub fn create(&self) -> Ref<Object> {
        prepare(Ref::new(Self::default()))
    }

    pub async fn take(&self, object: Ref<Object>, data: Bytes) -> grano::Result<Bytes> {
        object.echo(data).await
    }
}

/// An object of `host`'s, which `holder` reaches through a gate, as through a ticket.
async fn grant(host: &Peer, holder: &Peer) -> Result<Ref<Object>> {
    let object = host.host(Object::default());
    let object = if MODE.is_empty() { object.revocable()?.0 } else { prepare(object) };
    Ok(give(host, &object, holder).await?)
}

/// Does `rounds` rounds, and lets the nodes clean up after them.
pub fn perform(operation: Operation, rounds: usize) -> Result<()> {
    let mut nodes = Nodes::new();
    let (alice, bob) = (nodes.peer(0), nodes.peer(1));
    let carol = nodes.peer(if operation == Operation::Local { 0 } else { 2 });
    nodes.run(async {
        let (carols, bobs) = (grant(&carol, &alice).await?, grant(&bob, &alice).await?);
        let (loops, laps) = operation.shape();
        let spawn = |_| alice.spawn(repeat(operation, rounds * laps, carols.clone(), bobs.clone()));
        for task in (0..loops).map(spawn).collect::<Vec<_>>() {
            task.await??;
        }
        anyhow::Ok(())
    })?;
    nodes.settle();
    Ok(())
}

async fn repeat(operation: Operation, laps: usize, carols: Ref<Object>, bobs: Ref<Object>) -> Result<()> {
    let (own, mut message) = (carols.create().await?, [0; BYTES]);
    for lap in 1..=laps {
        message[..8].copy_from_slice(&(lap as u64).to_le_bytes());
        let message = &message[..];
        let reply = match operation {
            Operation::Call | Operation::LoneCall | Operation::Local => carols.echo(message).await?,
            Operation::Share | Operation::LoneShare => bobs.take(&own, message).await?,
            Operation::Create => carols.create().echo(message).await?,
            Operation::Oneway => {
                own.oneway().discard(message)?;
                ensure!(lap % TRAIN != 0 || own.discarded().await? == lap * BYTES, "a message went missing");
                continue;
            }
        };
        ensure!(reply == message, "a reply differs from its request");
    }
    Ok(())
}

/// `gated` puts each object behind a ledger's gate, and `following` also has its references follow.
static MODE: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("MODE").unwrap_or_default());

fn prepare(object: Ref<Object>) -> Ref<Object> {
    use grano_vat::untyped::AsCap;
    if MODE.is_empty() {
        return object;
    }
    let tenure = grano_vat::Tenure::new();
    tenure.extend(grano_vat::Time(u64::MAX / 2));
    let gate = grano_vat::Gate::new(grano_vat::GateSpec { tenure: Some(tenure), ..Default::default() });
    if *MODE == "following" {
        object.as_cap().let_follow();
    }
    Ref::from_cap(object.as_cap().through(&gate).unwrap())
}
