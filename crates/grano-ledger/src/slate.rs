//! Files in `/dev/shm`, which outlive the process, end with the boot, and are in no snapshot of a disk.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

use crate::{
    Folder, MemberId, codec,
    own_folder::{create_private, own_folder_in},
    raft::{Promises, Slate},
};

const MEMORY: &str = "/dev/shm";
const TMPFS: rustix::fs::FsWord = 0x0102_1994;
/// A link from a site's files to its data folder.
const FOLDER: &str = "folder";

/// Gives the slate for the group of a home.
pub(crate) type Slates = Box<dyn Fn(MemberId) -> Option<Arc<dyn Slate>> + Send + Sync>;

/// The slates of whoever holds this folder's lock.
pub(crate) fn in_memory(folder: &Folder) -> Slates {
    let site = open_site(folder.path(), folder.lock().site).inspect_err(|error| {
        tracing::warn!(%error, "cannot use {MEMORY}, so after a crash this node must hear every member of its ledgers");
    });
    let site = site.ok();
    Box::new(move |home| {
        let (path, _lock) = site.as_ref()?;
        Some(Arc::new(MemoryFile { path: path.join(home.to_string()), file: Mutex::default() }))
    })
}

/// A file for the count of writes that a node has made at one path, whichever disk was mounted there.
pub(crate) struct Tally {
    pub path: PathBuf,
    _lock: File,
}

impl Tally {
    pub(crate) fn of(folder: &Path, node: MemberId) -> io::Result<Self> {
        let name = xxhash_rust::xxh3::xxh3_128(fs::canonicalize(folder)?.as_os_str().as_encoded_bytes());
        let (site, lock) = open_site(folder, name)?;
        Ok(Self { path: site.join(node.to_string()), _lock: lock })
    }
}

fn open_site(folder: &Path, name: u128) -> io::Result<(PathBuf, File)> {
    if rustix::fs::statfs(MEMORY)?.f_type != TMPFS {
        return Err(io::Error::other("it is not in memory"));
    }
    let root = own_folder_in(Path::new(MEMORY))?;
    for site in fs::read_dir(&root)? {
        let _ = remove_if_orphaned(&site?.path());
    }
    let site = root.join(format!("{name:032x}"));
    create_private(&site)?;
    let lock = File::open(&site)?;
    lock.lock_shared()?;
    let _ = fs::remove_file(site.join(FOLDER));
    symlink(fs::canonicalize(folder)?, site.join(FOLDER))?;
    Ok((site, lock))
}

/// A data folder that is deleted leaves its slates behind.
fn remove_if_orphaned(site: &Path) -> io::Result<()> {
    let lock = File::open(site)?;
    lock.try_lock()?;
    if !fs::read_link(site.join(FOLDER))?.try_exists()? {
        fs::remove_dir_all(site)?;
    }
    Ok(())
}

struct MemoryFile {
    path: PathBuf,
    file: Mutex<Option<File>>,
}

impl Slate for MemoryFile {
    fn read(&self) -> Option<Promises> {
        let bytes = fs::read(&self.path).ok()?;
        let (length, rest) = bytes.split_first()?;
        codec::decode(rest.get(..usize::from(*length))?).ok()
    }

    fn write(&self, promises: Option<Promises>) {
        let mut file = self.file.lock();
        // One write within a page, which a kill cannot tear.
        *file = promises.and_then(|promises| {
            let (file, bytes) =
                (file.take().or_else(|| File::create(&self.path).ok())?, codec::encode(&promises));
            file.write_all_at(&[&[u8::try_from(bytes.len()).ok()?], &bytes[..]].concat(), 0).ok()?;
            Some(file)
        });
        if file.is_none()
            && let Err(error) = fs::remove_file(&self.path)
        {
            assert!(
                error.kind() == io::ErrorKind::NotFound,
                "cannot remove {:?}, which is out of date: {error}",
                self.path
            );
        }
    }
}
