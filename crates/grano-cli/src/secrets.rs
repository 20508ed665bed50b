//! Files that only their owner may read: node keys, admin capabilities and saved tickets.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use grano::SecretKey;
use rustix::process::{Gid, getegid, getgroups};

use crate::failure::{Exit, Failure, Outcome};

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a random number generator");
    bytes
}

/// Makes a folder and its missing parents, so that they outlast a power cut as the files in them do.
pub(crate) fn create_private_dir(path: &Path) -> Outcome {
    let create = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create().map_err(Failure::io("create", path))
}

/// A file of mode 0600 that appears under its name whole and synced, or not at all.
pub(crate) struct PrivateFile<'a> {
    path: &'a Path,
    folder: &'a Path,
    staged: tempfile::NamedTempFile,
}

impl<'a> PrivateFile<'a> {
    /// Fails now if the folder cannot be written, before the caller makes a secret it would then lose.
    pub(crate) fn stage(path: &'a Path) -> Outcome<Self> {
        let folder = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let staged = tempfile::NamedTempFile::new_in(folder).map_err(Failure::io("write", path))?;
        Ok(Self { path, folder, staged })
    }

    /// Like `stage`, for a file that must not exist yet.
    pub(crate) fn stage_new(path: &'a Path) -> Outcome<Self> {
        check_absent(path)?;
        Self::stage(path)
    }

    /// Writes the file, unless it exists.
    pub(crate) fn create(self, content: &[u8]) -> Outcome {
        self.commit(content, |staged, path| staged.persist_noclobber(path))
    }

    /// Writes the file, in place of any that exists.
    pub(crate) fn replace(self, content: &[u8]) -> Outcome {
        self.commit(content, |staged, path| staged.persist(path))
    }

    fn commit(
        mut self,
        content: &[u8],
        rename: fn(tempfile::NamedTempFile, &Path) -> Result<File, tempfile::PersistError>,
    ) -> Outcome {
        let write = || -> io::Result<()> {
            self.staged.write_all(content)?;
            self.staged.as_file().sync_all()?;
            rename(self.staged, self.path)?;
            File::open(self.folder)?.sync_all()
        };
        write().map_err(Failure::io("write", self.path))
    }
}

pub(crate) fn check_absent(path: &Path) -> Outcome {
    if path.symlink_metadata().is_ok() {
        let message =
            "exists, and may be the only copy of what it holds. Fix: remove it, or choose another name";
        return Err(Failure::new(Exit::Io, format_args!("{} {message}", path.display())));
    }
    Ok(())
}

/// Reads a secret, and refuses one that users outside this process's groups could have read too.
pub(crate) fn read_private(path: &Path) -> Outcome<String> {
    let file = File::open(path).map_err(Failure::io("read", path))?;
    let metadata = file.metadata().map_err(Failure::io("read", path))?;
    let (mode, group) = (metadata.mode(), Gid::from_raw(metadata.gid()));
    // A container platform gives each file of a volume to a group of the node's, at every mount.
    let is_own_group = group == getegid() || getgroups().map_err(io::Error::from)?.contains(&group);
    if mode & if is_own_group { 0o007 } else { 0o077 } != 0 {
        let message = format!(
            "{} holds a secret, but its mode {:03o} opens it to other users. Fix: chmod 600 {}",
            path.display(),
            mode & 0o777,
            crate::output::shell_word(path),
        );
        return Err(Failure::new(Exit::Config, message));
    }
    io::read_to_string(file).map_err(Failure::io("read", path))
}

pub(crate) fn create_key(path: &Path) -> Outcome<SecretKey> {
    let seed = random();
    PrivateFile::stage(path)?.create(format!("{}\n", hex::encode(seed)).as_bytes())?;
    Ok(SecretKey::from_seed(seed))
}

pub(crate) fn read_key(path: &Path) -> Outcome<SecretKey> {
    let mut seed = [0; 32];
    hex::decode_to_slice(read_private(path)?.trim(), &mut seed).map_err(|_| {
        let message =
            "is not a node key (64 hexadecimal digits). Fix: put back the file that `grano init` wrote";
        Failure::new(Exit::Config, format_args!("{} {message}", path.display()))
    })?;
    Ok(SecretKey::from_seed(seed))
}
