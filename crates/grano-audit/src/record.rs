//! What the processes write down: one line of JSON and one `write` an event, so a kill loses none.
//!
//! An intention is written before the act, and an outcome after it. All processes share one machine's
//! monotonic clock, so times compare across files.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result};
use grano::{ErrorKind, Identity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Nanoseconds on the machine's monotonic clock.
pub type Time = u64;
pub const SECOND: Time = 1_000_000_000;

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as Time * SECOND + time.tv_nsec as Time
}

pub fn span(duration: Duration) -> Time {
    duration.as_nanos() as Time
}

/// The audit's own random name for an object, a handle, a gate or a certificate.
pub type Id = u64;

pub fn new_id() -> Id {
    rand::random()
}

/// One life of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Process {
    pub node: usize,
    pub life: usize,
}

/// The `seq`th message on one handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Stamp {
    pub handle: Id,
    pub seq: u32,
}

/// A grant or a revocable reference.
#[derive(Clone, Copy, Debug, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Gate {
    pub id: Id,
    /// A tenant, whose removal closes it too.
    pub maker: Id,
    pub is_membrane: bool,
    /// It has been put on another tenant's object, so another node may be checking it.
    pub is_held: bool,
}

/// What a reference is meant to lead to, and what can cut it off.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Authority {
    pub object: Id,
    pub is_saved: bool,
    /// Removing the tenant closes it like a gate.
    pub tenant: Id,
    /// What the object's host checks, whoever made it.
    pub gates: Vec<Gate>,
    /// What its holder checks before sending.
    pub guards: Vec<Gate>,
    /// Gates that it came through, and that must not end it.
    pub spared: Vec<(Id, Mercy)>,
    pub way: Way,
}

impl Authority {
    /// The gates and tenants at whose end no more of its messages may start.
    pub fn closers_at_host(&self) -> impl Iterator<Item = Id> {
        self.gates.iter().flat_map(|gate| [gate.id, gate.maker]).chain([self.tenant])
    }

    pub fn closers(&self) -> impl Iterator<Item = Id> {
        self.closers_at_host().chain(self.guards.iter().flat_map(|gate| [gate.id, gate.maker]))
    }

    /// The tenants that made its gates and guards.
    pub fn makers(&self) -> impl Iterator<Item = Id> {
        self.gates.iter().chain(&self.guards).map(|gate| gate.maker)
    }

    /// For a ticket.
    pub fn grant(&self) -> Id {
        self.gates.last().expect("a ticket has a grant").id
    }
}

/// Why a reference does not end with a gate that it came through.
#[derive(Clone, Copy, Debug, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub enum Mercy {
    Outright,
    FirstContact,
    /// It went back through the gate that it came out of.
    Moved,
}

/// How a reference came out of a share.
#[derive(Clone, Copy, Debug, Default, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub enum Way {
    #[default]
    Direct,
    Returned,
    /// Returned, and another tenant hosts it.
    Fetched,
    /// Passed in and returned.
    Echoed,
    /// Returned and passed back in.
    Moved,
    Listener,
    SentToListener,
    Minted,
    Reshared,
}

/// Where a tenant is, if it may leave its node: a guest, a nomad, or any that a keeper serves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lodging {
    /// That of its ledger.
    pub home: usize,
    /// Present if it can be moved or removed.
    pub tenant: Option<Id>,
}

/// How long a peer stays on its node.
#[derive(Clone, Copy)]
pub enum Stay {
    /// It is never removed, and is on its home node.
    Settled,
    Lodging(Lodging),
    /// As long as a short-lived node, which has rules of its own.
    Visit,
}

impl Stay {
    pub fn parts(self) -> (bool, Option<Lodging>) {
        (matches!(self, Self::Settled), if let Self::Lodging(it) = self { Some(it) } else { None })
    }
}

/// How a handle came to be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Made,
    Opened,
    /// Passed on, after the messages that precede this stamp.
    Passed(Stamp),
    /// The result of this call.
    Returned(Stamp),
    Redeemed {
        certificate: Id,
        by_recipient: bool,
    },
    Forged,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub kind: ErrorKind,
    pub text: String,
}

impl From<grano::Error> for Failure {
    fn from(error: grano::Error) -> Self {
        Self { kind: error.kind(), text: error.to_string() }
    }
}

impl Failure {
    pub fn is_break(&self) -> bool {
        matches!(self.kind, ErrorKind::NotDelivered | ErrorKind::OutcomeUnknown)
    }

    pub fn rules_out_delivery(&self) -> bool {
        !matches!(self.kind, ErrorKind::OutcomeUnknown | ErrorKind::Failed | ErrorKind::TimedOut)
    }
}

/// An object's answer to a message.
#[derive(Clone, Copy, Debug, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Seen {
    pub stamp: Stamp,
    pub object: Id,
    /// How many notes the object has taken, and the last of them.
    pub notes: u64,
    pub last: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    Kill,
    Stop,
    OldDisk,
    EmptyDisk,
    /// It starts on what a backup has.
    Restore,
    Pause,
    Isolate,
    Mute,
    /// From the node this many places further on.
    CutFrom(usize),
    /// From its two keepers, while the others still reach it.
    CutFromKeepers,
    Reset,
    /// Each packet holds the node up, so that it falls behind.
    DearPackets,
}

impl Fault {
    pub fn name(self) -> String {
        format!("{self:?}").trim_end_matches(|c: char| !c.is_alphabetic()).to_owned()
    }

    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::Stop | Self::OldDisk | Self::EmptyDisk | Self::Restore)
    }
}

/// What a node says of its own connections, once a second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub over_udp: u64,
    pub over_tcp: u64,
    /// These count from its start.
    pub lost: u64,
    pub parities: u64,
    pub ticks_behind: u64,
}

/// What a till has taken so far.
#[derive(Clone, Copy, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Tape {
    pub length: usize,
    pub last: Option<Id>,
}

/// A way by which a saved object shows its state.
#[derive(Clone, Copy, Debug, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub enum Outlet {
    Reply,
    Message,
    LateAnswer,
    LateMessage,
    Resolution,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TillEvent {
    Shown {
        tape: Tape,
        outlet: Outlet,
    },
    /// The call that made this entry was told so.
    Undone {
        entry: Id,
    },
    /// A call was answered on a reference after another had failed on it like this.
    AnsweredAfter(Failure),
    Read {
        asked: Time,
        entries: Vec<Id>,
    },
    /// Its node has shut down and started again. Each change sent one message.
    Stopped {
        began: Time,
        saved: usize,
        heard: usize,
    },
}

/// How a message goes on a saved reference.
#[derive(Clone, Copy, Debug, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub enum Manner {
    Post,
    TimedPost,
    Call,
    Forward,
}

#[derive(Clone, Copy, Debug, PartialEq, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Letter {
    pub id: Id,
    pub manner: Manner,
    /// Its sender was asked to send it after this.
    pub written: Time,
}

impl Letter {
    pub fn is_post(&self) -> bool {
        matches!(self.manner, Manner::Post | Manner::TimedPost)
    }
}

/// What a tray has saved.
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub struct Mail {
    pub posted: Vec<Letter>,
    pub returned: Vec<Letter>,
    /// With the time at which its method started.
    pub received: Vec<(Letter, Time)>,
}

/// How a saved reference depends on the grant that may be revoked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Tie {
    ReceiversGrant,
    FoldersGrant,
    Guard,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PostEvent {
    /// The tray with the first ticket has saved a reference to that with the second.
    Tied {
        tie: Tie,
        sender: String,
        receiver: String,
    },
    Confirmed(Letter),
    Revoking,
    Revoked,
    /// Once the faults were over.
    Read {
        asked: Time,
        sender: Mail,
        receiver: Mail,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ArchiveEvent {
    /// A call whose key is its entry has been told the entry's number in the log.
    Added {
        entry: Id,
        number: u64,
        is_repeat: bool,
    },
    Heard {
        entry: Id,
        number: u64,
    },
    /// A retry or a resuming reader has failed.
    GaveUp(Failure),
    Uploaded {
        version: u64,
    },
    Downloaded {
        asked: Time,
        version: u64,
        is_whole: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Archive(Id, ArchiveEvent),
    /// A tray's method starts in this process. Its change may yet be undone.
    Receiving {
        letter: Id,
    },
    Post(Id, PostEvent),
    Till(Id, TillEvent),
    /// `is_settled` here and below: the peer is never removed, and is on its home node.
    Made {
        object: Id,
        is_settled: bool,
        lodging: Option<Lodging>,
    },
    /// This process's node is the tenant's home.
    Tenant {
        tenant: Id,
    },
    Freed {
        object: Id,
    },
    Issued {
        handle: Id,
        authority: Authority,
        origin: Origin,
    },
    Held {
        handle: Id,
        is_settled: bool,
        lodging: Option<Lodging>,
    },
    Dropped {
        handle: Id,
    },
    Broke {
        handle: Id,
        failure: Failure,
    },
    /// With its break, its holder was told that so many of its one-way messages may not have started.
    Tallied {
        handle: Id,
        lost: u64,
    },
    Sent {
        stamp: Stamp,
        wants_reply: bool,
    },
    Delivered {
        stamp: Stamp,
        object: Id,
        thread: i32,
    },
    /// A call that returns a reference has nothing `Seen`.
    Answered {
        stamp: Stamp,
        outcome: Result<Option<Seen>, Failure>,
    },
    /// The call has a deadline, which is no earlier than this.
    Deadline {
        stamp: Stamp,
        due: Time,
    },
    Cancelling {
        stamp: Stamp,
    },
    /// A long poll is about to make its reply.
    Replying {
        stamp: Stamp,
    },
    /// A long poll listens for `caller_gone()`.
    Listening {
        stamp: Stamp,
    },
    /// That has completed.
    Deserted {
        stamp: Stamp,
    },
    /// A large message, reply or gift is being made. It is for whoever reads the records.
    Bulky {
        stamp: Stamp,
        bytes: usize,
    },
    /// A large message or reply came, whole or not.
    Weighed {
        stamp: Stamp,
        is_intact: bool,
    },
    /// The method has changed its object and sent a message, and will now panic.
    Panicking {
        stamp: Stamp,
    },
    /// That change or message has been seen.
    Survived {
        stamp: Stamp,
    },
    Identified {
        handle: Id,
        identity: Identity,
    },
    /// Its giver had sent the messages that precede `after` through another handle with the same identity.
    Follows {
        handle: Id,
        after: Stamp,
    },
    /// This tenant passed the handle to another on its node.
    Relayed {
        handle: Id,
        tenant: Id,
    },
    /// `after` is the next message on the handle that it was made from.
    Certified {
        certificate: Id,
        after: Stamp,
        began: Time,
    },
    Minted {
        authority: Authority,
        ticket: String,
    },
    /// This process is making a revocable reference.
    Lent {
        gate: Id,
    },
    Closing {
        gate: Id,
    },
    Closed {
        gate: Id,
    },
    /// The revocation failed, or was given up.
    Unclosed {
        gate: Id,
    },
    /// This process has begun to serve that node's ledger, or has its lease back.
    Serving {
        home: usize,
    },
    /// This process has begun a try at handing that node's ledger over.
    HandingOver {
        home: usize,
    },
    /// It has given that try up.
    Kept {
        home: usize,
    },
    /// This process has lost that node's ledger, without a stop or a hand-over.
    TermEnded {
        home: usize,
    },
    /// A link between that node and a node of this process has ended, without a stop.
    LinkEnded {
        with: usize,
    },
    /// This process has asked for a tenant to move to another node.
    Moving {
        tenant: Id,
        to: usize,
    },
    Moved {
        tenant: Id,
        outcome: Result<(), Failure>,
    },
    /// A visiting node's `shutdown()` has returned. The node is a gate, whose `Closing` came before the call.
    Left {
        gate: Id,
        unfinished: usize,
    },
    /// So has that of this process's main node.
    Stopped {
        unfinished: usize,
    },
    /// The grant ends at some moment between these.
    Expires {
        gate: Id,
        earliest: Time,
        latest: Time,
    },
    /// An operation other than a stamped message failed.
    Trouble {
        doing: String,
        failure: Failure,
    },
    /// All that a ticket gave once the faults were over: a saved object's notes.
    Audited {
        authority: Authority,
        outcome: Result<Vec<Stamp>, Failure>,
    },
    Began {
        nodes: usize,
        lease: Time,
        cert_ttl: Time,
    },
    /// From here on, outages may exceed what references are promised to outlast.
    Storm,
    Fault {
        process: Process,
        fault: Fault,
        from: Time,
    },
    /// What this node's paths do to datagrams from now on. It is for whoever reads the records, and no rule uses it.
    Weather {
        node: usize,
        conditions: String,
    },
    /// How often the relays did something to a datagram, or a stranger's counters say that something happened.
    Counted {
        what: String,
        times: usize,
    },
    Traffic(Traffic),
    /// One of the process's threads spent this much of the last second waiting for a core. It excuses nothing.
    Starved {
        wait: Time,
    },
    /// The cluster did not do what it should by itself: a node exited, or never became ready.
    Mishap {
        what: String,
    },
    /// After a mishap, the load was stopped and the queues had time to empty.
    Drained,
    Ended,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub at: Time,
    pub by: Process,
    pub event: Event,
}

static JOURNAL: OnceLock<(Process, File)> = OnceLock::new();

/// Starts this process's record.
pub fn begin(folder: &Path, process: Process) -> Result<()> {
    let path = folder.join(format!("{}.{}.record", process.node, process.life));
    let file = File::options().append(true).create_new(true).open(path)?;
    JOURNAL.set((process, file)).ok().context("a process takes part in one audit")
}

pub fn log(event: Event) {
    log_at(now(), event);
}

pub fn log_at(at: Time, event: Event) {
    let (by, file) = JOURNAL.get().expect("the record has begun");
    let mut line = serde_json::to_vec(&Entry { at, by: *by, event }).expect("events are plain data");
    line.push(b'\n');
    (&*file).write_all(&line).expect("the record is writable");
}

/// The records of all processes, in order of time.
pub fn read(folder: &Path) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for file in folder.read_dir()? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == "record") {
            let (mut reader, mut line) = (BufReader::new(File::open(&path)?), String::new());
            // A kill can cut the last line at a page boundary.
            while reader.read_line(&mut line)? > 0 && line.ends_with('\n') {
                entries.push(serde_json::from_str::<Entry>(&line).with_context(|| line.clone())?);
                line.clear();
            }
        }
    }
    entries.sort_by_key(|entry| entry.at);
    Ok(entries)
}
