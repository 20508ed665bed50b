//! The room that arriving tenants and uploads must leave on the disk.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use grano_vat::{Error, PublicKey, Result};
use grano_vat::dep::Mutex;
use walkdir::WalkDir;

use super::Services;

/// A full disk would stop the node. On a small one, a tenth is enough.
const SPARE_BYTES: u64 = 1 << 30;

const WARN_EVERY: Duration = Duration::from_secs(60);

/// What a write must leave free.
#[derive(Clone, Copy)]
pub(super) enum Margin {
    /// For a restore, which may have the tenant's last copy.
    Spare,
    /// Also the room for a [`second_copy`].
    SecondCopy,
}

/// The bytes that are free, and those that should stay so.
fn measure(services: &Services) -> Result<(u64, u64)> {
    let Some(folder) = &services.data_dir else { return Ok((u64::MAX, 0)) };
    let disk = rustix::fs::statvfs(folder).map_err(Error::failed)?;
    Ok((disk.f_bavail * disk.f_frsize, SPARE_BYTES.min(disk.f_blocks * disk.f_frsize / 10)))
}

/// How many more bytes they may take.
pub(super) fn room(services: &Services) -> Result<u64> {
    measure(services).map(|(free, spare)| free.saturating_sub(spare))
}

/// A member that has been away may be sent its ledgers whole, and keeps its old copies until those have arrived.
pub(super) fn second_copy(services: &Services) -> u64 {
    let is_member = services.ledger.status().iter().any(|it| it.members.len() > 1);
    let files = services.data_dir.iter().filter(|_| is_member).flat_map(WalkDir::new);
    // The store deletes files all the time.
    files.flat_map(|file| file?.metadata()).map(|it| it.blocks() * 512).sum()
}

/// For a message of a ledger's. No room was reserved here for the files that came while this node was away, so it
/// stays behind rather than take the last of its disk for them.
pub(super) fn check_message(services: &Services, message: &[u8]) -> Result<()> {
    static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
    if !grano_ledger::has_bulk(message) || !measure(services).is_ok_and(|(free, spare)| free < spare / 2) {
        return Ok(());
    }
    let mut warned = WARNED.lock();
    if warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
        *warned = Some(Instant::now());
        tracing::warn!("this node cannot catch up with a ledger's files until its disk has more room");
    }
    Err(no_room(services.key))
}

pub(super) fn check_room(services: &Services) -> Result<()> {
    if room(services)? == 0 { Err(no_room(services.key)) } else { Ok(()) }
}

pub(super) fn no_room(node: PublicKey) -> Error {
    Error::failed(format_args!(
        "node {node} would have less than 1 GiB of disk left, or less than a tenth of a small one, \
         besides the room for a second copy of any ledgers that have keepers"
    ))
}
