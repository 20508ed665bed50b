//! All of the workspace but the fields of an account, which its next release changes.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use grano::{
    Any, Bytes, CallKey, Data, Error, Forward, GrantId, Holder, Interface, Log, Peer, Position, Promise, Ref,
    Result, SavedFile, SavedRef, Stream, Table, This, Ticket, Trace, Unsaved,
};
use grano_cli::App;

use crate::Account;

/// Whoever holds it is its owner. The other roles are facets.
#[derive(Default, Data)]
struct Doc {
    lines: Log<String>,
    files: Table<String, SavedFile>,
    /// When the latest upload of each name began. Only that one may be stored.
    #[trace(skip)]
    uploads: Unsaved<HashMap<String, Instant>>,
}

#[grano::object]
impl Doc {
    pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
        self.lines.follow(after)
    }

    pub fn append(&mut self, #[once] key: CallKey, line: String) -> u64 {
        self.add(line)
    }

    #[post]
    fn add(&mut self, line: String) -> u64 {
        self.lines.push(line)
    }

    pub async fn upload(this: &This<Self>, name: String, bytes: Stream<Bytes>) -> Result<()> {
        let began = Instant::now();
        this.update(|doc| doc.uploads.insert(name.clone(), began)).await?;
        let file = SavedFile::write(bytes).await;
        this.update(|doc| {
            if doc.uploads.get(&name) != Some(&began) {
                return Err(Error::failed("a later upload has that name"));
            }
            doc.uploads.remove(&name);
            file.map(|file| _ = doc.files.insert(name, file))
        })
        .await?
    }

    pub fn download(&self, name: String) -> Result<Stream<Bytes>> {
        self.files.get(&name).map(SavedFile::read).ok_or(Error::failed("no such file"))
    }

    /// The reminder ends with its caller's access.
    pub fn remind(&mut self, seconds: u64, line: String) -> Result<()> {
        grano::post::<Self>().add(line).after(Duration::from_secs(seconds)).send()
    }

    pub async fn invite(_: &This<Self>, name: String, may_edit: bool) -> Result<Ticket> {
        if may_edit { invite::<Editor>(name).await } else { invite::<Viewer>(name).await }
    }

    /// In every role, and through other tenants' folders.
    pub async fn who(_: &This<Self>) -> Result<Vec<Holder>> {
        host().holders::<Self>(&key()).await
    }

    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        unshare(grant).await
    }
}

#[derive(Trace)]
struct Editor(Ref<Doc>);

#[grano::object]
impl Editor {
    async fn restore(host: Peer, key: String) -> Result<Self> {
        host.load(&key).await.map(Self)
    }

    pub fn follow(&self, after: Position) -> Forward<Stream<(Position, String)>> {
        self.0.forward().follow(after)
    }

    pub fn download(&self, name: String) -> Forward<Stream<Bytes>> {
        self.0.forward().download(name)
    }

    pub fn append(&self, key: CallKey, line: String) -> Forward<u64> {
        self.0.forward().append(key, line)
    }

    pub fn upload(&self, name: String, bytes: Stream<Bytes>) -> Forward<()> {
        self.0.forward().upload(name, bytes)
    }

    pub fn remind(&self, seconds: u64, line: String) -> Forward<()> {
        self.0.forward().remind(seconds, line)
    }

    pub fn invite(&self, name: String, may_edit: bool) -> Forward<Ticket> {
        self.0.forward().invite(name, may_edit)
    }

    pub fn unshare(&self, grant: GrantId) -> Forward<bool> {
        self.0.forward().unshare(grant)
    }
}

#[derive(Trace)]
struct Viewer(Ref<Doc>);

#[grano::object]
impl Viewer {
    async fn restore(host: Peer, key: String) -> Result<Self> {
        host.load(&key).await.map(Self)
    }

    pub fn follow(&self, after: Position) -> Forward<Stream<(Position, String)>> {
        self.0.forward().follow(after)
    }

    pub fn download(&self, name: String) -> Forward<Stream<Bytes>> {
        self.0.forward().download(name)
    }
}

/// A folder of any tenants' documents and folders.
#[derive(Default, Data)]
struct Dir {
    entries: Table<String, SavedRef<Any>>,
}

#[grano::object]
impl Dir {
    /// The entry outlasts the caller's access to this folder, and ends with her access to the item.
    pub async fn put(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|dir| _ = dir.entries.insert(name, item)).await
    }

    pub fn get(&self, name: String) -> Result<Promise<Any>, &str> {
        self.entries.get(&name).map(SavedRef::get).ok_or("no such entry")
    }

    pub fn remove(&mut self, name: String) -> bool {
        self.entries.remove(&name).is_some()
    }

    pub async fn invite(_: &This<Self>, name: String) -> Result<Ticket> {
        invite::<Self>(name).await
    }

    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        unshare(grant).await
    }
}

#[grano::object]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    /// The key, the debit and the post are one save. Returns what is left.
    pub fn pay(&mut self, #[once] key: CallKey, name: String, amount: u32) -> Result<u64> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        let left = self.balance.checked_sub(amount.into()).ok_or(Error::failed("not enough"))?;
        payee.post().credit(amount).if_undelivered(grano::post::<Self>().credit(amount)).send()?;
        self.balance = left;
        Ok(left)
    }

    pub fn deposit(&mut self, #[once] key: CallKey, amount: u32) {
        self.credit(amount);
    }

    /// For posts, which need no key.
    pub fn credit(&mut self, amount: u32) {
        self.balance += u64::from(amount);
    }

    pub fn balance(&self) -> u64 {
        self.balance
    }
}

#[derive(Trace)]
struct Wallet(Ref<Account>);

#[grano::object]
impl Wallet {
    async fn restore(host: Peer, key: String) -> Result<Self> {
        host.load(&key).await.map(Self)
    }

    pub fn pay(&self, key: CallKey, name: String, amount: u32) -> Forward<u64> {
        self.0.forward().pay(key, name, amount)
    }

    pub fn balance(&self) -> Forward<u64> {
        self.0.forward().balance()
    }
}

/// A ticket for the `T` that has the running object's key. It ends with the caller's access.
async fn invite<T: Interface>(name: String) -> Result<Ticket> {
    Ok(host().mint::<T>(&key()).label(name).under(&grano::access()?).await?.into_ticket())
}

async fn unshare(grant: GrantId) -> Result<bool> {
    host().revoke_under(&grano::access()?, grant).await
}

fn host() -> Peer {
    Peer::current().expect("a method is running")
}

fn key() -> String {
    grano::key().expect("the object is saved")
}

pub fn app() -> App {
    let app = App::new().saved::<Doc>("doc").saved::<Dir>("dir").saved::<Account>("account");
    let app = app.restored("editor", Editor::restore).restored("viewer", Viewer::restore);
    let app = app.restored("wallet", Wallet::restore).show_holders("dir");
    let app = app.facet_of::<Editor, Doc>().facet_of::<Viewer, Doc>().facet_of::<Wallet, Account>();
    ["doc", "editor", "viewer", "dir", "account"].into_iter().fold(app, App::allow_saved_refs)
}
