//! A small multi-tenant workspace: roles, re-sharing, an access log, login, a directory and sign-up.
use grano::{
    Any, CallKey, Data, Error, Forward, GrantId, Holder, Interface, Log, Node, Peer, Position, Promise, Ref, Result,
    SavedRef, Stream, Table, This, Ticket, Trace,
};
use std::sync::OnceLock;
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, PartialOrd, Data)]
enum Role { Viewer, Commenter, Editor }

#[derive(Clone, Data)]
struct Visit { what: String, through: Vec<String>, caller: Option<String> }

#[derive(Default, Data)]
struct Doc {
    lines: Log<String>,
    visits: Log<Visit>,
    #[cfg(feature = "v2")]
    title: Option<String>,
}

#[grano::object(roles(viewer < commenter < editor))]
impl Doc {
    /// A share that can be revoked alone, with no facet.
    #[role(editor)]
    pub async fn invite(_: &This<Self>, role: grano::Role, label: String, seconds: Option<u64>) -> Result<Ticket> {
        let mint = host().mint::<Self>(&key()).label(label).role(role).under(&grano::access()?);
        Ok(match seconds { Some(it) => mint.expires_in(Duration::from_secs(it)), None => mint }.await?.into_ticket())
    }
    pub async fn read(this: &This<Self>) -> Result<Vec<String>> {
        Self::note(this, "read").await?;
        this.read(|doc| doc.lines.iter().map(|(_, line)| line.clone()).collect()).await
    }
    pub async fn follow(this: &This<Self>, after: Position) -> Result<Stream<(Position, String)>> {
        Self::note(this, "follow").await?;
        this.read(|doc| doc.lines.follow(after)).await
    }
    #[role(viewer)]
    pub fn count(&self) -> u64 { self.lines.last_number() }
    pub fn version(&self) -> u32 { if cfg!(feature = "v2") { 2 } else { 1 } }
    #[role(editor)]
    pub fn append(&mut self, #[once] key: CallKey, line: String) -> u64 { self.lines.push(line) }
    /// Stands for a method that somebody has made slow by mistake.
    pub fn reindex(&mut self, ms: u64) { std::thread::sleep(Duration::from_millis(ms)) }
    pub async fn share(_: &This<Self>, role: Role, label: String, seconds: Option<u64>) -> Result<Ticket> {
        match role {
            Role::Viewer => invite::<Viewer>(label, seconds).await,
            Role::Commenter => invite::<Commenter>(label, seconds).await,
            Role::Editor => invite::<Editor>(label, seconds).await,
        }
    }
    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> { host().revoke_under(&grano::access()?, grant).await }
    pub async fn who(_: &This<Self>) -> Result<Vec<Holder>> { host().holders::<Self>(&key()).await }
    pub fn visits(&self) -> Vec<Visit> { self.visits.iter().map(|(_, it)| it.clone()).collect() }

    /// There is no hook around calls, so every logged method must be async, and must remember to call this.
    async fn note(this: &This<Self>, what: &str) -> Result<()> {
        let caller = grano::caller().map(|it| it.peer.to_string());
        let through = grano::access()?.path().await?.into_iter().map(|it| it.label).collect();
        this.update(|doc| _ = doc.visits.push(Visit { what: what.into(), through, caller })).await
    }
}

/// Each role is a type of its own, which repeats every method that it allows.
macro_rules! role {
    ($name:ident { $($more:tt)* }) => {
        #[derive(Trace)]
        struct $name(Ref<Doc>);
        #[grano::object]
        impl $name {
            async fn restore(host: Peer, key: String) -> Result<Self> { host.load(&key).await.map(Self) }
            pub fn read(&self) -> Forward<Vec<String>> { self.0.forward().read() }
            pub fn follow(&self, after: Position) -> Forward<Stream<(Position, String)>> { self.0.forward().follow(after) }
            pub fn count(&self) -> Forward<u64> { self.0.forward().count() }
            pub fn version(&self) -> Forward<u32> { self.0.forward().version() }
            pub fn unshare(&self, grant: GrantId) -> Forward<bool> { self.0.forward().unshare(grant) }
            pub fn share(&self, role: Role, label: String, seconds: Option<u64>) -> Result<Forward<Ticket>> {
                if role > Role::$name { return Err(Error::failed("more than you have")); }
                Ok(self.0.forward().share(role, label, seconds))
            }
            $($more)*
        }
    };
}
role!(Viewer {});
role!(Commenter {
    pub fn comment(&self, key: CallKey, text: String) -> Forward<u64> { self.0.forward().append(key, format!("// {text}")) }
});
role!(Editor {
    pub fn comment(&self, key: CallKey, text: String) -> Forward<u64> { self.0.forward().append(key, format!("// {text}")) }
    pub fn append(&self, key: CallKey, line: String) -> Forward<u64> { self.0.forward().append(key, line) }
});

#[derive(Default, Data)]
struct Folder { items: Table<String, SavedRef<Any>> }

#[grano::object]
impl Folder {
    pub fn list(&self) -> Vec<String> { self.items.keys().cloned().collect() }
    pub fn get(&self, name: String) -> Result<Promise<Any>, &str> { self.items.get(&name).map(SavedRef::get).ok_or("no such item") }
    pub async fn put(this: &This<Self>, name: String, item: Ref<Any>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|it| _ = it.items.insert(name, item)).await
    }
    pub async fn new_doc(this: &This<Self>, name: String) -> Result<()> {
        let item = Ref::save(&host().create(&format!("{}.{name}", key()), Doc::default()).await?.cast()).await?;
        this.update(|it| _ = it.items.insert(name, item)).await
    }
    pub async fn new_folder(this: &This<Self>, name: String) -> Result<()> {
        let item = Ref::save(&host().create(&format!("{}.{name}", key()), Folder::default()).await?.cast()).await?;
        this.update(|it| _ = it.items.insert(name, item)).await
    }
    pub async fn share(_: &This<Self>, label: String, seconds: Option<u64>) -> Result<Ticket> { invite::<Self>(label, seconds).await }
    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> { host().revoke_under(&grano::access()?, grant).await }
    pub async fn who(_: &This<Self>) -> Result<Vec<Holder>> { host().holders::<Self>(&key()).await }

    pub async fn log_in(_: &This<Self>, seconds: u64) -> Result<Ticket> {
        Ok(host().log_in(grano::grant().unwrap(), Duration::from_secs(seconds)).await?.into_ticket())
    }
    /// A login that is no membrane.
    pub async fn loose_login(_: &This<Self>, seconds: u64) -> Result<Ticket> {
        let mint = host().mint::<Self>(&key()).label("loose login").first_contact().expires_in(Duration::from_secs(seconds));
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }
    /// Shares an item by a call of the folder's own, in the hope that the share then outlasts the caller's login.
    pub async fn share_item(this: &This<Self>, name: String, role: Role, label: String, seconds: Option<u64>) -> Result<Ticket> {
        let item = this.read(|it| it.items.get(&name).map(SavedRef::get)).await?.ok_or(Error::failed("no such item"))?;
        item.await?.cast::<Doc>().share(role, label, seconds).await
    }
    /// The same, cut loose from the caller by `spawn_own`, which the manual says not to use for a caller's work.
    pub async fn share_item_own(this: &This<Self>, name: String, role: Role, label: String, seconds: Option<u64>) -> Result<Ticket> {
        let item = this.read(|it| it.items.get(&name).cloned()).await?.ok_or(Error::failed("no such item"))?;
        host().spawn_own(async move { item.get().await?.cast::<Doc>().share(role, label, seconds).await }).await?
    }
}

/// What strangers may do to a user's home folder.
#[derive(Trace)]
struct Inbox(Ref<Folder>);

#[grano::object]
impl Inbox {
    async fn restore(host: Peer, key: String) -> Result<Self> { host.load(&key).await.map(Self) }
    pub fn deliver(&self, name: String, item: Ref<Any>) -> Forward<()> { self.0.forward().put(format!("shared:{name}"), item) }
}

#[derive(Clone, Data)]
struct User { password: String, home: Ticket, inbox: Ticket }

/// One for each node, since only a node's own code can add a tenant to it.
#[derive(Default, Data)]
struct Agent {}
static NODE: OnceLock<Node> = OnceLock::new();

#[grano::object]
impl Agent {
    pub async fn add_tenant(_: &This<Self>, name: String) -> Result<(Ticket, Ticket)> {
        let peer = NODE.wait().peer(&name).await?;
        if peer.load::<Folder>("home").await.is_err() { peer.create("home", Folder::default()).await?; }
        let home = peer.mint::<Folder>("home").label(name).outright().await?;
        let inbox = peer.mint::<Inbox>("home").label("inbox").first_contact().outright().await?;
        Ok((home.into_ticket(), inbox.into_ticket()))
    }
    pub fn tenants(&self) -> Vec<String> { NODE.wait().hosted_peers().iter().filter_map(|it| it.name().map(Into::into)).collect() }
}

/// Login and the address book. Passwords are in the clear, since this is only a trial.
#[derive(Default, Data)]
struct Directory { agents: Vec<Ticket>, users: Table<String, User> }

#[grano::object]
impl Directory {
    pub fn add_agent(&mut self, agent: Ticket) { self.agents.push(agent) }
    pub async fn sign_up(this: &This<Self>, name: String, password: String, place: usize) -> Result<()> {
        let agent = this.read(|it| (!it.users.contains_key(&name)).then(|| it.agents[place % it.agents.len()].clone())).await?;
        let (home, inbox) = host().open::<Agent>(&agent.ok_or(Error::failed("taken"))?).add_tenant(&name).await?;
        this.update(|it| _ = it.users.insert(name, User { password, home, inbox })).await
    }
    pub async fn login(this: &This<Self>, name: String, password: String, seconds: u64) -> Result<Ticket> {
        let user = this.read(|it| it.users.get(&name).filter(|it| it.password == password).cloned()).await?;
        let home = user.ok_or(Error::failed("wrong name or password"))?.home;
        host().open::<Folder>(&home).share(format!("{name}'s login"), Some(seconds)).await
    }
    pub async fn log_in(this: &This<Self>, name: String, seconds: u64) -> Result<Ticket> {
        let home = this.read(|it| it.users.get(&name).unwrap().home.clone()).await?;
        host().open::<Folder>(&home).log_in(seconds).await
    }
    pub fn find(&self, name: String) -> Option<Ticket> { self.users.get(&name).map(|it| it.inbox.clone()) }
}

#[derive(Trace)]
struct Door(Ref<Directory>);

#[grano::object]
impl Door {
    async fn restore(host: Peer, key: String) -> Result<Self> { host.load(&key).await.map(Self) }
    pub fn login(&self, name: String, password: String, seconds: u64) -> Forward<Ticket> { self.0.forward().login(name, password, seconds) }
    pub fn find(&self, name: String) -> Forward<Option<Ticket>> { self.0.forward().find(name) }
}

/// The second release adds a kind of object.
#[cfg(feature = "v2")]
#[derive(Default, Data)]
struct Sheet { cells: u64 }

#[cfg(feature = "v2")]
#[grano::object]
impl Sheet {
    pub fn add(&mut self) -> u64 { self.cells += 1; self.cells }
}

async fn invite<T: Interface>(label: String, seconds: Option<u64>) -> Result<Ticket> {
    let mint = host().mint::<T>(&key()).label(label).under(&grano::access()?);
    Ok(match seconds { Some(it) => mint.expires_in(Duration::from_secs(it)), None => mint }.await?.into_ticket())
}
fn host() -> Peer { Peer::current().unwrap() }
fn key() -> String { grano::key().unwrap() }

fn main() -> std::process::ExitCode {
    let app = grano_cli::App::new().without("folder").saved::<Doc>("doc").saved::<Folder>("folder");
    let app = app.saved::<Agent>("agent").saved::<Directory>("directory").restored("door", Door::restore);
    let app = app.restored("viewer", Viewer::restore).restored("commenter", Commenter::restore).restored("editor", Editor::restore);
    let app = app.restored("inbox", Inbox::restore).show_holders("folder").show_holders("inbox");
    #[cfg(feature = "v2")]
    let app = app.saved::<Sheet>("sheet");
    let app = app.on_start(async |node| Ok(_ = NODE.set(node)));
    ["doc", "folder", "viewer", "commenter", "editor"].into_iter().fold(app, grano_cli::App::allow_saved_refs).run()
}
