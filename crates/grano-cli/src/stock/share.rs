use std::sync::Arc;

use grano::{Bytes, Error, Peer, Ref, Reply, Result, Table, Trace};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::for_caller;
use super::pace::Pace;
use super::room::Room;

/// Files under paths such as `reports/may.txt`, saved in the ledger.
#[derive(Default, Serialize, Deserialize)]
pub struct Share {
    files: Table<String, Bytes>,
    #[serde(skip)]
    room: Option<Room>,
    #[serde(skip)]
    pace: Pace,
}

fn size(path: &str, content: &Bytes) -> usize {
    path.len() + content.len()
}

/// A file in a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The path below the folder that was listed.
    pub path: String,
    /// The file's size.
    pub bytes: u64,
}

/// Files under paths such as `reports/may.txt`, saved in the ledger.
#[grano::object]
impl Share {
    /// Stores a file, in place of any under that path.
    pub fn put(&mut self, path: String, content: Bytes) -> Result<()> {
        let path = checked(&path)?;
        let sizes = self.files.iter().map(|(path, content)| size(path, content));
        let old = self.files.get(path).map(|old| size(path, old));
        self.room.get_or_insert_with(|| Room::taken_by(sizes)).put(old, size(path, &content))?;
        self.files.insert(path.to_owned(), content);
        Ok(())
    }

    /// A file's content.
    pub fn get(&self, path: String) -> Result<Bytes> {
        // The path stays out of the error: it would show a folder's holder where the folder lies.
        self.files.get(checked(&path)?).cloned().ok_or_else(|| Error::failed("no such file"))
    }

    /// Removes a file, and says whether it was there.
    pub fn remove(&mut self, path: String) -> Result<bool> {
        let path = checked(&path)?;
        let Some(content) = self.files.remove(path) else { return Ok(false) };
        self.room = self.room.map(|room| room.without(size(path, &content)));
        Ok(true)
    }

    /// Every file, or every file at any depth in one folder.
    pub fn list(&self, folder: Option<String>) -> Result<Vec<Entry>> {
        let prefix =
            folder.as_deref().map(checked).transpose()?.map(|path| format!("{path}/")).unwrap_or_default();
        let entry = |(path, content): (&String, &Bytes)| {
            Some(Entry { path: path.strip_prefix(&prefix)?.to_owned(), bytes: content.len() as u64 })
        };
        Ok(self.files.range(prefix.clone()..).map_while(entry).collect())
    }

    /// A reference to one folder, which reaches nothing outside it.
    pub fn folder(&self, path: String) -> Result<Ref<Folder>> {
        Ok(Ref::new(Folder::new(grano::this::<Self>(), checked(&path)?.to_owned(), self.pace.clone())))
    }
}

/// How many bytes a folder may have passed on to its share and not yet seen saved.
const UNSAVED_BYTES: usize = 16 << 20;

/// One folder of a [`Share`], with the same methods.
#[derive(Trace)]
pub struct Folder {
    share: Ref<Share>,
    path: String,
    #[trace(skip)]
    unsaved: Arc<Semaphore>,
    #[trace(skip)]
    pace: Pace,
}

/// One folder of a storage share.
#[grano::object]
impl Folder {
    fn new(share: Ref<Share>, path: String, pace: Pace) -> Self {
        Self { share, path, unsaved: Arc::new(Semaphore::new(UNSAVED_BYTES)), pace }
    }

    /// `name` is the share's name, then the folder's path: `files/reports`.
    pub(super) async fn restore(peer: Peer, name: String) -> Result<Self> {
        let (share, path) =
            name.split_once('/').ok_or_else(|| Error::failed("a folder is named SHARE/PATH"))?;
        let path = checked(path)?.to_owned();
        Ok(Self::new(peer.load::<Share>(share).await?, path, Pace::default()))
    }

    fn within(&self, path: &str) -> Result<String> {
        Ok(format!("{}/{}", self.path, checked(path)?))
    }

    /// Stores a file, in place of any under that path.
    pub async fn put(&mut self, path: String, content: Bytes) -> Result<Reply<()>> {
        // Waiting here slows the sender. Its files would otherwise pile up in the tenant's inbox.
        let bytes = size(&path, &content).min(UNSAVED_BYTES) as u32;
        let room = self.unsaved.clone().acquire_many_owned(bytes).await.expect("it is never closed");
        let saving = for_caller(&self.share)?.put(self.within(&path)?, content);
        Ok(Reply::later(async move {
            let _until_saved = room;
            saving.await
        }))
    }

    /// A file's content.
    pub async fn get(&mut self, path: String) -> Result<Reply<Bytes>> {
        let (share, path) = (for_caller(&self.share)?, self.within(&path)?);
        Ok(self.pace.forward(|| share.get(path), Bytes::len).await)
    }

    /// Removes a file, and says whether it was there.
    pub fn remove(&self, path: String) -> Result<Reply<bool>> {
        Ok(for_caller(&self.share)?.remove(self.within(&path)?))
    }

    /// Every file, or every file at any depth in one folder.
    pub async fn list(&mut self, folder: Option<String>) -> Result<Reply<Vec<Entry>>> {
        let folder = folder.map_or_else(|| Ok(self.path.clone()), |folder| self.within(&folder))?;
        let bytes =
            |entries: &Vec<Entry>| entries.iter().map(|entry| entry.path.len() + size_of::<Entry>()).sum();
        let share = for_caller(&self.share)?;
        Ok(self.pace.forward(|| share.list(Some(folder)), bytes).await)
    }

    /// A reference to one folder, which reaches nothing outside it.
    pub fn folder(&self, path: String) -> Result<Ref<Folder>> {
        Ok(Ref::new(Folder::new(self.share.clone(), self.within(&path)?, self.pace.clone())))
    }
}

/// The one spelling of a path: no slash at either end, and no part that seems to lead elsewhere.
fn checked(path: &str) -> Result<&str> {
    let path = path.trim_matches('/');
    if path.split('/').any(|part| matches!(part, "" | "." | "..")) {
        return Err(Error::failed("a path is names joined by `/`, none of them empty, `.` or `..`"));
    }
    Ok(path)
}
