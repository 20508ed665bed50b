//! What one node saw that only another can judge. Claims wait in a file until the load is over.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytemuck::{CheckedBitPattern, NoUninit, Zeroable};
use parking_lot::Mutex;

use super::{ObjectId, Records};
use crate::clock::{MILLISECOND, Nanos};

#[derive(Clone, Copy, Debug, PartialEq, Eq, NoUninit, CheckedBitPattern)]
#[repr(u16)]
pub enum ClaimKind {
    /// The host keeps the object alive for the whole run.
    Permanent,
    /// The object was freed at this time.
    Freed,
    /// One more holder was sent the object, by a certificate that expires at this time, if any.
    Shared,
    /// A holder dropped a reference that worked until this time.
    Released,
    /// A holder gave up, at this time, a reference that may have broken earlier.
    Abandoned,
    /// Something uncounted, such as a message by token or a certificate never sent, held it until this time.
    Used,
    /// A hand-off naming the object was neither redeemed nor expired at this time.
    Pinned,
    /// A holder got it from a node whose claims may be lost. The claim names that node, and has no time.
    Received,
    /// Something that holds it began to wait for a peer that stays slow past the load.
    Stalled,
    /// One such wait ended at this time.
    Resumed,
    /// It was made again for a token. The claim has the original's short name, and no time.
    Restored,
    /// A peer began to open a token at this time. The subject is the short name of the token's object.
    Opened,
    /// Such a peer dropped what it had opened at this time.
    Closed,
    /// The next message on its reference was delivered without it. The host claims this, naming the sender.
    Skipped,
    /// The sender was told that this one message was turned away, which leaves its reference working.
    Declined,
    /// The sender was told that the message was not delivered, because its reference is of no use.
    NeverDelivered,
    /// The sender was told at this time that the message's reference had broken.
    BrokenAt,
}

#[derive(Clone, Copy, Debug, NoUninit, CheckedBitPattern)]
#[repr(C)]
pub struct Claim {
    pub kind: ClaimKind,
    /// The node that can judge it.
    pub node: u16,
    /// An object's serial or a message's number, unless the kind says otherwise.
    pub subject: u32,
    /// A time in milliseconds, unless the kind says otherwise.
    detail: i32,
}

impl Claim {
    pub fn on_object(kind: ClaimKind, object: ObjectId, at: Nanos) -> Self {
        Self::on_message(kind, object.node, object.serial, at)
    }

    pub fn on_message(kind: ClaimKind, node: u32, number: u32, at: Nanos) -> Self {
        Self { kind, node: node as u16, subject: number, detail: at.div_euclid(MILLISECOND) as i32 }
    }

    pub fn naming(kind: ClaimKind, object: ObjectId, name: u32) -> Self {
        Self { detail: name.cast_signed(), ..Self::on_object(kind, object, 0) }
    }

    pub fn skipped(host: usize, sender: usize, number: u32) -> Self {
        Self { detail: sender as i32, ..Self::on_message(ClaimKind::Skipped, host as u32, number, 0) }
    }

    pub fn name(&self) -> u32 {
        self.detail.cast_unsigned()
    }

    pub fn at(&self) -> Nanos {
        Nanos::from(self.detail) * MILLISECOND
    }
}

const RING: u64 = 8192;

/// The newest claims, in the shared records, where a kill cannot lose them.
#[derive(Zeroable)]
#[repr(C)]
pub(super) struct ClaimRing {
    pushed: AtomicU64,
    spilled: AtomicU64,
    entries: [[AtomicU32; 3]; RING as usize],
}

pub struct ClaimLog {
    ring: &'static ClaimRing,
    file: File,
    pushing: Mutex<()>,
    spilling: Mutex<()>,
}

fn log_path(folder: &Path, node: usize) -> PathBuf {
    folder.join(format!("claims-{node}"))
}

/// Where `node` finds the claims that `sender` made about its objects and messages.
pub fn inbox_path(folder: &Path, node: usize, sender: usize) -> PathBuf {
    folder.join(format!("claims-{node}-from-{sender}"))
}

impl ClaimLog {
    pub fn open(folder: &Path, records: &Records) -> io::Result<Self> {
        let file = crate::files::open_in_place(&log_path(folder, records.node))?;
        Ok(Self { ring: &records.board.claims, file, pushing: Mutex::new(()), spilling: Mutex::new(()) })
    }

    pub fn push(&self, claim: Claim) -> io::Result<()> {
        let _pushing = self.pushing.lock();
        let pushed = self.ring.pushed.load(Relaxed);
        if pushed - self.ring.spilled.load(Acquire) == RING {
            self.spill()?;
        }
        let words: [u32; 3] = bytemuck::cast(claim);
        let entry = &self.ring.entries[(pushed % RING) as usize];
        entry.iter().zip(words).for_each(|(cell, word)| cell.store(word, Relaxed));
        self.ring.pushed.store(pushed + 1, Release);
        Ok(())
    }

    /// Moves the ring's claims to the file. Each has a fixed place there, so a kill in the middle
    /// does no harm.
    pub fn spill(&self) -> io::Result<()> {
        let _spilling = self.spilling.lock();
        let (from, to) = (self.ring.spilled.load(Relaxed), self.ring.pushed.load(Acquire));
        let entry =
            |index| self.ring.entries[(index % RING) as usize].each_ref().map(|cell| cell.load(Relaxed));
        let words: Vec<[u32; 3]> = (from..to).map(entry).collect();
        self.file.write_all_at(bytemuck::cast_slice(&words), from * size_of::<Claim>() as u64)?;
        self.ring.spilled.store(to, Release);
        Ok(())
    }
}

pub(super) fn read_claims(path: &Path, mut visit: impl FnMut(Claim) -> io::Result<()>) -> io::Result<()> {
    let file = File::open(path)?;
    let count = file.metadata()?.len() / size_of::<Claim>() as u64;
    let mut reader = BufReader::with_capacity(1 << 16, file);
    let mut bytes = [0; size_of::<Claim>()];
    for _ in 0..count {
        reader.read_exact(&mut bytes)?;
        let claim = bytemuck::checked::try_pod_read_unaligned(&bytes);
        visit(claim.map_err(|_| io::Error::other(format!("{path:?} is damaged")))?)?;
    }
    Ok(())
}

/// Sorts a node's claims into one file for each node that they concern, and returns those nodes.
pub fn route_claims(folder: &Path, records: &Records) -> io::Result<Vec<usize>> {
    use std::collections::btree_map::{BTreeMap, Entry};
    use std::io::{BufWriter, Write};

    ClaimLog::open(folder, records)?.spill()?;
    let mut inboxes = BTreeMap::new();
    read_claims(&log_path(folder, records.node), |claim| {
        let inbox = match inboxes.entry(usize::from(claim.node)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let file = File::create(inbox_path(folder, *entry.key(), records.node))?;
                entry.insert(BufWriter::new(file))
            }
        };
        inbox.write_all(bytemuck::bytes_of(&claim))
    })?;
    inboxes.into_iter().map(|(node, mut inbox)| inbox.flush().map(|()| node)).collect()
}
