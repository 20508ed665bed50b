//! A tenant that other nodes reach with no gate on what it gives them, and the objects that it offers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use grano::{Bytes, GrantId, Node, Peer, Ref, Result, Ticket};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};

use super::objects::Object;

/// A ticket does not keep its object alive.
static MINTED: Mutex<Vec<Ref<grano::Any>>> = Mutex::new(Vec::new());
/// The long polls that are running in this process.
static POLLS: AtomicU64 = AtomicU64::new(0);

const DAY: Duration = Duration::from_secs(86_400);
/// A stock Linux kernel's limit on a socket's buffers.
const STOCK_BUFFER: usize = 212_992;
/// How long a [`Worker`]'s method computes.
pub const WORK: Duration = Duration::from_micros(50);
/// Every byte of a file that is read.
pub const FILLER: u8 = 7;

fn keep<T>(reference: Ref<T>) -> Ref<T> {
    MINTED.lock().push(reference.clone().cast());
    reference
}

#[derive(Clone, grano::Trace)]
pub struct Desk {
    node: Node,
    peer: Peer,
}

/// Adds a tenant to `node`, and gives a ticket to its desk.
pub async fn add_tenant(node: &Node, name: &str) -> Result<Ticket> {
    let peer = node.peer(name).await?;
    let desk = keep(peer.host(Desk { node: node.clone(), peer: peer.clone() }));
    Ok(peer.mint_for(&desk, "desk").first_contact().outright().await?.into_ticket())
}

/// Gives this process's UDP sockets the buffers that they would get from a stock kernel.
pub fn use_stock_buffers() -> std::io::Result<()> {
    use rustix::net::{SocketType, sockopt};
    use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

    let this = pidfd_open(getpid(), PidfdFlags::empty())?;
    let entries = std::fs::read_dir("/proc/self/fd")?.collect::<std::io::Result<Vec<_>>>()?;
    for number in entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // A copy stays valid if its owner closes the original.
        let file = match pidfd_getfd(&this, number, PidfdGetfdFlags::empty()) {
            Err(rustix::io::Errno::BADF) => continue,
            file => file?,
        };
        if sockopt::socket_type(&file) == Ok(SocketType::DGRAM) {
            sockopt::set_socket_send_buffer_size(&file, STOCK_BUFFER)?;
            sockopt::set_socket_recv_buffer_size(&file, STOCK_BUFFER)?;
        }
    }
    Ok(())
}

#[grano::object]
impl Desk {
    pub fn object(&self) -> Ref<Object> {
        Ref::new(Object::new())
    }

    pub fn objects(&self, count: usize) -> Vec<Ref<Object>> {
        (0..count).map(|_| self.object()).collect()
    }

    /// Stands for an object of another desk, and passes each call on to it.
    pub async fn relay(&self, desk: Ticket) -> Result<Ref<Object>> {
        Ok(Ref::new(Relay(self.peer.open::<Desk>(&desk).object().await?)).cast())
    }

    /// Shares a folder that holds an object of another desk.
    pub async fn share_folder(&self, desk: Ticket) -> Result<Ticket> {
        let folder = keep(Ref::new(Folder(self.peer.open::<Desk>(&desk).object().await?)));
        Ok(self.peer.mint_for(&folder, "folder").under(&grano::access()?).await?.into_ticket())
    }

    /// A grant of this desk, and of all that comes from it, which expires tomorrow.
    pub async fn share_for_a_day(&self) -> Result<Ticket> {
        let desk = keep(Ref::new(self.clone()));
        Ok(self
            .peer
            .mint_for(&desk, "for a day")
            .expires_in(DAY)
            .under(&grano::access()?)
            .await?
            .into_ticket())
    }

    pub async fn revoke(&self, grant: GrantId) -> Result<bool> {
        self.peer.revoke(grant).await
    }

    pub async fn add_tenant(&self, name: String) -> Result<Ticket> {
        add_tenant(&self.node, &name).await
    }

    pub async fn remove_tenant(&self, name: String) -> Result<bool> {
        self.node.remove_peer(&name).await
    }

    pub fn workers(&self, count: usize) -> Vec<Ref<Worker>> {
        (0..count).map(|_| Ref::new(Worker)).collect()
    }

    /// Calls the worker. Returns false if that was refused as overloaded.
    pub async fn employ(&self, worker: Ref<Worker>) -> Result<bool> {
        match worker.work().await {
            Err(error) if error.kind() == grano::ErrorKind::Overloaded => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub fn printer(&self) -> Ref<Printer> {
        Ref::new(Printer { printed: 0 })
    }

    /// A file on a slow disk, so that many reads are under way before the first reply.
    pub async fn read(&self, length: usize) -> Bytes {
        tokio::time::sleep(Duration::from_millis(500)).await;
        vec![FILLER; length].into()
    }

    /// Waits for a database that hangs, and takes no notice of its caller.
    pub async fn hang(&self) {
        tokio::time::sleep(DAY).await
    }

    /// Waits for a change that never comes, for as long as its caller does.
    pub async fn long_poll(&self) {
        POLLS.fetch_add(1, Relaxed);
        grano::caller_gone().await;
        POLLS.fetch_sub(1, Relaxed);
    }

    /// The long polls that are running on this node.
    pub fn long_polls(&self) -> u64 {
        POLLS.load(Relaxed)
    }

    /// Opens long polls at another desk, and leaves them open.
    pub async fn open_polls_at(&self, desk: Ticket, count: usize) -> anyhow::Result<()> {
        let polls = open_polls(&self.peer.open(&desk).await?, count).await?;
        self.peer.spawn(futures_util::future::join_all(polls));
        Ok(())
    }

    pub fn use_stock_buffers(&self) -> anyhow::Result<()> {
        Ok(use_stock_buffers()?)
    }

    /// Stops this process for good. To the other nodes that is a cut.
    pub fn fall_silent(&self) -> anyhow::Result<()> {
        Ok(kill_process(getpid(), Signal::STOP)?)
    }
}

/// Calls or references that are asked for at once while a case is set up.
pub const BATCH: usize = 1000;

/// Returns once all of them are running. No other poll may be open on the desk's node.
pub async fn open_polls(desk: &Ref<Desk>, count: usize) -> anyhow::Result<Vec<grano::Reply<()>>> {
    let mut polls = Vec::new();
    while polls.len() < count {
        polls.extend((polls.len()..count).take(BATCH).map(|_| desk.long_poll()));
        desk.long_polls().await?;
    }
    expect_polls(desk, count).await?;
    Ok(polls)
}

pub async fn expect_polls(desk: &Ref<Desk>, expected: usize) -> anyhow::Result<()> {
    super::lifetimes::expect_count("long polls", expected as u64, || desk.long_polls()).await
}

#[derive(grano::Trace)]
struct Relay(Ref<Object>);

#[grano::object]
impl Relay {
    pub async fn echo(&self, data: Bytes) -> Result<Bytes> {
        self.0.echo(data).await
    }
}

#[derive(grano::Trace)]
pub struct Folder(Ref<Object>);

#[grano::object]
impl Folder {
    pub fn get(&self) -> Ref<Object> {
        self.0.clone()
    }
}

pub struct Worker;

#[grano::object]
impl Worker {
    pub fn work(&mut self) {
        let began = Instant::now();
        while began.elapsed() < WORK {}
    }
}

pub struct Printer {
    printed: usize,
}

#[grano::object]
impl Printer {
    /// Keeps every other message waiting until this call is cancelled.
    pub async fn jam(&mut self) {
        grano::caller_gone().await;
    }

    /// Returns how many were printed before.
    pub fn print(&mut self) -> usize {
        self.printed += 1;
        self.printed - 1
    }
}
