//! All the groups of one node. Its tasks run one at a time, and
//! reach the world only through [`World`], so the simulation runs the same code.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::{
    Config, Error, GroupStatus, Leadership, Member, MemberId, Phase, Result, codec,
    group::{FAREWELL_TIMEOUT, Group},
    history::Doubt,
    host::{Host, World},
    keys,
    store::{self, Read, Until},
    time::{BUSY_TICK, ms},
    wire::{Envelope, MAX_FROM_STRANGER, Reply, Request, Response},
};

/// How long a drain looks for a successor, and how long it goes on once it has one.
const DRAIN_TIMEOUT: Duration = ms(2000);
const HAND_OVER_TIMEOUT: Duration = ms(15_000);
const BACKUP_TIMEOUT: Duration = ms(5000);

/// Whether the store belongs to `me` yet. It is an error if it belongs to another node.
pub(crate) fn is_owned(store: &dyn Read, me: MemberId) -> Result<bool> {
    match store::load::<MemberId>(store, keys::OWNER)? {
        Some(owner) if owner != me => {
            Err(Error::Folder(format!("the data folder belongs to node {owner}, not to {me}")))
        }
        owner => Ok(owner.is_some()),
    }
}

fn is_untouched(store: &dyn Read, home: MemberId) -> Result<bool> {
    Ok(store.get(&keys::vote(home))?.is_none() && Doubt::load(store, home)?.is_none())
}

pub(crate) struct Node {
    pub host: Arc<Host>,
    groups: Mutex<BTreeMap<MemberId, Arc<Group>>>,
}

impl Node {
    pub(crate) fn start(config: Config, world: World) -> Result<(Self, mpsc::UnboundedReceiver<Leadership>)> {
        let (me, store) = (config.me.id, &world.store);
        let homes: BTreeSet<_> = config.keeps_for.iter().map(|home| home.id).chain([me]).collect();
        let (is_new, is_replaced) = (!is_owned(&**store, me)?, store.get(keys::REPLACED)?.is_some());
        let is_copy = Doubt::load(&**store, me)? == Some(Doubt::Copied);
        // A store that is new or old cannot show that this node is no member of a group that it lacks.
        let doubt = if is_new && is_replaced { Doubt::Refilling(None) } else { Doubt::Unasked };
        let mut doubts = BTreeMap::new();
        for &home in homes.iter().filter(|_| is_new || is_copy) {
            if is_untouched(&**store, home)? {
                doubts.insert(home, doubt);
            }
        }
        if is_new || is_replaced || !doubts.is_empty() {
            let marks = [(keys::OWNER.to_vec(), Some(codec::encode(&me))), (keys::REPLACED.to_vec(), None)];
            let puts = doubts.iter().map(|(&home, &doubt)| Doubt::record(home, Some(doubt)));
            drop(store.write(puts.chain(marks).collect(), Until::Visible));
        }
        let (sender, leaderships) = mpsc::unbounded_channel();
        let host = Arc::new(Host::new(config, world, sender));
        let mut groups = BTreeMap::new();
        for home in homes {
            groups.insert(home, Group::spawn(home, host.clone(), doubts.get(&home).copied())?);
        }
        Ok((Self { host, groups: Mutex::new(groups) }, leaderships))
    }

    pub(crate) fn group(&self, home: MemberId) -> Result<Arc<Group>> {
        let me = self.host.config.me.id;
        let refusal = || Error::Config(format!("node {me} is not configured to keep the ledger of {home}"));
        self.groups.lock().get(&home).cloned().ok_or_else(refusal)
    }

    /// The same as a restart with `home` in `keeps_for`.
    pub(crate) fn keep_for(&self, home: Member) -> Result<()> {
        let (id, store) = (home.id, &*self.host.store);
        if self.group(id).is_err() {
            let is_copy = Doubt::load(store, self.host.config.me.id)? == Some(Doubt::Copied);
            let doubt = (is_copy && is_untouched(store, id)?).then_some(Doubt::Unasked);
            if doubt.is_some() {
                drop(store.write(vec![Doubt::record(id, doubt)], Until::Visible));
            }
            self.host.keeps_for.lock().push(home);
            self.groups.lock().insert(id, Group::spawn(id, self.host.clone(), doubt)?);
        }
        Ok(())
    }

    pub(crate) async fn stop_keeping(&self, home: MemberId) -> Result<()> {
        if self
            .host
            .keeps_for
            .lock()
            .extract_if(.., |it| it.id == home && home != self.host.config.me.id)
            .count()
            > 0
        {
            let group = self.group(home)?;
            self.groups.lock().remove(&home);
            group.dismiss().await;
        }
        Ok(())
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
        let (group, envelope) = match self.unseal(bytes)? {
            (group, Envelope { request: Request::Part(part), .. }) => match group.assemble(from, part)? {
                Some(whole) => self.unseal(whole)?,
                None => return Ok(Response::Part),
            },
            whole => whole,
        };
        group.serve(from, envelope).await
    }

    fn knows(&self, id: MemberId) -> bool {
        self.host.find(id).is_some() || self.groups().iter().any(|group| group.has_member(id))
    }

    fn unseal(&self, bytes: Vec<u8>) -> Result<(Arc<Group>, Envelope), String> {
        let envelope: Envelope = codec::decode(&bytes).map_err(|error| format!("bad request: {error}"))?;
        Ok((self.group(envelope.home).map_err(|error| error.to_string())?, envelope))
    }

    pub(crate) fn status(&self) -> Vec<GroupStatus> {
        let mut groups: Vec<_> = self.groups().iter().map(|group| group.status()).collect();
        groups.sort_by_key(|group| group.home != self.host.config.me.id);
        groups
    }

    /// Waits until each group that it is a member of has every write
    /// that has been acknowledged so far. Returns their homes.
    pub(crate) async fn await_current_groups(&self) -> Result<Vec<MemberId>> {
        let asked = self.host.now();
        loop {
            let mut groups = self.groups();
            groups.retain(|group| group.phase() != Phase::Outside);
            let Some(late) = groups.iter().find(|group| !group.is_current_as_of(asked)) else {
                return Ok(groups.iter().map(|group| group.home).collect());
            };
            if self.host.now() > asked + BACKUP_TIMEOUT {
                let (home, phase) = (late.home, late.phase());
                return Err(Error::Unavailable(format!(
                    "cannot take a backup: this node may lack writes to the ledger of {home} ({phase})"
                )));
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
    }

    pub(crate) fn set_draining(&self, draining: bool) {
        self.host.set_draining(draining);
        self.groups().iter().for_each(|group| group.wake());
    }

    pub(crate) async fn drain(&self) -> Result<()> {
        self.set_draining(true);
        let refusal = |group: &Group, why| {
            Err(Error::Unavailable(format!("cannot hand over the ledger of {}: {why}", group.home)))
        };
        let mut since = self.host.now();
        loop {
            let mut held = self.groups();
            held.retain(|group| group.is_held() && !group.is_alone());
            let Some(first) = held.first() else { break };
            if held.iter().any(|group| group.is_finishing()) {
                since = self.host.now();
            }
            let is_late = self.host.now() >= since + DRAIN_TIMEOUT;
            let under_way = held.iter().filter(|group| is_late && group.is_making_way());
            let has_successor =
                join_all(under_way.map(|group| group.may_have_successor())).await.contains(&true);
            if !first.is_held() {
                continue;
            }
            let (timeout, why) = match has_successor {
                true => (HAND_OVER_TIMEOUT, "this node's disk or its successor is too slow"),
                false => (DRAIN_TIMEOUT, "no other member is ready"),
            };
            if is_late && self.host.now() >= since + timeout {
                return refusal(first, why);
            }
            tokio::time::sleep(BUSY_TICK).await;
        }
        let keeps_any =
            self.groups().iter().any(|group| !group.is_alone() && group.phase() != Phase::Outside);
        match self.groups().iter().find(|group| group.is_held()) {
            Some(own) if !keeps_any => refusal(own, "it has no keepers"),
            _ => Ok(()),
        }
    }

    pub(crate) async fn until_a_keeper_serves(&self) -> Result<()> {
        let own = self.group(self.host.config.me.id)?;
        while !own.is_served_by_a_keeper().await {
            tokio::time::sleep(BUSY_TICK / 2).await;
        }
        Ok(())
    }

    pub(crate) async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        self.group(self.host.config.me.id)?.replace_keeper(old, new).await
    }

    pub(crate) async fn force(&self, home: MemberId) -> Result<()> {
        self.group(home)?.force().await
    }

    /// Stops each running group in a way that lets its next start do without a dead member.
    pub(crate) async fn leave(&self) {
        let leaving = join_all(self.groups().into_iter().map(async |group| group.ask_to_leave().await));
        let _ = tokio::time::timeout(FAREWELL_TIMEOUT, leaving).await;
    }

    /// Ends every leadership. The runtime must not run the groups' tasks after this.
    pub(crate) fn stop(&self, error: Error) {
        self.host.stop_announcing();
        for group in self.groups() {
            group.stop(error.clone(), Phase::Failed(error.clone()));
        }
    }
}
