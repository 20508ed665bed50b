//! What a member has promised, kept in its machine's memory.
//!
//! A process that follows a crash cannot tell from its disk that the disk was not put back. A file in `/dev/shm`
//! outlives the process, but is in no snapshot of a disk, and ends with the boot. Losing it only costs time.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, symlink},
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Folder, MemberId, codec,
    raft::{LogId, Vote},
    wire::{Farewell, Run},
};

const MEMORY: &str = "/dev/shm";
const TMPFS: rustix::fs::FsWord = 0x0102_1994;
/// A link from a site's files to its data folder.
const FOLDER: &str = "folder";

/// A run, and the least that a disk must hold to have all that the run has acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Promises {
    pub run: Run,
    pub least: Farewell,
}

impl Promises {
    pub(crate) fn are_kept_by(&self, disk: Farewell) -> bool {
        let least = self.least;
        let has_vote = disk.term > least.term || (disk.term, disk.voted_for) == (least.term, least.voted_for);
        disk.history == least.history && has_vote && disk.last_log >= least.last_log
    }
}

/// Where one group's promises outlive its process.
pub(crate) trait Slate: Send + Sync {
    fn read(&self) -> Option<Promises>;
    /// Afterwards it holds these or none.
    fn write(&self, promises: Option<Promises>);
}

/// Gives the slate for the group of a home.
pub(crate) type Slates = Box<dyn Fn(MemberId) -> Option<Arc<dyn Slate>> + Send + Sync>;

/// Keeps a slate up to date while a member runs.
pub(crate) struct Pledge {
    slate: Option<Arc<dyn Slate>>,
    made: Mutex<Option<Promises>>,
}

impl Pledge {
    pub(crate) fn new(slate: Option<Arc<dyn Slate>>) -> Self {
        Self { slate, made: Mutex::default() }
    }

    pub(crate) fn read(&self) -> Option<Promises> {
        self.slate.as_ref()?.read()
    }

    pub(crate) fn set(&self, promises: Option<Promises>) {
        if let Some(slate) = &self.slate {
            let mut made = self.made.lock();
            *made = promises;
            slate.write(promises);
        }
    }

    /// Call this, like the next, after the sync and before anybody hears of it.
    pub(crate) fn add_entries(&self, last: Option<LogId>) {
        self.change(|least| least.last_log = least.last_log.max(last));
    }

    pub(crate) fn add_vote(&self, vote: &Vote) {
        self.change(|least| (least.term, least.voted_for) = (vote.leader_id.term, vote.leader_id.voted_for));
    }

    fn change(&self, change: impl FnOnce(&mut Farewell)) {
        if let Some((slate, made)) = self.slate.as_ref().zip(self.made.lock().as_mut()) {
            change(&mut made.least);
            slate.write(Some(*made));
        }
    }
}

/// The slates of whoever holds this folder's lock.
pub(crate) fn in_memory(folder: &Folder) -> Slates {
    let site = open_site(folder).inspect_err(|error| {
        tracing::warn!(%error, "cannot use {MEMORY}, so after a crash this node must hear every member of its ledgers");
    });
    let site = site.ok();
    Box::new(move |home| {
        let (path, _lock) = site.as_ref()?;
        Some(Arc::new(MemoryFile { path: path.join(home.to_string()), file: Mutex::default() }))
    })
}

fn open_site(folder: &Folder) -> io::Result<(PathBuf, File)> {
    let user = rustix::process::geteuid().as_raw();
    let root = Path::new(MEMORY).join(format!("grano-{user}"));
    let create = |path| DirBuilder::new().recursive(true).mode(0o700).create(path);
    if rustix::fs::statfs(MEMORY)?.f_type != TMPFS {
        return Err(io::Error::other("it is not in memory"));
    }
    create(&root)?;
    let found = fs::symlink_metadata(&root)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not this user's alone", root.display())));
    }
    for site in fs::read_dir(&root)? {
        let _ = remove_if_orphaned(&site?.path());
    }
    let site = root.join(format!("{:032x}", folder.lock().site));
    create(&site)?;
    let lock = File::open(&site)?;
    lock.lock_shared()?;
    let _ = fs::remove_file(site.join(FOLDER));
    symlink(fs::canonicalize(folder.path())?, site.join(FOLDER))?;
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
