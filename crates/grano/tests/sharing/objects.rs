//! Documents and folders, written the obvious way.

use std::collections::BTreeMap;

use grano::{
    Data, Error, ErrorKind, Identity, Peer, Promise, PublicKey, Ref, Reply, Result, This, Trace, Unsaved,
};
use tokio::sync::watch;

#[derive(Default, Data)]
pub struct Doc {
    lines: Vec<String>,
    listeners: grano::UntilRestart<Vec<Ref<Doc>>>,
    #[trace(skip)]
    latest: Unsaved<watch::Sender<String>>,
    #[trace(skip)]
    attended: Unsaved<watch::Sender<usize>>,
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
        self.listeners.push(Ref::while_shared(&listener));
    }

    pub fn listeners(&self) -> usize {
        self.listeners.len()
    }

    pub async fn stay_busy(_: &This<Self>, until: Promise<Doc>) {
        let _busy = grano_vat::turn::this().and_then(|this| this.pause());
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
    pub async fn next_of(_: &This<Self>, other: Ref<Doc>) -> Result<String> {
        Ref::outright(&other).next().await
    }

    /// Runs for as long as its caller is there.
    pub async fn attend(this: &This<Self>) -> Result<()> {
        let attended = this.read(|doc| doc.attended.clone()).await?;
        attended.send_modify(|count| *count += 1);
        grano::caller_gone().await;
        attended.send_modify(|count| *count -= 1);
        Ok(())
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

#[derive(Default, grano::Data, Trace)]
pub struct Folder {
    docs: grano::UntilRestart<BTreeMap<String, Ref<Doc>>>,
    folders: grano::UntilRestart<BTreeMap<String, Ref<Folder>>>,
    stamps: u64,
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

    /// The same, even if another object handed the document out.
    pub fn keep(&mut self, name: String, doc: Ref<Doc>, is_outright: bool) {
        self.put(name, Ref::while_shared(&doc), is_outright);
    }

    /// Puts a document in a subfolder, whoever hosts that.
    pub fn pass_down(&mut self, folder: String, doc: Ref<Doc>) -> Reply<()> {
        Reply::later(self.folder(folder).put("passed", Ref::outright(&Ref::while_shared(&doc)), false))
    }

    /// Moves a document into a subfolder.
    pub fn file(&mut self, name: String, folder: String) -> Result<Reply<()>, &str> {
        let doc = self.docs.remove(&name).ok_or("no such document")?;
        Ok(Reply::later(self.folder(folder).put(name, doc, false)))
    }

    /// Appends to a document as it starts, after a wait, and as it ends.
    pub async fn stamp(_: &This<Self>, doc: Ref<Doc>) -> Result<()> {
        doc.append("first").await?;
        doc.append("second").await?;
        doc.oneway().append("third")
    }

    pub fn stamp_later(&self, doc: Ref<Doc>) -> Reply<()> {
        Reply::later(async move {
            doc.read().await?;
            doc.append("later").await
        })
    }

    /// Saves, so that a saved folder's message leaves after the call has ended.
    pub fn stamp_at_once(&mut self, doc: Ref<Doc>) -> Result<()> {
        self.stamps += 1;
        doc.oneway().append("at once")
    }

    /// How a document ends, as this folder sees it.
    pub async fn end_of(this: &This<Self>, name: &str) -> Result<(String, bool)> {
        let doc = this.read(|folder| folder.docs[name].clone()).await?;
        let why = doc.broken().await;
        Ok((why.to_string(), Ref::failure(&doc).is_some() && doc.oneway().append("too late").is_err()))
    }

    /// Keeps whatever another folder returns when it is sent a document.
    pub async fn lend(this: &This<Self>, name: String, to: Ref<Folder>) -> Result<()> {
        let doc = this.read(|folder| to.echo(&folder.docs[&name])).await?.await?;
        this.update(|folder| _ = folder.docs.insert(name, doc)).await
    }

    /// The same, in a call that is piped on a subfolder of the other's.
    pub async fn lend_down(this: &This<Self>, name: String, to: Ref<Folder>) -> Result<()> {
        let doc = this.read(|folder| to.folder("sub").echo(&folder.docs[&name])).await?.await?;
        this.update(|folder| _ = folder.docs.insert(name, doc)).await
    }

    pub async fn name_of(this: &This<Self>, doc: Ref<Doc>) -> Result<Option<String>> {
        let doc = Ref::identity(&doc).await?;
        for (name, each) in &this.read(|folder| folder.docs.0.clone()).await? {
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
        let folder = Ref::while_shared(&folder);
        self.folders.insert(name, if is_outright { Ref::outright(&folder) } else { folder });
    }

    pub fn send(&self, name: String, to: Ref<Folder>) -> Reply<()> {
        Reply::later(to.put(&name, &self.docs[&name], true))
    }

    /// It calls the folder by the caller's own reference.
    pub fn facet(&self) -> Ref<Facet> {
        Ref::new(Facet(grano::this()))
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
        Reply::later(self.0.put(name, doc, false))
    }
}

/// Whether the document can be read. The only other outcome allowed is a revocation.
pub async fn works(doc: &Ref<Doc>) -> bool {
    doc.read().await.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Revoked, "{error}")).is_ok()
}
