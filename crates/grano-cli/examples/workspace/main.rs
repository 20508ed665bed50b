//! A federated workspace: documents with three roles, folders across tenants, re-sharing, reminders and payments.
//!
//! `cargo run --example workspace -- cluster up --nodes 3` runs it. `tour.sh` beside this file does that, and uses each part.

use std::time::Duration;

use grano::tokio::sync::watch;
use grano::{
    Any, Data, Error, Forward, GrantId, Holder, Interface, Peer, Promise, Ref, Reply, Result, SavedRef,
    Table, This, Ticket, Trace, Unsaved,
};

/// Whoever holds it is its owner. The other roles are facets.
#[derive(Default, Data)]
struct Doc {
    lines: Table<u64, String>,
    #[trace(skip)]
    length: Unsaved<watch::Sender<u64>>,
}

#[grano::object]
impl Doc {
    pub fn read(&self, from: u64) -> Vec<&str> {
        (from..).map_while(|number| self.lines.get(&number)).take(1000).map(|line| &**line).collect()
    }

    /// Waits until it has more lines than that, and returns how many. It may return sooner if its host is leaving.
    pub fn wait(&self, seen: u64) -> Reply<u64> {
        let (length, mut lengths) = (self.lines.len() as u64, self.length.subscribe());
        Reply::later(async move {
            grano::tokio::select! {
                () = async {}, if length > seen => Ok(length),
                Ok(length) = lengths.wait_for(|length| *length > seen) => Ok(*length),
                () = grano::host_leaving() => Ok(length),
            }
        })
    }

    pub fn append(&mut self, line: String) {
        self.lines.insert(self.lines.len() as u64, line);
        self.length.send_replace(self.lines.len() as u64);
    }

    /// The reminder ends with its caller's access.
    pub fn remind(&mut self, seconds: u64, line: String) -> Result<()> {
        grano::post::<Self>().append(line).after(Duration::from_secs(seconds)).send()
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

    pub fn read(&self, from: u64) -> Forward<Vec<String>> {
        self.0.forward().read(from)
    }

    pub fn wait(&self, seen: u64) -> Forward<u64> {
        self.0.forward().wait(seen)
    }

    pub fn append(&self, line: String) -> Forward<()> {
        self.0.forward().append(line)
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

    pub fn read(&self, from: u64) -> Forward<Vec<String>> {
        self.0.forward().read(from)
    }

    pub fn wait(&self, seen: u64) -> Forward<u64> {
        self.0.forward().wait(seen)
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

/// Only banks hold accounts, since `deposit` makes money. A customer holds a [`Wallet`].
#[derive(Default, Data)]
struct Account {
    balance: u64,
    payees: Table<String, SavedRef<Account>>,
}

#[grano::object]
impl Account {
    pub async fn add_payee(this: &This<Self>, name: String, payee: Ref<Account>) -> Result<()> {
        let payee = Ref::save(&Ref::outright(&payee)).await?;
        this.update(|account| _ = account.payees.insert(name, payee)).await
    }

    /// The debit and the post are one save. Returns what is left.
    pub fn pay(&mut self, name: String, amount: u32) -> Result<u64> {
        let payee = self.payees.get(&name).ok_or(Error::failed("no such payee"))?;
        let left = self.balance.checked_sub(amount.into()).ok_or(Error::failed("not enough"))?;
        payee.post().deposit(amount).if_undelivered(grano::post::<Self>().deposit(amount)).send()?;
        self.balance = left;
        Ok(left)
    }

    pub fn deposit(&mut self, amount: u32) {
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

    pub fn pay(&self, name: String, amount: u32) -> Forward<u64> {
        self.0.forward().pay(name, amount)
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

fn main() -> std::process::ExitCode {
    use grano_cli::App;
    let app = App::new().saved::<Doc>("doc").saved::<Dir>("dir").saved::<Account>("account");
    let app = app.restored("editor", Editor::restore).restored("viewer", Viewer::restore);
    let app = app.restored("wallet", Wallet::restore).show_holders("dir");
    ["doc", "editor", "viewer", "dir", "account"].into_iter().fold(app, App::allow_saved_refs).run()
}
