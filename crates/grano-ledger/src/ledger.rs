use std::{path::Path, sync::Arc};

use tokio::{
    sync::{Mutex, mpsc},
    task::JoinHandle,
};

use crate::{
    Backup, Clock, Config, Error, Folder, GroupStatus, Leadership, Member, MemberId, Result, TestBed,
    Transport, codec,
    driver::{Driver, Shared, Stopped},
    node::Node,
    wire::Reply,
};

/// A node's ledger: its own group and those that it keeps for others.
///
/// It runs on threads of its own, so its futures can be awaited from any executor. Dropping the
/// last clone shuts it down in the background.
#[derive(Clone)]
pub struct Ledger(Arc<Inner>);

struct Inner {
    shared: Arc<Shared>,
    stopped: Stopped,
    leaderships: Mutex<mpsc::UnboundedReceiver<Leadership>>,
}

impl Drop for Inner {
    fn drop(&mut self) {
        let _ = self.shared.stop.set(());
    }
}

impl Ledger {
    /// Opens the ledger in `folder`, or one in memory that can neither have keepers nor be one.
    ///
    /// It blocks while the store recovers, but does not wait for other members. If it refuses the
    /// store, it has changed nothing in it.
    pub fn open(folder: Option<Folder>, config: Config, transport: Arc<dyn Transport>) -> Result<Self> {
        Self::start(folder, config, transport, None)
    }

    /// Like [`open`](Self::open), but it runs on the test's runtime, and by that one's clock.
    pub fn open_on(
        bed: TestBed,
        folder: Option<Folder>,
        config: Config,
        transport: Arc<dyn Transport>,
    ) -> Result<Self> {
        Self::start(folder, config, transport, Some(bed))
    }

    fn start(
        folder: Option<Folder>,
        config: Config,
        transport: Arc<dyn Transport>,
        bed: Option<TestBed>,
    ) -> Result<Self> {
        config.validate()?;
        if folder.is_none() && !(config.keepers.is_empty() && config.keeps_for.is_empty()) {
            return Err(Error::Config("a node needs a data folder to have keepers or to be one".into()));
        }
        let (shared, stopped, leaderships) = Driver::spawn(folder, config, transport, bed)?;
        Ok(Self(Arc::new(Inner { shared, stopped, leaderships: Mutex::new(leaderships) })))
    }

    /// The clock of its leases.
    pub fn clock(&self) -> Arc<dyn Clock> {
        self.0.shared.clock.clone()
    }

    /// Waits until a group has stopped and only a restart can help, as after a failed write.
    ///
    /// A shutdown is no failure, and neither is damage that keepers repair.
    pub async fn failed(&self) -> Error {
        self.0.shared.failed.wait().await.clone()
    }

    /// Answers a request that the [`Transport`] of the authenticated node `from` has delivered.
    /// The work starts when this is called. Calls may overlap.
    pub fn handle(&self, from: MemberId, request: Vec<u8>) -> impl Future<Output = Vec<u8>> + Send + use<> {
        let reply = self.spawn(move |node| async move { node.handle(from, request).await });
        async { reply.await.unwrap_or_else(|_| codec::encode(&Reply::Err("it has shut down".into()))) }
    }

    /// The next leadership that this node gains, of any group. `None` after a shutdown.
    pub async fn next_leadership(&self) -> Option<Leadership> {
        self.0.leaderships.lock().await.recv().await
    }

    /// A record in this node's copy of its own group, whoever leads that. It may be out of date.
    pub fn peek(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.peek_in(self.node().host.config.me.id, key)
    }

    /// The same in any group that it has.
    pub fn peek_in(&self, home: MemberId, key: &[u8]) -> Result<Option<Vec<u8>>> {
        self.node().group(home)?.peek(key)
    }

    /// Every group that this node takes part in, its own first.
    pub fn status(&self) -> Vec<GroupStatus> {
        self.node().status()
    }

    /// The keepers that this node is configured with, whether or not they have joined its group.
    pub fn keepers(&self) -> Vec<Member> {
        self.node().host.keepers()
    }

    /// Replaces those, until a restart. It changes no group that has three members.
    pub fn set_keepers(&self, keepers: [Member; 2]) {
        self.node().host.set_keepers(keepers.into());
    }

    /// Who really keeps this node's group. `None` unless it leads that, since its records may be of any age.
    pub fn keeping(&self) -> Option<crate::Keeping> {
        let node = self.node();
        node.group(node.host.config.me.id).ok()?.keeping()
    }

    /// The homes whose groups this node may keep.
    pub fn keeps_for(&self) -> Vec<Member> {
        self.node().host.keeps_for.lock().clone()
    }

    /// Adds one of those, until a restart. The ledger must have a folder.
    pub async fn keep_for(&self, home: Member) -> Result<()> {
        self.run(move |node| async move { node.keep_for(home) }).await
    }

    /// Drops one of those, until a restart. Its records stay in the store.
    pub async fn stop_keeping(&self, home: MemberId) -> Result<()> {
        self.run(move |node| async move { node.stop_keeping(home).await }).await
    }

    /// Hands every leadership to another member, with no wait for the lease, and takes no more
    /// until [`undrain`](Self::undrain) or a restart. One that no member can take is kept. That is an error,
    /// except for the own group of a keeper that has no keepers itself.
    pub async fn drain(&self) -> Result<()> {
        self.run(|node| async move { node.drain().await }).await
    }

    /// Returns once a keeper serves this node's own group, as one should soon after a [`drain`](Self::drain).
    pub async fn until_a_keeper_serves(&self) -> Result<()> {
        self.run(|node| async move { node.until_a_keeper_serves().await }).await
    }

    /// Whether a [`drain`](Self::drain) has begun, and has not been undone.
    pub fn is_draining(&self) -> bool {
        self.0.shared.current.read().0.host.is_draining()
    }

    /// Lets this node serve again, which brings its own group back to it.
    pub fn undrain(&self) {
        // The lock keeps a repair from copying the old value meanwhile.
        self.0.shared.current.read().0.set_draining(false);
    }

    /// Until a restart, this node serves the group of `home` only while no other member will.
    pub fn step_aside(&self, home: MemberId) {
        self.node().host.unfit_for.lock().insert(home);
    }

    /// Replaces a keeper of this node's group, and returns once the new one holds a full copy.
    /// With the same id, it records a new address. It can be repeated.
    pub async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        self.run(move |node| async move { node.replace_keeper(old, new).await }).await
    }

    /// Goes on without the members of `home`'s group that do not answer. The caller vouches that
    /// they are down. If they are a majority, the home carries on alone and its records
    /// [may be stale](Leadership::may_be_stale).
    ///
    /// A member in a [clash](crate::Phase::Clash) sets its records aside instead, and takes the others'.
    pub async fn force(&self, home: MemberId) -> Result<()> {
        self.run(move |node| async move { node.force(home).await }).await
    }

    /// Waits until this node has every write that was acknowledged before the call, in every group that it is
    /// a member of. If it cannot make sure of that within 5 s, it fails.
    pub async fn catch_up(&self) -> Result<CaughtUp> {
        self.run(|node| async move { Ok(CaughtUp { homes: node.await_current_groups().await?, node }) }).await
    }

    /// Call this just before [`shutdown`](Self::shutdown), while the transport still works. It ends every
    /// leadership and tells another member how far this one got, so that the next start can do without a dead third.
    pub async fn leave(&self) {
        let _ = self.spawn(|node| async move { node.leave().await }).await;
    }

    /// Ends every leadership, syncs, and unlocks the folder.
    pub async fn shutdown(&self) {
        let _ = self.0.shared.stop.set(());
        self.0.stopped.clone().await;
    }

    async fn run<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<Node>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.spawn(work).await.unwrap_or_else(|_| Err(Error::shut_down()))
    }

    fn spawn<F>(&self, work: impl FnOnce(Arc<Node>) -> F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (node, spawner) = self.0.shared.current.read().clone();
        spawner.spawn(work(node))
    }

    fn node(&self) -> Arc<Node> {
        self.0.shared.current.read().0.clone()
    }
}

/// A ledger that has [caught up](Ledger::catch_up), and so is fit to be backed up.
pub struct CaughtUp {
    node: Arc<Node>,
    homes: Vec<MemberId>,
}

impl CaughtUp {
    /// Writes one file that holds the ledger as of one instant, and the folder's other files.
    /// It blocks the caller, but not the ledger.
    pub fn backup(self, destination: &Path) -> Result<()> {
        self.begin_backup()?.save(destination)
    }

    /// The same bytes a part at a time, with no copy on this disk.
    pub fn begin_backup(self) -> Result<Backup> {
        let Self { node, homes } = self;
        let backup = Backup::begin(node.host.store.view()?, &homes, node.host.folder.as_deref())?;
        Ok(node.host.config.witness.iter().fold(backup, |backup, witness| backup.without_file(witness)))
    }
}
