//! The room that arriving tenants and uploads must leave on the disk.

use grano_vat::{Error, PublicKey, Result};

use super::Services;

/// A full disk would stop the node. On a small one, a tenth is enough.
const SPARE_BYTES: u64 = 1 << 30;

/// How many more bytes they may take.
pub(super) fn room(services: &Services) -> Result<u64> {
    let Some(folder) = &services.data_dir else { return Ok(u64::MAX) };
    let disk = rustix::fs::statvfs(folder).map_err(Error::failed)?;
    let spare = SPARE_BYTES.min(disk.f_blocks * disk.f_frsize / 10);
    Ok((disk.f_bavail * disk.f_frsize).saturating_sub(spare))
}

pub(super) fn check_room(services: &Services) -> Result<()> {
    if room(services)? == 0 { Err(no_room(services.key)) } else { Ok(()) }
}

pub(super) fn no_room(node: PublicKey) -> Error {
    Error::failed(format_args!(
        "node {node} would have less than 1 GiB of disk left, or less than a tenth of a small one"
    ))
}
