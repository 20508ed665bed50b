//! A saved object that is both a document and a folder.

use std::collections::BTreeMap;

use grano::{
    CallKey, Data, Error, Forward, GrantId, Peer, Promise, Ref, Reply, Result, Role, SavedRef, This, Ticket,
    Unsaved,
};

use crate::MINUTE;

#[derive(Default, Data)]
pub struct Page {
    lines: Vec<String>,
    entries: BTreeMap<String, SavedRef<Page>>,
    live: Unsaved<BTreeMap<String, Ref<Page>>>,
}

fn host() -> Peer {
    Peer::current().unwrap()
}

#[grano::object(roles(viewer < editor, sender))]
impl Page {
    #[role(any)]
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    /// Adds a line with its author's name.
    #[role(editor)]
    pub fn add(&mut self, line: String) -> Result<()> {
        self.lines.push(format!("{}: {line}", grano::access()?.user().unwrap_or("a guest".into())));
        Ok(())
    }

    #[role(editor)]
    pub fn add_once(&mut self, #[once] key: CallKey, line: String) -> usize {
        self.lines.push(line);
        self.lines.len()
    }

    #[role(any)]
    pub fn add_later(&mut self, line: String) -> Result<()> {
        grano::post::<Self>().add(line).after(MINUTE).send()
    }

    /// The entry outlasts the caller's access to this page.
    #[role(editor, sender)]
    pub async fn put(this: &This<Self>, name: String, item: Ref<Page>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|page| _ = page.entries.insert(name, item)).await
    }

    /// The entry ends with it, unless it is coming back.
    #[role(any)]
    pub async fn lend(this: &This<Self>, name: String, item: Ref<Page>) -> Result<()> {
        let item = Ref::save(&item).await?;
        this.update(|page| _ = page.entries.insert(name, item)).await
    }

    /// As `put`, in memory.
    #[role(any)]
    pub fn stash(&mut self, name: String, item: Ref<Page>) {
        self.live.insert(name, Ref::outright(&item));
    }

    /// As `lend`, in memory.
    #[role(any)]
    pub fn pin(&mut self, name: String, item: Ref<Page>) {
        self.live.insert(name, item);
    }

    #[role(any)]
    pub fn get(&self, name: String) -> Result<Ref<Page>> {
        let saved = || self.entries.get(&name).map(SavedRef::get).map(Promise::into_ref);
        self.live.get(&name).cloned().or_else(saved).ok_or_else(|| Error::failed("no such entry"))
    }

    /// Hands one entry to another, as a listener is told of a document.
    pub fn announce(&self, listener: String, item: String) -> Result<Reply<()>> {
        Ok(Reply::later(self.get(listener)?.stash(&item, self.get(item.clone())?)))
    }

    /// Keeps the reference that this call came by, with its caller's gates.
    #[role(any)]
    pub fn visit(&mut self) {
        self.live.insert("visitor".into(), grano::this::<Self>());
    }

    #[role(any)]
    pub async fn invite(_: &This<Self>, role: Option<Role>, is_first_contact: bool) -> Result<Ticket> {
        let mint = host().mint::<Self>(&grano::key().unwrap());
        let mint = role.into_iter().fold(mint, |mint, role| mint.role(role));
        let mint = if is_first_contact { mint.first_contact() } else { mint };
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }

    #[role(any)]
    pub async fn unshare(_: &This<Self>, grant: GrantId) -> Result<bool> {
        host().revoke_under(&grano::access()?, grant).await
    }

    pub fn facet(&self, name: String) -> Result<Ref<Facet>> {
        Ok(Ref::new(Facet(self.get(name)?)))
    }

    /// The user, her login and the grant that the call came through.
    #[role(any)]
    pub fn who(&self) -> Result<(Option<String>, Option<GrantId>, Option<GrantId>)> {
        let access = grano::access()?;
        Ok((access.user(), access.login(), grano::grant()))
    }

    /// Each grant, and whether it is only claimed.
    #[role(any)]
    pub async fn path(_: &This<Self>) -> Result<Vec<(GrantId, bool)>> {
        Ok(grano::access()?.path().await?.iter().map(|it| (it.id, it.is_claimed)).collect())
    }
}

#[derive(grano::Trace)]
pub struct Facet(Ref<Page>);

#[grano::object]
impl Facet {
    pub fn forward_once(&self, key: CallKey, line: String) -> Forward<usize> {
        self.0.forward().add_once(key, line)
    }

    pub fn call_once(&self, key: CallKey, line: String) -> Reply<usize> {
        Reply::later(self.0.add_once(key, line))
    }

    pub fn unshare(&self, grant: GrantId) -> Forward<bool> {
        self.0.forward().unshare(grant)
    }
}

/// A ticket under the access of `page`, with no options.
pub async fn share(page: &Ref<Page>) -> Result<Ticket> {
    page.invite(None::<Role>, false).await
}
