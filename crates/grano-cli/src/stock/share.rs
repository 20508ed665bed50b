use std::sync::Arc;

use grano::{
    Any, Bytes, Data, Error, Forward, Peer, Promise, Ref, Reply, Result, SavedFile, SavedRef, Stream, Table,
    This, Trace, Unsaved,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::for_caller;
use super::pace::Pace;
use super::paths::{self, check_new, checked};
use super::room::{Room, check_write};
use super::underway::{Place, Underway};

/// Files under paths such as `reports/may.txt`, saved in the ledger.
#[derive(Default, Data)]
#[data(version = 2, since = 1)]
pub struct Share {
    files: Table<String, Content>,
    #[serde(default)]
    links: Table<String, SavedRef<Any>>,
    room: Unsaved<Option<Room>>,
    /// What a listing of every file takes. It is added up again when the share is loaded.
    listing_bytes: Unsaved<Option<usize>>,
    family: Unsaved<Family>,
    file_writes: Unsaved<Underway>,
    link_writes: Unsaved<Underway>,
}

#[derive(Clone, Data)]
#[serde(untagged)]
enum Content {
    /// It is in memory with the share.
    Put(Bytes),
    Uploaded(SavedFile),
}

/// A listing must fit in one message.
const MAX_LISTING: usize = grano::MAX_MESSAGE - (1 << 20);

const MAX_LINKS: usize = 10_000;

fn entry_bytes(path: &str) -> usize {
    path.len() + 24
}

/// What the folders that come from one share, or from one folder's tickets, have in common.
#[derive(Clone)]
struct Family {
    pace: Pace,
    /// The memory that they may take, since a caller can ask for any number of them.
    room: Arc<Semaphore>,
}

const FAMILY_BYTES: usize = 64 << 20;
/// What a folder takes besides its path.
const FOLDER_OVERHEAD: usize = 256;

impl Default for Family {
    fn default() -> Self {
        Self { pace: Pace::default(), room: Arc::new(Semaphore::new(FAMILY_BYTES)) }
    }
}

/// An uploaded file counts against its tenant's quota instead.
fn size(path: &str, content: &Content) -> usize {
    path.len() + if let Content::Put(bytes) = content { bytes.len() } else { 0 }
}

/// What every path in a folder starts with.
fn prefix_of(folder: Option<String>) -> Result<String> {
    Ok(folder.as_deref().map(checked).transpose()?.map(|path| format!("{path}/")).unwrap_or_default())
}

/// The path stays out of it: that would show a folder's holder where the folder lies.
fn no_such_file() -> Error {
    Error::failed("no such file")
}

/// A file in a listing.
#[derive(Clone, Debug, PartialEq, Eq, grano::Data)]
pub struct Entry {
    /// The path below the folder that was listed.
    pub path: String,
    /// The file's size.
    pub bytes: u64,
}

/// Files under paths such as `reports/may.txt`, saved in the ledger.
#[grano::object(roles(viewer < editor))]
impl Share {
    /// The path under which a file is stored, given that or its stand-in.
    fn find(&self, path: &str) -> Result<Option<String>> {
        let path = checked(path)?;
        if self.files.get(path).is_some() {
            return Ok(Some(path.to_owned()));
        }
        let Some((stem, is_it)) = paths::stood_for(path) else { return Ok(None) };
        Ok(self.starting_with(stem).map(|(path, _)| path).find(|path| is_it(path)).cloned())
    }

    fn starting_with(&self, start: &str) -> impl Iterator<Item = (&String, &Content)> {
        self.files.range(start.to_owned()..).take_while(move |(path, _)| path.starts_with(start))
    }

    /// Stores a file, in place of any under that path.
    #[role(editor)]
    pub fn put(&mut self, path: String, content: Bytes) -> Result<()> {
        self.store(self.begin(&path)?, Content::Put(content))
    }

    /// Like `put`, for a file of any size. It fails if a later write to that path ends first.
    #[role(editor)]
    pub async fn upload(this: &This<Self>, path: String, bytes: Stream<Bytes>) -> Result<()> {
        check_new(checked(&path)?)?;
        let place = this.read(|share| share.begin(&path)).await??;
        let file = SavedFile::write(bytes).await?;
        this.update(|share| share.store(place, Content::Uploaded(file))).await?
    }

    fn begin(&self, path: &str) -> Result<Place> {
        Ok(self.file_writes.begin(match self.find(path)? {
            Some(stored) => stored,
            None => check_new(checked(path)?).and(checked(path))?.to_owned(),
        }))
    }

    fn store(&mut self, place: Place, content: Content) -> Result<()> {
        self.file_writes.0.clone().finish(place, |path| {
            self.make_room(&path, &path, &content)?;
            self.files.insert(path, content);
            Ok(())
        })
    }

    /// Moves a file to a path that is free. That is one step, so no revocation or crash can lose the file.
    #[role(editor)]
    pub fn rename(&mut self, from: String, to: String) -> Result<()> {
        let from = self.find(&from)?.ok_or_else(no_such_file)?;
        if self.find(&to)?.is_some() {
            return Err(Error::failed("there is a file at the new path already"));
        }
        let (to, content) = (checked(&to)?, self.files.get(&from).expect("just found").clone());
        check_new(to)?;
        check_write(from.len() + size(to, &content))?;
        self.file_writes.0.clone().finish(self.file_writes.begin(to.to_owned()), |to| {
            self.make_room(&from, &to, &content)?;
            self.files.remove(&from);
            self.files.insert(to, content);
            Ok(())
        })
    }

    /// Counts a file at `path`, in place of any at `old_path`. If that fails, nothing has changed.
    fn make_room(&mut self, old_path: &str, path: &str, content: &Content) -> Result<()> {
        let old = self.files.get(old_path).map(|old| size(old_path, old));
        let entries = self.files.keys().map(|path| entry_bytes(path));
        let listing_bytes = self.listing_bytes.get_or_insert_with(|| entries.sum());
        let after = *listing_bytes + entry_bytes(path) - old.map_or(0, |_| entry_bytes(old_path));
        if after > MAX_LISTING.max(*listing_bytes) {
            return Err(Error::failed(format!("the share is full: its listing can be {MAX_LISTING} bytes")));
        }
        let sizes = self.files.iter().map(|(path, content)| size(path, content));
        self.room.get_or_insert_with(|| Room::taken_by(sizes)).put(old, size(path, content))?;
        *listing_bytes = after;
        Ok(())
    }

    /// The content of a file that was `put`.
    #[role(viewer)]
    pub fn get(&self, path: String) -> Result<Bytes> {
        match self.content(&path)? {
            Content::Put(bytes) => Ok(bytes.clone()),
            Content::Uploaded(_) => Err(Error::failed("this file was uploaded, so `download` it")),
        }
    }

    /// The content of any file.
    #[role(viewer)]
    pub fn download(&self, path: String) -> Result<Stream<Bytes>> {
        Ok(match self.content(&path)? {
            Content::Put(bytes) => Stream::iter([bytes.clone()]),
            Content::Uploaded(file) => file.read(),
        })
    }

    fn content(&self, path: &str) -> Result<&Content> {
        self.find(path)?.and_then(|path| self.files.get(&path)).ok_or_else(no_such_file)
    }

    /// Removes a file, and says whether it was there.
    #[role(editor)]
    pub fn remove(&mut self, path: String) -> Result<bool> {
        let Some(path) = self.find(&path)? else { return Ok(false) };
        let content = self.files.remove(&path).expect("just found");
        *self.room = self.room.map(|room| room.without(size(&path, &content)));
        *self.listing_bytes = self.listing_bytes.map(|bytes| bytes - entry_bytes(&path));
        Ok(true)
    }

    /// Every file, or every file at any depth in one folder.
    #[role(viewer)]
    pub fn list(&self, folder: Option<String>) -> Result<Vec<Entry>> {
        let prefix = prefix_of(folder)?;
        let [whole, capped, shortest] = paths::LENGTHS;
        let fits = |longest: &usize| {
            let names = self.starting_with(&prefix).map(|(path, _)| &path[prefix.len()..]);
            let bytes =
                |name: &str| entry_bytes("") + if name.len() > *longest { shortest } else { name.len() };
            names.map(bytes).sum::<usize>() <= MAX_LISTING
        };
        let longest = [whole, capped].into_iter().find(fits).unwrap_or(shortest);
        let entry = |(path, content): (&String, &Content)| Entry {
            path: paths::listed(path, prefix.len(), longest),
            bytes: match content {
                Content::Put(bytes) => bytes.len() as u64,
                Content::Uploaded(file) => file.size(),
            },
        };
        Ok(self.starting_with(&prefix).map(entry).collect())
    }

    /// Keeps a link to an object on any node, in place of any under that path.
    ///
    /// It outlasts restarts and the caller's access to this share, and ends with her access to the object.
    #[role(editor)]
    pub async fn link(this: &This<Self>, path: String, object: Ref<Any>) -> Result<()> {
        let path = check_new(checked(&path)?).and(checked(&path))?.to_owned();
        let place = this.read(|share| share.link_writes.begin(path)).await?;
        let object = Ref::save(&Ref::outright(&object)).await?;
        this.update(|share| {
            share.link_writes.0.clone().finish(place, |path| {
                if share.links.len() >= MAX_LINKS && share.links.get(&path).is_none() {
                    return Err(Error::failed(format!("a share can have {MAX_LINKS} links")));
                }
                share.links.insert(path, object);
                Ok(())
            })
        })
        .await?
    }

    /// The object that a link leads to.
    #[role(viewer)]
    pub fn follow(&self, path: String) -> Result<Promise<Any>> {
        self.links.get(checked(&path)?).map(SavedRef::get).ok_or_else(|| Error::failed("no such link"))
    }

    /// The path of every link, or of every link at any depth in one folder.
    #[role(viewer)]
    pub fn links(&self, folder: Option<String>) -> Result<Vec<String>> {
        let prefix = prefix_of(folder)?;
        let paths = self.links.range(prefix.clone()..).map_while(|(path, _)| path.strip_prefix(&prefix));
        Ok(paths.map(str::to_owned).collect())
    }

    /// Removes a link, and says whether it was there.
    #[role(editor)]
    pub fn unlink(&mut self, path: String) -> Result<bool> {
        Ok(self.links.remove(checked(&path)?).is_some())
    }

    /// A reference to one folder, which reaches nothing outside it.
    #[role(viewer)]
    pub fn folder(&self, path: String) -> Result<Ref<Folder>> {
        for_caller(&Ref::new(Folder::new(grano::this::<Self>(), checked(&path)?, self.family.0.clone())?))
    }
}

/// One folder of a [`Share`], with the same methods.
#[derive(Trace)]
pub struct Folder {
    share: Ref<Share>,
    path: String,
    #[trace(skip)]
    family: Family,
    #[trace(skip)]
    _room: OwnedSemaphorePermit,
}

/// One folder of a storage share.
#[grano::object(roles(viewer < editor))]
impl Folder {
    fn new(share: Ref<Share>, path: &str, family: Family) -> Result<Self> {
        paths::check_length(path)?;
        let room = family.room.clone().try_acquire_many_owned((path.len() + FOLDER_OVERHEAD) as u32);
        let _room = room.map_err(|_| Error::failed("too many folders are held: let go of some"))?;
        Ok(Self { share, path: path.to_owned(), family, _room })
    }

    /// `name` is the share's name, then the folder's path: `files/reports`.
    pub(super) async fn restore(peer: Peer, name: String) -> Result<Self> {
        let (share, path) =
            name.split_once('/').ok_or_else(|| Error::failed("a folder is named SHARE/PATH"))?;
        let path = checked(path)?;
        Self::new(peer.load::<Share>(share).await?, path, Family::default())
    }

    fn within(&self, path: &str) -> Result<String> {
        Ok(format!("{}/{}", self.path, checked(path)?))
    }

    /// Stores a file, in place of any under that path.
    #[role(editor)]
    pub fn put(&self, path: String, content: Bytes) -> Result<Forward<()>> {
        Ok(self.share.forward().put(self.within(&path)?, content))
    }

    /// Like `put`, for a file of any size.
    #[role(editor)]
    pub fn upload(&self, path: String, bytes: Stream<Bytes>) -> Result<Forward<()>> {
        Ok(self.share.forward().upload(self.within(&path)?, bytes))
    }

    /// The content of any file.
    #[role(viewer)]
    pub fn download(&self, path: String) -> Result<Forward<Stream<Bytes>>> {
        Ok(self.share.forward().download(self.within(&path)?))
    }

    /// The content of a file that was `put`.
    #[role(viewer)]
    pub async fn get(&mut self, path: String) -> Result<Reply<Bytes>> {
        let (share, path) = (for_caller(&self.share)?, self.within(&path)?);
        Ok(Reply::later(self.family.pace.call(move || share.get(path), Bytes::len).await))
    }

    /// Moves a file to a path that is free. That is one step, so no revocation or crash can lose the file.
    #[role(editor)]
    pub fn rename(&self, from: String, to: String) -> Result<Forward<()>> {
        Ok(self.share.forward().rename(self.within(&from)?, self.within(&to)?))
    }

    /// Removes a file, and says whether it was there.
    #[role(editor)]
    pub fn remove(&self, path: String) -> Result<Forward<bool>> {
        Ok(self.share.forward().remove(self.within(&path)?))
    }

    /// Every file, or every file at any depth in one folder.
    #[role(viewer)]
    pub async fn list(&mut self, folder: Option<String>) -> Result<Reply<Vec<Entry>>> {
        let folder = folder.map_or_else(|| Ok(self.path.clone()), |folder| self.within(&folder))?;
        let bytes =
            |entries: &Vec<Entry>| entries.iter().map(|entry| entry.path.len() + size_of::<Entry>()).sum();
        let share = for_caller(&self.share)?;
        Ok(Reply::later(self.family.pace.call(move || share.list(Some(folder)), bytes).await))
    }

    /// Keeps a link to an object on any node, in place of any under that path.
    #[role(editor)]
    pub fn link(&self, path: String, object: Ref<Any>) -> Result<Forward<()>> {
        Ok(self.share.forward().link(self.within(&path)?, Ref::outright(&object)))
    }

    /// The object that a link leads to.
    #[role(viewer)]
    pub fn follow(&self, path: String) -> Result<Promise<Any>> {
        Ok(self.share.follow(self.within(&path)?))
    }

    /// The path of every link, or of every link at any depth in one folder.
    #[role(viewer)]
    pub fn links(&self, folder: Option<String>) -> Result<Forward<Vec<String>>> {
        let folder = folder.map_or_else(|| Ok(self.path.clone()), |folder| self.within(&folder))?;
        Ok(self.share.forward().links(Some(folder)))
    }

    /// Removes a link, and says whether it was there.
    #[role(editor)]
    pub fn unlink(&self, path: String) -> Result<Forward<bool>> {
        Ok(self.share.forward().unlink(self.within(&path)?))
    }

    /// A reference to one folder, which reaches nothing outside it.
    #[role(viewer)]
    pub fn folder(&self, path: String) -> Result<Ref<Folder>> {
        for_caller(&Ref::new(Folder::new(self.share.clone(), &self.within(&path)?, self.family.clone())?))
    }
}
