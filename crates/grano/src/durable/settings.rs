//! The part of [`NodeBuilder`] that concerns the ledger.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use grano_vat::{Contact, Error, ErrorKind, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::kinds::{Kind, Kinds};
use super::{member, turns};
use crate::{NodeBuilder, Object, Peer};

#[derive(Default)]
enum Storage {
    #[default]
    Unset,
    Temporary,
    Folder(PathBuf),
}

#[derive(Default)]
pub(crate) struct Settings {
    storage: Storage,
    pub(super) witness: Option<PathBuf>,
    pub(super) keepers: Vec<Contact>,
    pub(super) keeps_for: Vec<Contact>,
    takeover: Option<bool>,
    pub(super) kinds: Kinds,
}

impl Settings {
    pub(super) fn data_dir(&self) -> Option<&Path> {
        match &self.storage {
            Storage::Folder(path) => Some(path),
            Storage::Unset | Storage::Temporary => None,
        }
    }

    pub(super) fn may_save(&self) -> bool {
        !matches!(self.storage, Storage::Unset)
    }

    pub(super) fn ledger_config(&self, me: Contact) -> Result<grano_ledger::Config> {
        let invalid = |why: String| Err(Error::new(ErrorKind::Invalid, why));
        self.kinds.check()?;
        if self.data_dir().is_none() && !(self.keepers.is_empty() && self.keeps_for.is_empty()) {
            return invalid("a node that has keepers, or is one, needs `.data_dir(path)`".to_owned());
        }
        if let Some(node) = self.keepers.iter().chain(&self.keeps_for).find(|node| node.key.is_weak()) {
            return invalid(format!("anyone can sign for the key {}, so it names no node", node.key));
        }
        let mut config = grano_ledger::Config::new(member(me));
        config.keepers = self.keepers.iter().cloned().map(member).collect();
        config.keeps_for = self.keeps_for.iter().cloned().map(member).collect();
        config.witness = self.witness.clone();
        config.takeover = self.takeover.unwrap_or(config.takeover);
        Ok(config)
    }
}

impl NodeBuilder {
    /// Keeps the node's key and its ledger in this folder, which is made if it is missing.
    ///
    /// Without a folder a node can open tickets, but its keys last only as long as it runs, and
    /// it cannot mint.
    pub fn data_dir(mut self, path: impl Into<PathBuf>) -> Self {
        self.durable.storage = Storage::Folder(path.into());
        self
    }

    /// Keeps the ledger in memory, so that tickets die with the node. For tests and examples.
    pub fn temporary(mut self) -> Self {
        self.durable.storage = Storage::Temporary;
        self
    }

    /// Replicates this node's ledger to two other nodes, which must name it in
    /// [`keeps_for`](Self::keeps_for). They learn its peers' keys and saved state.
    pub fn keepers(mut self, keepers: impl IntoIterator<Item = Contact>) -> Self {
        self.durable.keepers.extend(keepers);
        self
    }

    /// Agrees to keep the ledgers of these nodes. To take over their peers, this node must
    /// register the same types as they do.
    pub fn keeps_for(mut self, homes: impl IntoIterator<Item = Contact>) -> Self {
        self.durable.keeps_for.extend(homes);
        self
    }

    /// Whether a keeper serves this node's peers while it is down. On by default.
    ///
    /// The price is that this node stops serving tickets while it hears from neither keeper.
    pub fn takeover(mut self, on: bool) -> Self {
        self.durable.takeover = Some(on);
        self
    }

    /// Says how to rebuild an object from its key, when its ticket is opened and it is not in
    /// memory. `load` runs on a worker thread: put slow work in [`restore_with`](Self::restore_with).
    pub fn restore<O: Object>(self, load: impl Fn(&str) -> Result<O> + Send + Sync + 'static) -> Self {
        self.restore_with(move |_, key| std::future::ready(load(&key)))
    }

    /// Like [`restore`](Self::restore), but `load` is asynchronous and is told the hosting peer.
    /// That suits a facet, which can [`load`](Peer::load) the saved object behind it.
    pub fn restore_with<O, F>(mut self, load: impl Fn(Peer, String) -> F + Send + Sync + 'static) -> Self
    where
        O: Object,
        F: Future<Output = Result<O>> + Send + 'static,
    {
        self.durable.kinds.register::<O>(Kind::Restored(Arc::new(move |peer: Peer, key| {
            let object = load(peer.clone(), key);
            async move { Ok(peer.host(object.await?).into_cap()) }.boxed()
        })));
        self
    }

    /// Sets how long a restore may take. The default is 25 s.
    ///
    /// Then it is cancelled, the opens that wait for it fail, and the next open tries again.
    pub fn restore_timeout(mut self, limit: Duration) -> Self {
        self.durable.kinds.restore_timeout = limit;
        self
    }

    /// Lets objects of this type keep their state in the ledger. See [`Peer::create`].
    pub fn saved<O: Object + Serialize + DeserializeOwned>(mut self) -> Self {
        self.durable
            .kinds
            .register::<O>(Kind::Saved { state: std::any::TypeId::of::<O>(), load: turns::load::<O> });
        self
    }
}
