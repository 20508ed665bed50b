//! Nodes that join the fleet or retire from it, and the keeping that moves with them.
//!
//! Who keeps whom is part of each program's settings. So a node makes such a change only once its program has saved it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use grano_ledger::MemberId;
use grano_vat::{Contact, Error, ErrorKind, PublicKey, Result};
use tokio::time::sleep;

use super::history::Event;
use super::requests::Request;
use super::{ENOUGH_SEEDS, Fleet, claims, news, relief};
use crate::durable::leadership::group::Groups;
use crate::durable::{Durable, Services, contact, ledger_error, member};

const ASKED_AT_ONCE: usize = 64;
/// A node that is slower to take a newcomer catches up by itself.
const FOR_JOINING: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// A spare or a keeper may have been rebuilt from a folder that is older than its agreement.
const REMIND: Duration = Duration::from_secs(10);

/// A new value for one of a node's settings. See [`NodeBuilder::on_fleet_change`](crate::NodeBuilder::on_fleet_change).
#[derive(Clone, Debug)]
pub enum FleetChange {
    /// For [`fleet`](crate::NodeBuilder::fleet).
    Fleet(Fleet),
    /// For [`keepers`](crate::NodeBuilder::keepers).
    Keepers(Vec<Contact>),
    /// For [`keeps_for`](crate::NodeBuilder::keeps_for).
    KeepsFor(Vec<Contact>),
}

pub(crate) type Recorder = Arc<dyn Fn(FleetChange) -> Result<()> + Send + Sync>;

/// The nodes that have not taken a change, and why.
pub(super) type Untold = Vec<(PublicKey, Error)>;

pub(super) fn invalid(why: String) -> Error {
    Error::new(ErrorKind::Invalid, why)
}

impl Services {
    pub(super) fn recorder(&self) -> Result<Recorder> {
        let fixed =
            || Error::refused(format_args!("the program of node {} has no `on_fleet_change`", self.key));
        self.recorder.clone().ok_or_else(fixed)
    }

    pub(super) async fn record(&self, change: FleetChange) -> Result<()> {
        let recorder = self.recorder()?;
        self.blocking(move || recorder(change)).await
    }

    pub(super) async fn change_fleet(&self, change: impl FnOnce(&mut Fleet)) -> Result<()> {
        let _one_at_a_time = self.recording.lock().await;
        let mut fleet = self.directory.fleet.borrow().clone();
        change(&mut fleet);
        if fleet != *self.directory.fleet.borrow() {
            self.record(FleetChange::Fleet(fleet.clone())).await?;
            self.directory.set_fleet(fleet);
        }
        Ok(())
    }

    pub(super) fn keeps_for(&self) -> Vec<Contact> {
        self.ledger.keeps_for().into_iter().map(contact).collect()
    }
}

pub(super) async fn keep_for(groups: &Groups, home: Contact) -> Result<()> {
    let (services, term) = (&groups.own.services, groups.own.leased());
    let retiring = || Error::failed(format!("node {} is retiring, and keeps no more ledgers", services.key));
    let _not_retiring =
        term.as_ref().map(|term| term.put_off_retiring().map_err(|_| retiring())).transpose()?;
    if groups.own.has_retired()? {
        return Err(retiring());
    }
    let _one_at_a_time = services.recording.lock().await;
    let mut homes = services.keeps_for();
    if homes.iter().any(|known| known.key == home.key) {
        return Ok(());
    } else if services.data_dir.is_none() || home.key == services.key {
        return Err(invalid(format!("node {} cannot keep that ledger", services.key)));
    }
    services.fleet_node(home.key)?;
    homes.push(home.clone());
    services.record(FleetChange::KeepsFor(homes)).await?;
    groups.add(home.key);
    services.ledger.keep_for(member(home)).await.map_err(ledger_error)
}

pub(super) async fn engage(groups: &Groups, home: Contact) -> Result<()> {
    let key = home.key;
    keep_for(groups, home).await?;
    groups.own.services.newcomers.lock().insert(key);
    Ok(())
}

impl Groups {
    pub(super) async fn ask_to_keep(self: &Arc<Self>, keeper: &Contact) -> Result<()> {
        self.ask(keeper, Request::Keep(self.own.services.core.contact())).await
    }

    /// Waits for each node until it answers, or its link breaks.
    pub(super) async fn tell(
        self: &Arc<Self>,
        nodes: Vec<Contact>,
        news: impl Fn(usize) -> Request,
    ) -> Untold {
        self.tell_within(Duration::MAX, nodes, news).await
    }

    async fn tell_within(
        self: &Arc<Self>,
        patience: Duration,
        nodes: Vec<Contact>,
        news: impl Fn(usize) -> Request,
    ) -> Untold {
        let tell = |(index, node): (usize, Contact)| {
            let (groups, news) = (self.clone(), news(index));
            async move {
                groups.ask_within::<()>(patience, &node, news).await.err().map(|error| (node.key, error))
            }
        };
        let told = stream::iter(Vec::from_iter(nodes.into_iter().enumerate().map(tell)));
        // In any order, or each silent node would hold up those behind it.
        let mut untold: Untold =
            told.buffer_unordered(ASKED_AT_ONCE).filter_map(std::future::ready).collect().await;
        untold.sort_by_key(|(node, _)| *node);
        untold
    }
}

/// At a start: asks the keepers and spares that are in the fleet to keep this node's ledger, until they do.
/// It also keeps up with changes to the fleet.
pub(in crate::durable) async fn enlist_keepers(groups: Arc<Groups>, spares: Vec<Contact>) {
    let services = &groups.own.services;
    let enlist = async |keeper: Contact| {
        let (is_spare, mut fleet) = (spares.contains(&keeper), services.directory.fleet.subscribe());
        while is_spare || services.ledger.status()[0].members.len() < 2 {
            drop(fleet.wait_for(|fleet| fleet.has(keeper.key)).await);
            match groups.ask_to_keep(&keeper).await {
                Ok(()) if is_spare => sleep(REMIND).await,
                Ok(()) => break,
                Err(_) => sleep(ASK_AGAIN).await,
            }
        }
    };
    let keepers = Vec::from_iter(services.ledger.keepers().into_iter().map(contact));
    let enlisting = join_all(keepers.iter().chain(&spares).cloned().map(&enlist));
    let tending = relief::tend_keepers(&groups, keepers, &spares);
    tokio::join!(enlisting, remind_keepers(&groups), tending, news::keep_up(&groups), claims::run(&groups));
}

/// Asks each keeper that has no current copy to keep this node's ledger. It never returns.
async fn remind_keepers(groups: &Arc<Groups>) {
    let (services, mut fleet) = (&groups.own.services, groups.own.services.directory.fleet.subscribe());
    loop {
        drop(fleet.wait_for(|fleet| services.recorder.is_some() && fleet.has(services.key)).await);
        sleep(REMIND).await;
        // A retired node's keepers have let its ledger go.
        if groups.own.leased().is_none() || groups.own.has_retired().unwrap_or(true) {
            continue;
        }
        let absent = services.ledger.status().swap_remove(0).absent;
        let keepers = services.ledger.keeping().into_iter().flat_map(|it| it.keepers);
        let mut keepers = Vec::from_iter(keepers.map(contact));
        keepers.retain(|it| absent.contains(&MemberId(it.key.0)) && services.fleet_node(it.key).is_ok());
        join_all(keepers.iter().map(|keeper| groups.ask_to_keep(keeper))).await;
    }
}

/// Stops keeping the ledger of a node that has retired.
pub(super) async fn forget(groups: &Groups, retired: PublicKey) -> Result<()> {
    let services = &groups.own.services;
    let (_one_at_a_time, mut homes) = (services.recording.lock().await, services.keeps_for());
    if homes.extract_if(.., |home| home.key == retired).count() > 0 {
        services.record(FleetChange::KeepsFor(homes)).await?;
        services.ledger.stop_keeping(MemberId(retired.0)).await.map_err(ledger_error)?;
        groups.remove(&retired);
    }
    Ok(())
}

impl Durable {
    pub fn fleet(&self) -> Fleet {
        let directory = &self.services.directory;
        let nodes = directory.fleet.borrow().nodes.clone();
        Fleet { seeds: directory.seeds(), nodes: nodes.into_iter().map(|it| directory.locate(it)).collect() }
    }

    pub async fn add_node(&self, node: Contact) -> Result<Untold> {
        self.services.fleet_node(self.services.key)?;
        if node.key.is_weak() {
            return Err(invalid(format!("anyone can sign for the key {}, so it names no node", node.key)));
        }
        if self.services.has_left(node.key) {
            return Err(invalid(format!(
                "node {} has retired for good, so add one with a new key",
                node.key
            )));
        }
        let (fleet, groups) = (self.fleet(), self.groups.clone());
        let others = Vec::from_iter(fleet.everyone().filter(|it| it.key != node.key).cloned());
        let is_seed = fleet.is_seed(node.key) || !fleet.has(node.key) && fleet.seeds.len() < ENOUGH_SEEDS;
        let change =
            self.services.directory.history.next(&node.key, Event::Joined { is_seed, hints: node.hints });
        self.spawn(async move {
            news::hear(&groups, node.key, change.clone()).await?;
            Ok(groups.tell_within(FOR_JOINING, others, |_| Request::Changed(node.key, change.clone())).await)
        })
        .await
    }

    /// Has `keeper` agree to keep for a node that has yet to start, so that it does not retire meanwhile.
    pub async fn engage_keeper(&self, keeper: Contact, home: Contact) -> Result<()> {
        let groups = self.groups.clone();
        self.spawn(async move { groups.ask(&keeper, Request::Engage(home)).await }).await
    }
}
