//! Three nodes that keep each other's ledgers. Carol and Dave each have a saved book, and Alice and Bob have no ledger.

use std::time::Duration;

use grano::testing::Network;
use grano::{
    CallKey, Contact, Data, Fleet, GrantId, Mint, Node, Peer, Promise, Ref, Result, Role, SavedRef,
    SecretKey, Stream, This, Ticket, Unsaved,
};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{MINUTE, assert_forbidden};

#[derive(Default, Data)]
pub struct Book {
    edits: u32,
    refunds: u32,
    link: Option<SavedRef<Book>>,
    watchers: Vec<SavedRef<Book>>,
    heard: Unsaved<Option<Ref<Book>>>,
}

#[grano::object(roles(viewer < editor))]
impl Book {
    #[role(viewer)]
    pub fn read(&self) -> (u32, u32) {
        (self.edits, self.refunds)
    }

    #[role(editor)]
    pub fn edit(&mut self) {
        self.edits += 1;
    }

    #[role(viewer)]
    pub fn itself(&self) -> Ref<Book> {
        grano::this::<Self>()
    }

    #[role(viewer)]
    pub fn itself_outright(&self) -> Ref<Book> {
        Ref::outright(&grano::this::<Self>())
    }

    #[role(viewer)]
    pub async fn share(_: &This<Self>, role: Role) -> Result<Ticket> {
        let mint = Peer::current().unwrap().mint::<Book>("book").role(role);
        Ok(mint.under(&grano::access()?).await?.into_ticket())
    }

    #[role(viewer)]
    pub async fn link(this: &This<Self>, book: Ref<Book>, is_outright: bool) -> Result<()> {
        let link = Ref::save(&if is_outright { Ref::outright(&book) } else { book }).await?;
        this.update(|it| it.link = Some(link)).await
    }

    #[role(viewer)]
    pub fn linked(&self) -> Promise<Book> {
        self.link.as_ref().unwrap().get()
    }

    #[role(viewer)]
    pub fn books(&self) -> Stream<Ref<Book>> {
        Stream::iter([grano::this::<Self>(), self.linked().into_ref()])
    }

    #[role(viewer)]
    pub fn linked_books(&self) -> grano::Reply<Stream<Ref<Book>>> {
        grano::Reply::later(self.linked().books())
    }

    /// Sends the linked book this one.
    pub fn notify(&self) -> grano::Reply<()> {
        grano::Reply::later(self.linked().hear(grano::this::<Self>()))
    }

    #[role(viewer)]
    pub async fn watch(this: &This<Self>, watcher: Ref<Book>) -> Result<()> {
        let watcher = Ref::save(&watcher).await?;
        this.update(|it| it.watchers.push(watcher)).await
    }

    /// Sends this book to each watcher that still listens.
    pub fn announce(&self) {
        for watcher in &self.watchers {
            _ = watcher.get().oneway().hear(grano::this::<Self>());
        }
    }

    pub fn hear(&mut self, news: Ref<Book>) {
        *self.heard = Some(news);
    }

    pub fn heard(&self) -> Option<Ref<Book>> {
        (*self.heard).clone()
    }

    /// Has the linked book edited, now or later, or else gets a refund.
    #[role(editor)]
    pub fn order(&mut self, minutes: Option<u32>) -> Result<()> {
        let post = self.link.as_ref().unwrap().post().edit().if_undelivered(grano::post::<Self>().refund());
        minutes.into_iter().fold(post, |post, minutes| post.after(MINUTE * minutes)).send()
    }

    #[role(viewer)]
    pub async fn unshare(_: &This<Self>, share: GrantId) -> Result<bool> {
        Peer::current().unwrap().revoke_under(&grano::access()?, share).await
    }

    /// Takes its caller's access, and shares under that a minute later.
    pub async fn share_late(_: &This<Self>) -> Result<()> {
        let (host, access) = (Peer::current().unwrap(), grano::access()?);
        host.clone().spawn_own(async move {
            sleep(MINUTE).await;
            host.mint::<Book>("book").under(&access).await
        });
        Ok(())
    }

    #[role(viewer)]
    pub fn user(&self) -> Result<(Option<String>, Option<GrantId>)> {
        Ok((grano::access()?.user(), grano::grant()))
    }

    pub async fn path(_: &This<Self>) -> Result<Vec<GrantId>> {
        Ok(grano::access()?.path().await?.iter().map(|it| it.id).collect())
    }

    pub async fn log_out(_: &This<Self>) -> Result<bool> {
        Peer::current().unwrap().revoke(grano::access()?.login().unwrap()).await
    }

    pub async fn log_in(_: &This<Self>, account: GrantId, lifetime: Duration) -> Result<Ticket> {
        Ok(Peer::current().unwrap().log_in(account, lifetime).await?.into_ticket())
    }

    pub async fn revoke(_: &This<Self>, grant: GrantId) -> Result<bool> {
        Peer::current().unwrap().revoke(grant).await
    }

    /// Its tenant's grants that were made under another, except logins.
    pub async fn shares(_: &This<Self>) -> Result<Vec<GrantId>> {
        let grants = Peer::current().unwrap().grants().await?;
        Ok(grants.iter().filter(|it| !it.parents.is_empty() && !it.login).map(|it| it.id).collect())
    }

    pub fn edit_once(&mut self, #[once] key: CallKey) -> u32 {
        self.edits += 1;
        self.edits
    }

    pub fn edit_later(&mut self) -> Result<()> {
        grano::post::<Self>().edit().after(MINUTE).send()
    }

    /// Sets an alarm that shares under its access.
    pub fn share_by_alarm(&mut self) -> Result<()> {
        grano::post::<Self>().share_apart().after(MINUTE).send()
    }

    pub fn share_apart(&mut self) {
        let (host, access) = (Peer::current().unwrap(), grano::access().unwrap());
        host.clone().spawn_own(async move { host.mint::<Book>("book").under(&access).await });
    }

    /// Its change is rolled back.
    #[role(viewer)]
    pub fn spoil(&mut self) {
        self.edits += 1;
        panic!("spoilt");
    }

    #[post]
    fn refund(&mut self) {
        self.refunds += 1;
    }
}

pub struct Ring {
    pub network: Network,
    keys: [SecretKey; 3],
    folder: TempDir,
    has_keepers: bool,
    pub nodes: [Option<Node>; 3],
    pub alice: Peer,
    pub bob: Peer,
}

pub const CAROL: usize = 0;
pub const DAVE: usize = 1;

impl Ring {
    pub async fn start(has_keepers: bool) -> Result<Self> {
        Self::start_on(Network::new(), has_keepers).await
    }

    pub async fn start_on(network: Network, has_keepers: bool) -> Result<Self> {
        let folder = TempDir::new().unwrap();
        let (alice, bob) = (network.peer().await, network.peer().await);
        let keys = [(); 3].map(|()| network.key());
        let mut ring = Self { network, keys, folder, has_keepers, nodes: Default::default(), alice, bob };
        for index in 0..3 {
            ring.start_node(index).await?;
        }
        for index in [CAROL, DAVE] {
            ring.owner(index).await?.create("book", Book::default()).await?;
        }
        sleep(MINUTE / 12).await;
        Ok(ring)
    }

    pub async fn start_node(&mut self, index: usize) -> Result<()> {
        let contact =
            |at: usize| Contact { key: self.keys[at % 3].public(), hints: vec!["test.invalid:1".into()] };
        let others = [contact(index + 1), contact(index + 2)];
        let mut builder = Node::builder()
            .saved::<Book>()
            .follows::<Book>()
            .allow_saved_refs::<Book>()
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()))
            .fleet(Fleet { seeds: (0..3).map(contact).collect(), nodes: Vec::new() });
        if self.has_keepers {
            builder = builder.keepers(others.clone()).keeps_for(others);
        }
        self.nodes[index] = Some(self.network.node(builder).await?);
        Ok(())
    }

    pub async fn stop_node(&mut self, index: usize) {
        assert!(self.nodes[index].take().expect("it is running").shutdown().await.is_empty());
    }

    /// Brings Carol back from a backup of herself, with every grant closed.
    pub async fn restore_carol(&self, backup: &[u8]) -> Result<Peer> {
        self.node(CAROL).remove_peer("carol").await?;
        self.node(CAROL).restore_peer().append(backup).await?.finish().await
    }

    pub fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("it is running")
    }

    pub async fn owner(&self, index: usize) -> Result<Peer> {
        self.node(index).peer(["carol", "dave"][index]).await
    }

    pub async fn ticket(&self, index: usize, options: impl FnOnce(Mint) -> Mint) -> Result<Ticket> {
        Ok(options(self.owner(index).await?.mint::<Book>("book")).outright().await?.into_ticket())
    }

    pub fn open(&self, ticket: &Ticket) -> Ref<Book> {
        self.alice.open::<Book>(ticket).into_ref()
    }

    /// Alice's reference, with no limit.
    pub async fn book(&self, index: usize) -> Result<Ref<Book>> {
        self.alice.open(&self.ticket(index, |it| it).await?).await
    }
}

pub async fn assert_views(book: &Ref<Book>) -> Result<()> {
    book.read().await?;
    assert_forbidden(book.edit().await);
    Ok(())
}
