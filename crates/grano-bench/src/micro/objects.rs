//! The objects that the cases call.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use grano::{Bytes, GrantId, Node, Peer, Ref, Ticket};

use super::bystander::{Brief, Outcome, perform};
use super::desk::add_tenant;
use super::meter::{Laps, Loops};

pub const SMALL: usize = 64;

/// `Object`s alive in this process.
static LIVE: AtomicU64 = AtomicU64::new(0);

pub fn live_objects() -> u64 {
    LIVE.load(Relaxed)
}

/// Incompressible bytes that differ from one operation to the next, so that no stale reply passes.
pub struct Message(Vec<u8>);

impl Message {
    pub fn new(length: usize) -> Self {
        let mut bytes = vec![0; length];
        fastrand::fill(&mut bytes);
        Self(bytes)
    }

    pub fn fresh(&mut self) -> &[u8] {
        for byte in self.0.iter_mut().take(8) {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
        &self.0
    }

    pub fn check(&self, reply: &[u8]) -> Result<()> {
        ensure!(reply == self.0, "a reply differs from its request");
        Ok(())
    }
}

/// One small call, checked.
pub async fn echo(object: &Ref<Object>) -> Result<()> {
    let mut message = Message::new(SMALL);
    let reply = object.echo(message.fresh()).await?;
    message.check(&reply)
}

pub async fn echo_loop(object: Ref<Object>, length: usize, mut laps: Laps) -> Result<()> {
    let mut message = Message::new(length);
    while laps.another() {
        let reply = object.echo(message.fresh()).await?;
        message.check(&reply)?;
    }
    Ok(())
}

pub async fn consume_loop(sink: Ref<Sink>, mut laps: Laps) -> Result<()> {
    let mut message = Message::new(SMALL);
    while laps.another() {
        let reply = sink.consume(message.fresh()).await?;
        message.check(&reply)?;
    }
    Ok(())
}

/// An object with no state.
pub struct Object(());

#[grano::object]
impl Object {
    pub(super) fn new() -> Self {
        LIVE.fetch_add(1, Relaxed);
        Self(())
    }

    pub fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    pub fn create(&self) -> Ref<Object> {
        Ref::new(Self::new())
    }

    pub async fn take(&self, object: Ref<Object>, data: Bytes) -> grano::Result<Bytes> {
        object.echo(data).await
    }

    /// Calls every one of `objects`, and counts those that echo `data`.
    pub async fn take_all(&self, objects: Vec<Ref<Object>>, data: Bytes) -> grano::Result<usize> {
        let replies = try_join_all(objects.iter().map(|object| object.echo(&data))).await?;
        Ok(replies.iter().filter(|&reply| *reply == data).count())
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        LIVE.fetch_sub(1, Relaxed);
    }
}

/// Counts the bytes that it is sent.
#[derive(Default, grano::Data)]
pub struct Sink {
    bytes: u64,
}

#[grano::object]
impl Sink {
    pub fn consume(&mut self, data: Bytes) -> Bytes {
        self.bytes += data.len() as u64;
        data
    }

    pub fn discard(&mut self, data: Bytes) {
        self.bytes += data.len() as u64;
    }

    pub fn consumed(&self) -> u64 {
        self.bytes
    }
}

/// A stream's messages: different stretches of bytes that both ends can make, so that checking is cheap.
pub struct Script {
    bytes: Vec<u8>,
}

impl Script {
    /// A prime number of places at which a message may start.
    const STARTS: usize = 65_521;

    pub fn new(length: usize) -> Self {
        let mut bytes = vec![0; length + Self::STARTS];
        fastrand::Rng::with_seed(length as u64).fill(&mut bytes);
        Self { bytes }
    }

    pub fn message(&self, number: usize) -> &[u8] {
        &self.bytes[number % Self::STARTS..][..self.bytes.len() - Self::STARTS]
    }
}

/// Checks every byte of a stream, and its order.
#[derive(grano::Trace)]
pub struct Reader {
    #[trace(skip)]
    script: Script,
    messages: usize,
}

#[grano::object]
impl Reader {
    pub fn read(&mut self, data: Bytes) -> Result<()> {
        ensure!(
            *data == *self.script.message(self.messages),
            "message {} is not what was sent",
            self.messages
        );
        self.messages += 1;
        Ok(())
    }
}

/// Does in another party's process what Alice needs done there.
#[derive(grano::Trace)]
pub struct Agent {
    node: Node,
    peer: Peer,
    kept: Vec<Ref<Object>>,
    #[trace(skip)]
    loops: Option<Loops>,
}

#[grano::object]
impl Agent {
    pub(super) fn new(node: Node, peer: Peer) -> Self {
        Self { node, peer, kept: Vec::new(), loops: None }
    }

    pub fn object(&self) -> Ref<Object> {
        Ref::new(Object::new())
    }

    pub fn sink(&self) -> Ref<Sink> {
        Ref::new(Sink::default())
    }

    pub fn reader(&self, length: usize) -> Ref<Reader> {
        Ref::new(Reader { script: Script::new(length), messages: 0 })
    }

    pub async fn saved_sink(&self, key: String) -> grano::Result<Ref<Sink>> {
        self.peer.create(&key, Sink::default()).await
    }

    /// The agent of a new peer on this node.
    pub fn neighbour(&self) -> Ref<Agent> {
        let peer = self.node.transient_peer();
        peer.host(Self::new(self.node.clone(), peer.clone()))
    }

    pub fn live_objects(&self) -> u64 {
        live_objects()
    }

    pub fn keep(&mut self, objects: Vec<Ref<Object>>) {
        self.kept.extend(objects);
    }

    pub async fn mint(&self, key: String) -> grano::Result<(Ticket, GrantId)> {
        let grant = self.peer.mint::<Object>(&key).under(&grano::access()?).await?;
        Ok((grant.ticket().clone(), grant.id()))
    }

    pub async fn revoke(&self, grant: GrantId) -> grano::Result<bool> {
        self.peer.revoke(grant).await
    }

    /// Makes a new peer, and gives a ticket to an object of its own.
    pub async fn add_peer(&self, name: String) -> grano::Result<Ticket> {
        Ok(self
            .node
            .peer(&name)
            .await?
            .mint::<Object>("only")
            .under(&grano::access()?)
            .await?
            .ticket()
            .clone())
    }

    /// Makes a new peer, and gives a ticket to its desk.
    pub async fn add_tenant(&self, name: String) -> grano::Result<Ticket> {
        add_tenant(&self.node, &name).await
    }

    /// Runs a stress beside the node's workers, as a program's `main` would.
    pub async fn perform(&self, brief: Brief) -> Result<Outcome> {
        tokio::spawn(perform(self.node.clone(), brief)).await?
    }

    /// Starts one closed loop of calls for each of `sinks`.
    pub fn start_calling(&mut self, sinks: Vec<Ref<Sink>>) {
        let body = |index: usize, laps| consume_loop(sinks[index].clone(), laps);
        self.loops = Some(Loops::start(&self.peer, sinks.len(), 1, body));
    }

    pub fn calls_made(&self) -> u64 {
        self.loops.as_ref().map_or(0, Loops::operations)
    }

    pub async fn stop_calling(&mut self) -> Result<()> {
        if let Some(loops) = self.loops.take() {
            loops.stop().await?;
        }
        Ok(())
    }
}
