//! Documents and folders, written the obvious way.

use std::collections::BTreeMap;

use grano::{Error, ErrorKind, Identity, Peer, Promise, PublicKey, Ref, Reply, Result, Trace};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

#[derive(Default, Serialize, Deserialize, Trace)]
pub struct Doc {
    lines: Vec<String>,
    listeners: Vec<Ref<Doc>>,
    #[serde(skip)]
    #[trace(skip)]
    latest: watch::Sender<String>,
    #[serde(skip)]
    #[trace(skip)]
    attended: watch::Sender<usize>,
}

#[grano::object]
impl Doc {
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    pub fn append(&mut self, line: String) {
        self.listeners.retain(|listener| listener.oneway().append(&line).is_ok());
        self.latest.send_replace(line.clone());
        self.lines.push(line);
    }

    pub fn subscribe(&mut self, listener: Ref<Doc>) {
        self.listeners.push(listener);
    }

    pub fn listeners(&self) -> usize {
        self.listeners.len()
    }

    pub async fn stay_busy(&mut self, until: Promise<Doc>) {
        let _ = until.await;
    }

    pub fn caller(&self) -> Option<PublicKey> {
        grano::caller().map(|caller| caller.peer)
    }

    /// A long poll.
    pub fn next(&self) -> Reply<String> {
        Reply::later(self.next_line())
    }

    /// A long poll whose answer is in its error.
    pub fn next_as_error(&self) -> Reply<()> {
        let line = self.next_line();
        Reply::later(async { Err(Error::failed(line.await?)) })
    }

    /// A long poll that is never stopped.
    pub async fn next_of(&self, other: Ref<Doc>) -> Result<String> {
        Ref::outright(&other).next().await
    }

    /// Runs for as long as its caller is there.
    pub async fn attend(&self) {
        self.attended.send_modify(|count| *count += 1);
        grano::caller_gone().await;
        self.attended.send_modify(|count| *count -= 1);
    }

    pub fn attended(&self) -> usize {
        *self.attended.borrow()
    }

    fn next_line(&self) -> impl Future<Output = Result<String>> + use<> {
        let mut latest = self.latest.subscribe();
        async move {
            latest.changed().await.map_err(Error::failed)?;
            Ok(latest.borrow().clone())
        }
    }
}

#[derive(Default, Serialize, Deserialize, Trace)]
pub struct Folder {
    docs: BTreeMap<String, Ref<Doc>>,
    folders: BTreeMap<String, Ref<Folder>>,
}

#[grano::object]
impl Folder {
    pub fn get(&self, name: &str) -> Result<&Ref<Doc>, &str> {
        self.docs.get(name).ok_or("no such document")
    }

    pub fn take(&mut self, name: &str) -> Result<Ref<Doc>, &str> {
        self.docs.remove(name).ok_or("no such document")
    }

    /// Answers only after the call has returned.
    pub fn take_later(&mut self, name: &str, when: Promise<Doc>) -> Result<Promise<Doc>, &str> {
        let doc = self.docs.remove(name).ok_or("no such document")?;
        let ((promise, resolver), when) = (Promise::pending(), Ref::outright(&when));
        Peer::current().unwrap().spawn(async move {
            let _ = when.resolved().await;
            resolver.resolve(Ok(doc));
        });
        Ok(promise)
    }

    pub fn put(&mut self, name: String, doc: Ref<Doc>, is_outright: bool) {
        self.docs.insert(name, if is_outright { Ref::outright(&doc) } else { doc });
    }

    pub async fn name_of(&self, doc: Ref<Doc>) -> Result<Option<String>> {
        let doc = Ref::identity(&doc).await?;
        for (name, each) in &self.docs {
            if Ref::identity(each).await? == doc {
                return Ok(Some(name.clone()));
            }
        }
        Ok(None)
    }

    pub fn remove(&mut self, doc: Identity) -> bool {
        self.docs.extract_if(.., |_, each| Ref::try_identity(each) == Ok(Some(doc))).count() > 0
    }

    /// Makes it if there is none.
    pub fn folder(&mut self, name: String) -> Ref<Folder> {
        self.folders.entry(name).or_insert_with(|| Ref::new(Folder::default())).clone()
    }

    pub fn mount(&mut self, name: String, folder: Ref<Folder>, is_outright: bool) {
        self.folders.insert(name, if is_outright { Ref::outright(&folder) } else { folder });
    }

    pub fn send(&self, name: String, to: Ref<Folder>) -> Reply<()> {
        to.put(&name, &self.docs[&name], true)
    }

    pub fn fresh(&self) -> Ref<Folder> {
        Ref::outright(&Ref::new(Folder::default()))
    }

    pub fn echo(&self, doc: Ref<Doc>) -> Ref<Doc> {
        doc
    }

    pub fn echo_folder(&self, folder: Ref<Folder>) -> Ref<Folder> {
        folder
    }
}

/// Stands in front of a folder.
#[derive(Trace)]
pub struct Facet(pub Ref<Folder>);

#[grano::object]
impl Facet {
    pub fn take(&self, name: String) -> Promise<Doc> {
        self.0.take(name)
    }

    pub async fn take_slowly(&self, name: String) -> Result<Ref<Doc>> {
        self.0.take(name).await
    }

    pub fn put(&self, name: String, doc: Ref<Doc>) -> Reply<()> {
        self.0.put(name, doc, false)
    }
}

/// Whether the document can be read. The only other outcome allowed is a revocation.
pub async fn works(doc: &Ref<Doc>) -> bool {
    doc.read().await.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Revoked, "{error}")).is_ok()
}
