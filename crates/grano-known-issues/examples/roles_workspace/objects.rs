//! All of the workspace but the fields of an account, which its next release changes.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use grano::{
    Any, Bytes, CallKey, Data, Error, GrantId, Holder, Interface, Log, Peer, Position, Promise, Ref, Result,
    Role, SavedFile, SavedRef, Stream, Table, This, Ticket, Unsaved,
};
use grano_cli::App;

use crate::Account;

/// Whoever holds it with no role is its owner.
#[derive(Default, Data)]
struct Doc {
    lines: Log<String>,
    files: Table<String, SavedFile>,
    /// When the latest upload of each name began. Only that one may be stored.
    #[trace(skip)]
    uploads: Unsaved<HashMap<String, Instant>>,
}

#[grano::object(roles(viewer < commenter < editor))]
impl Doc {
    #[role(viewer)]
    pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
        self.lines.follow(after)
    }

    #[role(commenter)]
    pub fn comment(&mut self, #[once] key: CallKey, text: String) -> Result<u64> {
        Ok(self.add(format!("{}: {text}", grano::access()?.user().as_deref().unwrap_or("A guest"))))
    }

    #[role(editor)]
    pub fn append(&mut self, #[once] key: CallKey, line: String) -> u64 {
        self.add(line)
    }

    #[post]
    fn add(&mut self, line: String) -> u64 {
        self.lines.push(line)
    }

    #[role(editor)]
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

    #[role(viewer)]
    pub fn download(&self, name: String) -> Result<Stream<Bytes>> {
        self.files.get(&name).map(SavedFile::read).ok_or(Error::failed("no such file"))
    }

    /// The reminder ends with its caller's access.
    #[role(editor)]
    pub fn remind(&mut self, seconds: u64, line: String) -> Result<()> {
        grano::post::<Self>().add(line).after(Duration::from_secs(seconds)).send()
    }

    #[role(editor)]
    pub async fn invite(_: &This<Self>, name: String, role: Role) -> Result<Ticket> {
        invite::<Self>(name, role).await
    }

    #[role(editor)]
    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        host().revoke_under(&grano::access()?, grant).await
    }

    /// In every role, and through other tenants' folders.
    pub async fn who(_: &This<Self>) -> Result<Vec<Holder>> {
        host().holders::<Self>(&key()).await
    }

    /// Those of the caller's tickets, so that a page knows which controls to show.
    #[role(any)]
    pub async fn roles(_: &This<Self>) -> Result<Vec<Role>> {
        Ok(grano::access()?.path().await?.into_iter().flat_map(|share| share.roles).collect())
    }
}

/// A folder of any tenants' documents and folders. A role on it holds for all that comes out of it.
#[derive(Default, Data)]
struct Dir {
    entries: Table<String, SavedRef<Any>>,
}

#[grano::object(roles(viewer < commenter < editor, sender))]
impl Dir {
    #[role(viewer)]
    pub fn get(&self, name: String) -> Result<Promise<Any>, &str> {
        self.entries.get(&name).map(SavedRef::get).ok_or("no such entry")
    }

    /// The entry outlasts the caller's access to this folder, and ends with her access to the item.
    #[role(editor, sender)]
    pub async fn put(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        let add = |dir: &mut Self| match dir.entries.contains_key(&name) {
            true => Err(Error::failed("an entry has that name")),
            false => Ok(_ = dir.entries.insert(name, item)),
        };
        this.update(add).await?
    }

    #[role(editor)]
    pub async fn new_doc(this: &This<Self>, name: String) -> Result<()> {
        Self::put(this, name, host().create(&new_key(), Doc::default()).await?.cast()).await
    }

    #[role(editor)]
    pub fn remove(&mut self, name: String) -> bool {
        self.entries.remove(&name).is_some()
    }

    #[role(editor)]
    pub async fn invite(_: &This<Self>, name: String, role: Role) -> Result<Ticket> {
        invite::<Self>(name, role).await
    }

    /// Given a login's grant, it logs that out.
    #[role(editor)]
    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        host().revoke_under(&grano::access()?, grant).await
    }
}

/// Each user's account and inbox. Only the service that checks who people are holds it with no role.
#[derive(Default, Data)]
struct Users(Table<String, (GrantId, Ticket)>);

#[grano::object(roles(member))]
impl Users {
    pub async fn add(this: &This<Self>, name: String) -> Result<()> {
        let home = new_key();
        host().create(&home, Dir::default()).await?;
        let account = host().mint::<Dir>(&home).label(&name).outright().await?.id();
        let inbox =
            host().mint::<Dir>(&home).role(Dir::SENDER).first_contact().outright().await?.into_ticket();
        let add = |users: &mut Self| match users.0.contains_key(&name) {
            true => Err(Error::failed("a user has that name")),
            false => Ok(_ = users.0.insert(name, (account, inbox))),
        };
        this.update(add).await?
    }

    /// The login opens her home folder.
    pub async fn log_in(this: &This<Self>, name: String, seconds: u64) -> Result<Ticket> {
        let account = this.read(|users| users.0.get(&name).map(|user| user.0)).await?;
        let account = account.ok_or(Error::failed("no such user"))?;
        Ok(host().log_in(account, Duration::from_secs(seconds)).await?.into_ticket())
    }

    #[role(member)]
    pub fn inbox(&self, name: String) -> Result<Ticket, &str> {
        self.0.get(&name).map(|user| user.1.clone()).ok_or("no such user")
    }
}

#[grano::object(roles(customer))]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    /// The key, the debit and the post are one save. Returns what is left.
    #[role(customer)]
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

    #[role(customer)]
    pub fn balance(&self) -> u64 {
        self.balance
    }
}

/// A ticket for the running object. It ends with the caller's access, or her account's, and allows no more than that.
async fn invite<T: Interface>(name: String, role: Role) -> Result<Ticket> {
    Ok(host().mint::<T>(&key()).label(name).role(role).under(&grano::access()?).await?.into_ticket())
}

fn host() -> Peer {
    Peer::current().expect("a method is running")
}

fn key() -> String {
    grano::key().expect("the object is saved")
}

fn new_key() -> String {
    format!("{:016x}", fastrand::u64(..))
}

pub fn app() -> App {
    let app = App::new().saved::<Doc>("doc").saved::<Dir>("dir").saved::<Users>("users");
    let app = app.saved::<Account>("account").show_holders("dir");
    ["doc", "dir", "account"].into_iter().fold(app, App::allow_saved_refs)
}
