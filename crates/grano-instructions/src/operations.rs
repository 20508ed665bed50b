//! The operations that are counted. They are those of `grano bench micro`, and every answer is checked.

use anyhow::{Result, ensure};
use grano::testing::give;
use grano::{Bytes, Peer, Ref};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Gate, GateSpec, Tenure, Time};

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
    /// On a reference that would follow a move of its host.
    FollowingOneway,
    FollowingShare,
}

impl Operation {
    /// How many loops run side by side, and how many laps each makes in a round.
    fn shape(self) -> (usize, usize) {
        match self {
            Self::Oneway | Self::FollowingOneway => (LOOPS / TRAIN, TRAIN),
            // The shorter run lasts until the path has proved clean, and needs no parity.
            Self::LoneCall => (1, 256),
            Self::LoneShare => (1, 64),
            Self::Call | Self::Share | Self::FollowingShare | Self::Create | Self::Local => (LOOPS, 1),
        }
    }

    fn follows(self) -> bool {
        matches!(self, Self::FollowingOneway | Self::FollowingShare)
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
        Ref::new(Self::default())
    }

    pub fn create_saved(&self, name: u64) -> Ref<Object> {
        let object = self.create();
        object.as_cap().set_lasting_name(&name.to_le_bytes());
        object.as_cap().let_follow();
        object
    }

    pub async fn take(&self, object: Ref<Object>, data: Bytes) -> grano::Result<Bytes> {
        object.echo(data).await
    }
}

/// An object of `host`'s, which `holder` reaches through a gate, as through a ticket.
async fn grant(host: &Peer, holder: &Peer) -> Result<Ref<Object>> {
    Ok(give(host, &host.host(Object::default()).revocable()?.0, holder).await?)
}

/// The same, through a gate that stands for a grant in a ledger. References follow only behind such gates.
async fn ledgers_grant(host: &Peer, holder: &Peer) -> Result<Ref<Object>> {
    let tenure = Tenure::new();
    tenure.extend(Time::NEVER);
    let gate = Gate::new(GateSpec {
        tenure: Some(tenure.part(host.raw())),
        tag: 1,
        is_membrane: true,
        ..GateSpec::default()
    });
    Ok(give(host, &Ref::from_cap(host.host(Object::default()).as_cap().through(&gate)?), holder).await?)
}

/// Does `rounds` rounds, and lets the nodes clean up after them.
pub fn perform(operation: Operation, rounds: usize) -> Result<()> {
    let mut nodes = Nodes::new();
    let (alice, bob) = (nodes.peer(0), nodes.peer(1));
    let carol = nodes.peer(if operation == Operation::Local { 0 } else { 2 });
    nodes.run(async {
        let carols = match operation.follows() {
            true => ledgers_grant(&carol, &alice).await?,
            false => grant(&carol, &alice).await?,
        };
        let bobs = grant(&bob, &alice).await?;
        let (loops, laps) = operation.shape();
        let spawn =
            |index| alice.spawn(repeat(operation, index, rounds * laps, carols.clone(), bobs.clone()));
        for task in (0..loops).map(spawn).collect::<Vec<_>>() {
            task.await??;
        }
        anyhow::Ok(())
    })?;
    nodes.settle();
    Ok(())
}

async fn repeat(
    operation: Operation,
    index: usize,
    laps: usize,
    carols: Ref<Object>,
    bobs: Ref<Object>,
) -> Result<()> {
    let own = if operation.follows() { carols.create_saved(index as u64) } else { carols.create() }.await?;
    let follows = own.as_cap().lasting_identity() != own.as_cap().identity();
    ensure!(follows == operation.follows(), "the reference is not of the kind that is being counted");
    let mut message = [0; BYTES];
    for lap in 1..=laps {
        message[..8].copy_from_slice(&(lap as u64).to_le_bytes());
        let message = &message[..];
        let reply = match operation {
            Operation::Call | Operation::LoneCall | Operation::Local => carols.echo(message).await?,
            Operation::Share | Operation::LoneShare | Operation::FollowingShare => {
                bobs.take(&own, message).await?
            }
            Operation::Create => carols.create().echo(message).await?,
            Operation::Oneway | Operation::FollowingOneway => {
                own.oneway().discard(message)?;
                ensure!(lap % TRAIN != 0 || own.discarded().await? == lap * BYTES, "a message went missing");
                continue;
            }
        };
        ensure!(reply == message, "a reply differs from its request");
    }
    Ok(())
}
