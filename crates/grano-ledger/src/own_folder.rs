//! A place of this user's own, within a folder in which anybody can write.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

/// Makes `grano-UID` in a folder such as `/tmp`. It fails if somebody else could have put files there.
pub fn own_folder_in(shared: &Path) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let own = shared.join(format!("grano-{user}"));
    create_private(&own)?;
    let found = fs::symlink_metadata(&own)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not this user's alone", own.display())));
    }
    Ok(own)
}

pub(crate) fn create_private(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
