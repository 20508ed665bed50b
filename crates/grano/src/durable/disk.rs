//! The room that arriving tenants and uploads must leave on the disk.

use grano_vat::{Error, Result};

use super::Services;

/// A full disk would stop the node. On a small one, a tenth is enough.
const SPARE_BYTES: u64 = 1 << 30;

pub(super) fn check_room(services: &Services) -> Result<()> {
    let Some(folder) = &services.data_dir else { return Ok(()) };
    let disk = rustix::fs::statvfs(folder).map_err(Error::failed)?;
    let spare = SPARE_BYTES.min(disk.f_blocks * disk.f_frsize / 10);
    if disk.f_bavail * disk.f_frsize < spare {
        return Err(Error::failed(format!(
            "node {} has less than {} MiB of disk left",
            services.key,
            spare >> 20
        )));
    }
    Ok(())
}
