use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use tokio::{
    runtime::{self, Handle},
    sync::{Mutex, Notify, SetOnce, mpsc},
};

use crate::{
    Backup, Config, Error, Folder, GroupStatus, Leadership, Member, MemberId, Result, Transport, codec,
    node::{Node, World},
    seal::Seals,
    store::{FileStore, MemoryStore, OnDamage, Store},
    time::BootClock,
    wire::Reply,
};

const COMPACT_ENTRIES: u64 = 4096;

/// A node's ledger: its own group and those that it keeps for others.
///
/// It runs on threads of its own, so its futures can be awaited from any executor. Dropping the
/// last clone shuts it down in the background.
#[derive(Clone)]
pub struct Ledger(Arc<Inner>);

struct Inner {
    node: Arc<Node>,
    runtime: Handle,
    folder: Option<PathBuf>,
    leaderships: Mutex<mpsc::UnboundedReceiver<Leadership>>,
    lifecycle: Arc<Lifecycle>,
}

#[derive(Default)]
struct Lifecycle {
    stop: Notify,
    stopped: SetOnce<()>,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.lifecycle.stop.notify_one();
    }
}

impl Ledger {
    /// Opens the ledger in `folder`, or one in memory that can neither have keepers nor be one.
    ///
    /// It blocks while the store recovers, but does not wait for other members.
    pub fn open(folder: Option<Folder>, config: Config, transport: Arc<dyn Transport>) -> Result<Self> {
        config.validate()?;
        let seals = folder.as_ref().map(|folder| Seals::inspect(folder.path(), &config)).transpose()?;
        let (site, store): (_, Arc<dyn Store>) = match &folder {
            Some(folder) => {
                let on_damage = if config.keepers.is_empty() { OnDamage::Fail } else { OnDamage::Replace };
                (folder.site()?, Arc::new(FileStore::open(folder.path(), on_damage)?))
            }
            None if config.keepers.is_empty() && config.keeps_for.is_empty() => {
                (0, Arc::new(MemoryStore::default()))
            }
            None => {
                return Err(Error::Config("a node needs a data folder to have keepers or to be one".into()));
            }
        };
        let (clock, seed) = (Arc::new(BootClock), fastrand::u64(..));
        let world =
            World { store: store.clone(), transport, clock, seed, site, compact_entries: COMPACT_ENTRIES };
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let started = {
            let _context = handle.enter();
            let sealed = seals.iter().try_for_each(|seals| seals.start(&store, config.me.id));
            sealed.and_then(|()| Node::start(config, world))
        };
        let (node, leaderships) = match started {
            Ok((node, leaderships)) => (Arc::new(node), Mutex::new(leaderships)),
            Err(error) => {
                runtime.shutdown_background();
                store.close();
                return Err(error);
            }
        };
        let lifecycle = Arc::<Lifecycle>::default();
        let path = folder.as_ref().map(|folder| folder.path().to_owned());
        let inner = Inner {
            node: node.clone(),
            runtime: handle,
            folder: path,
            leaderships,
            lifecycle: lifecycle.clone(),
        };
        std::thread::Builder::new().name("ledger".into()).spawn(move || {
            runtime.block_on(lifecycle.stop.notified());
            node.stop();
            drop(runtime);
            store.close();
            seals.iter().for_each(Seals::stop);
            drop(folder);
            let _ = lifecycle.stopped.set(());
        })?;
        Ok(Self(Arc::new(inner)))
    }

    /// Answers a request that the [`Transport`] of the authenticated node `from` has delivered.
    /// The work starts when this is called. Calls may overlap.
    pub fn handle(&self, from: MemberId, request: Vec<u8>) -> impl Future<Output = Vec<u8>> + Send + use<> {
        let node = self.0.node.clone();
        let reply = self.0.runtime.spawn(async move { node.handle(from, request).await });
        async { reply.await.unwrap_or_else(|_| codec::encode(&Reply::Err("it has shut down".into()))) }
    }

    /// The next leadership that this node gains, of any group. `None` after a shutdown.
    pub async fn next_leadership(&self) -> Option<Leadership> {
        self.0.leaderships.lock().await.recv().await
    }

    /// Every group that this node takes part in, its own first.
    pub fn status(&self) -> Vec<GroupStatus> {
        self.0.node.status()
    }

    /// Hands every leadership to another member, with no wait for the lease, and takes no more
    /// until [`undrain`](Self::undrain) or a restart. One that no member can take is kept.
    pub async fn drain(&self) -> Result<()> {
        self.run(|node| async move { node.drain().await }).await
    }

    /// Lets this node serve again, which brings its own group back to it.
    pub fn undrain(&self) {
        self.0.node.set_draining(false);
    }

    /// Replaces a keeper of this node's group, and returns once the new one holds a full copy.
    /// With the same id, it records a new address.
    pub async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        self.run(move |node| async move { node.replace_keeper(old, new).await }).await
    }

    /// Goes on without the members of `home`'s group that do not answer. The caller vouches that
    /// they are down. If they are a majority, the home carries on alone and its records
    /// [may be stale](Leadership::may_be_stale).
    pub async fn force(&self, home: MemberId) -> Result<()> {
        self.run(move |node| async move { node.force(home).await }).await
    }

    /// Writes one file that holds the ledger as of one instant, and the folder's other files.
    /// It blocks the caller, but not the ledger.
    pub fn backup(&self, destination: &Path) -> Result<()> {
        self.begin_backup()?.save(destination)
    }

    /// The same bytes a part at a time, with no copy on this disk.
    pub fn begin_backup(&self) -> Result<Backup> {
        Backup::begin(self.0.node.host.store.view()?, self.0.folder.as_deref())
    }

    /// Ends every leadership, syncs, and unlocks the folder.
    pub async fn shutdown(&self) {
        self.0.lifecycle.stop.notify_one();
        self.0.lifecycle.stopped.wait().await;
    }

    async fn run<F>(&self, work: impl FnOnce(Arc<Node>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.0.runtime.spawn(work(self.0.node.clone())).await.unwrap_or_else(|_| Err(Error::shut_down()))
    }
}
