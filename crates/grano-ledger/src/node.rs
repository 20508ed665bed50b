//! All the groups of one node. Everything here runs on the one thread of a tokio runtime, and
//! reaches the world only through [`World`], so the simulation runs the same code.

use std::{
    collections::{BTreeMap, btree_map},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{
    Config, Error, GroupStatus, Leadership, Member, MemberId, Phase, Result, codec,
    group::Group,
    host::{Host, World},
    keys,
    store::{self, Read, Until},
    time::{BUSY_TICK, ms},
    wire::{Envelope, MAX_FROM_STRANGER, Reply, Request, Response},
};

const DRAIN_TIMEOUT: Duration = ms(2000);

/// Whether the store belongs to `me` yet. It is an error if it belongs to another node.
pub(crate) fn is_owned(store: &dyn Read, me: MemberId) -> Result<bool> {
    match store::load::<MemberId>(store, keys::OWNER)? {
        Some(owner) if owner != me => {
            Err(Error::Folder(format!("the data folder belongs to node {owner}, not to {me}")))
        }
        owner => Ok(owner.is_some()),
    }
}

pub(crate) struct Node {
    pub host: Arc<Host>,
    groups: Mutex<BTreeMap<MemberId, Arc<Group>>>,
}

impl Node {
    pub(crate) fn start(config: Config, world: World) -> Result<(Self, mpsc::UnboundedReceiver<Leadership>)> {
        let (me, store) = (config.me.id, &world.store);
        if !is_owned(&**store, me)? {
            drop(store.write(vec![(keys::OWNER.to_vec(), Some(codec::encode(&me)))], Until::Visible));
        }
        let (sender, leaderships) = mpsc::unbounded_channel();
        let host = Arc::new(Host::new(config, world, sender)?);
        let node = Self { host, groups: Mutex::default() };
        node.group(me)?;
        for home in &node.host.config.keeps_for {
            if node.host.store.get(&keys::vote(home.id))?.is_some() {
                node.group(home.id)?;
            }
        }
        Ok((node, leaderships))
    }

    fn group(&self, home: MemberId) -> Result<Arc<Group>> {
        let config = &self.host.config;
        match self.groups.lock().entry(home) {
            btree_map::Entry::Occupied(group) => Ok(group.get().clone()),
            btree_map::Entry::Vacant(slot)
                if home == config.me.id || config.keeps_for.iter().any(|it| it.id == home) =>
            {
                Ok(slot.insert(Group::spawn(home, self.host.clone())?).clone())
            }
            btree_map::Entry::Vacant(_) => Err(Error::Config(format!(
                "node {} is not configured to keep the ledger of {home}",
                config.me.id
            ))),
        }
    }

    #[cfg(test)]
    pub(crate) fn own_leadership(&self) -> Option<Leadership> {
        self.group(self.host.config.me.id).ok()?.leadership()
    }

    fn groups(&self) -> Vec<Arc<Group>> {
        self.groups.lock().values().cloned().collect()
    }

    pub(crate) async fn handle(&self, from: MemberId, request: Vec<u8>) -> Vec<u8> {
        codec::encode(&self.serve(from, request).await)
    }

    async fn serve(&self, from: MemberId, bytes: Vec<u8>) -> Reply {
        // Decoding can take many times a request's size, on the thread that renews every lease.
        if bytes.len() > MAX_FROM_STRANGER && !self.knows(from) {
            return Err(format!("{from} is not a member of any group here"));
        }
        let (group, request) = match self.unseal(bytes)? {
            (group, Request::Part(part)) => match group.assemble(from, part)? {
                Some(whole) => self.unseal(whole)?,
                None => return Ok(Response::Part),
            },
            whole => whole,
        };
        group.serve(from, request).await
    }

    fn knows(&self, id: MemberId) -> bool {
        self.host.config.find(id).is_some() || self.groups().iter().any(|group| group.has_member(id))
    }

    fn unseal(&self, bytes: Vec<u8>) -> Result<(Arc<Group>, Request), String> {
        let Envelope { home, request } =
            codec::decode(&bytes).map_err(|error| format!("bad request: {error}"))?;
        Ok((self.group(home).map_err(|error| error.to_string())?, request))
    }

    pub(crate) fn status(&self) -> Vec<GroupStatus> {
        let mut groups: Vec<_> = self.groups().iter().map(|group| group.status()).collect();
        groups.sort_by_key(|group| group.home != self.host.config.me.id);
        groups
    }

    pub(crate) fn set_draining(&self, draining: bool) {
        self.host.set_draining(draining);
        self.groups().iter().for_each(|group| group.wake());
    }

    pub(crate) async fn drain(&self) -> Result<()> {
        self.set_draining(true);
        let deadline = self.host.now() + DRAIN_TIMEOUT;
        let is_held = |group: &Arc<Group>| group.leading_term().is_some() || group.leadership().is_some();
        while self.host.now() < deadline
            && self.groups().iter().any(|group| is_held(group) && !group.is_alone())
        {
            tokio::time::sleep(BUSY_TICK).await;
        }
        let Some(group) = self.groups().into_iter().find(is_held) else { return Ok(()) };
        let why = if group.is_alone() { "it has no keepers" } else { "no other member is ready" };
        Err(Error::Unavailable(format!("cannot hand over the ledger of {}: {why}", group.home)))
    }

    pub(crate) async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        self.group(self.host.config.me.id)?.replace_keeper(old, new).await
    }

    pub(crate) async fn force(&self, home: MemberId) -> Result<()> {
        self.group(home)?.force().await
    }

    /// Ends every leadership. The runtime must not run the groups' tasks after this.
    pub(crate) fn stop(&self, error: Error) {
        self.host.stop_announcing();
        for group in self.groups() {
            group.stop(error.clone(), Phase::Failed(error.clone()));
        }
    }
}
