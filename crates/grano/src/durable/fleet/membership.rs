//! Nodes that join the fleet or retire from it, and the keeping that moves with them.
//!
//! Who keeps whom is part of each program's settings. So a node makes such a change only once its program has saved it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use grano_ledger::{MemberId, Phase};
use grano_vat::{Contact, Error, ErrorKind, PublicKey, Result};
use tokio::time::sleep;

use super::Fleet;
use super::requests::Request;
use crate::durable::group::{Group, Groups, Tenant};
use crate::durable::sweep::{empty_trash, tenants};
use crate::durable::{Durable, Services, contact, ledger_error, member, moves, stays};

const ASKED_AT_ONCE: usize = 64;
const MOVED_AT_ONCE: usize = 4;
const ASK_AGAIN: Duration = Duration::from_secs(1);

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
type Untold = Vec<(PublicKey, Error)>;

fn invalid(why: String) -> Error {
    Error::new(ErrorKind::Invalid, why)
}

impl Services {
    async fn record(&self, change: FleetChange) -> Result<()> {
        let fixed =
            || Error::refused(format_args!("the program of node {} has no `on_fleet_change`", self.key));
        let recorder = self.recorder.clone().ok_or_else(fixed)?;
        self.blocking(move || recorder(change)).await
    }

    async fn change_fleet(&self, change: impl FnOnce(&mut Fleet)) -> Result<()> {
        let _one_at_a_time = self.recording.lock().await;
        let mut fleet = self.directory.fleet.borrow().clone();
        change(&mut fleet);
        if fleet != *self.directory.fleet.borrow() {
            self.record(FleetChange::Fleet(fleet.clone())).await?;
            self.directory.fleet.send_replace(fleet);
        }
        Ok(())
    }

    /// Those in its ledger, or else those that have yet to join that.
    fn keepers(&self) -> Vec<Contact> {
        let own = self.ledger.status().into_iter().take(1).flat_map(|own| own.members);
        let joined = Vec::from_iter(own.filter(|it| it.id.0 != self.key.0));
        if joined.is_empty() { self.ledger.keepers() } else { joined }.into_iter().map(contact).collect()
    }

    fn keeps_for(&self) -> Vec<Contact> {
        self.ledger.keeps_for().into_iter().map(contact).collect()
    }
}

pub(super) async fn keep_for(groups: &Groups, home: Contact) -> Result<()> {
    let services = &groups.own.services;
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

impl Groups {
    async fn ask_to_keep(self: &Arc<Self>, keeper: &Contact) -> Result<()> {
        self.ask(keeper, Request::Keep(self.own.services.core.contact())).await
    }

    pub async fn replace_keeper(self: &Arc<Self>, old: PublicKey, new: Contact) -> Result<()> {
        let services = &self.own.services;
        if services.fleet_node(new.key).is_ok() {
            // Its own settings may name this node, and if not the ledger says so.
            let _ = self.ask_to_keep(&new).await;
        }
        stays::before_dropping(&self.own, old).await?;
        services.ledger.replace_keeper(MemberId(old.0), member(new)).await.map_err(ledger_error)
    }

    async fn tell(self: &Arc<Self>, nodes: Vec<Contact>, news: impl Fn(usize) -> Request) -> Untold {
        let tell = |(index, node): (usize, Contact)| {
            let (groups, news) = (self.clone(), news(index));
            async move { groups.ask::<()>(&node, news).await.err().map(|error| (node.key, error)) }
        };
        let told = stream::iter(Vec::from_iter(nodes.into_iter().enumerate().map(tell)));
        told.buffered(ASKED_AT_ONCE).filter_map(std::future::ready).collect().await
    }
}

/// At a start: asks the keepers and spares that are in the fleet to keep this node's ledger, until they do.
pub(in crate::durable) async fn enlist_keepers(groups: Arc<Groups>, spares: Vec<Contact>) {
    let services = &groups.own.services;
    let enlist = async |keeper: Contact| {
        drop(services.directory.fleet.subscribe().wait_for(|fleet| fleet.has(keeper.key)).await);
        let is_needed = || spares.contains(&keeper) || services.ledger.status()[0].members.len() < 2;
        while is_needed() && groups.ask_to_keep(&keeper).await.is_err() {
            sleep(ASK_AGAIN).await;
        }
    };
    join_all(services.ledger.keepers().into_iter().map(contact).chain(spares.clone()).map(&enlist)).await;
}

pub(super) async fn hear_of_joining(services: &Services, node: Contact) -> Result<()> {
    services.change_fleet(|fleet| fleet.add(node)).await
}

/// If `leaving` is one of this node's keepers, puts the first of `heirs` that agrees in its place.
pub(super) async fn relieve(groups: &Arc<Groups>, leaving: PublicKey, heirs: Vec<PublicKey>) -> Result<()> {
    let services = &groups.own.services;
    let keepers = services.keepers();
    if keepers.iter().all(|keeper| keeper.key != leaving) {
        return Ok(());
    }
    // Finds out now whether the change can be saved.
    services.record(FleetChange::Keepers(keepers.clone())).await?;
    let mut failure = Error::failed("no other node is left to keep its ledger, so add one first");
    for heir in
        heirs.into_iter().filter(|&it| it != services.key && keepers.iter().all(|keeper| keeper.key != it))
    {
        let Ok(heir) = services.fleet_node(heir).map(|it| services.directory.locate(it)) else { continue };
        match groups.ask_to_keep(&heir).await {
            Err(error) => failure = error,
            Ok(()) => {
                // It may have taken effect even if it fails.
                let replaced = groups.replace_keeper(leaving, heir).await;
                return services.record(FleetChange::Keepers(services.keepers())).await.and(replaced);
            }
        }
    }
    Err(failure)
}

pub(super) async fn hear_of_retirement(groups: &Groups, retired: PublicKey) -> Result<()> {
    let services = &groups.own.services;
    if retired == services.key || services.keepers().iter().any(|keeper| keeper.key == retired) {
        return Err(Error::failed("its ledger still has that node as a member"));
    }
    {
        let (_one_at_a_time, mut homes) = (services.recording.lock().await, services.keeps_for());
        if homes.extract_if(.., |home| home.key == retired).count() > 0 {
            services.record(FleetChange::KeepsFor(homes)).await?;
            services.ledger.stop_keeping(MemberId(retired.0)).await.map_err(ledger_error)?;
            groups.remove(&retired);
        }
    }
    services.change_fleet(|fleet| fleet.remove(retired)).await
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
        let others = Vec::from_iter(self.fleet().everyone().filter(|it| it.key != node.key).cloned());
        let groups = self.groups.clone();
        self.spawn(async move {
            hear_of_joining(&groups.own.services, node.clone()).await?;
            Ok(groups.tell(others, |_| Request::Joined(node.clone())).await)
        })
        .await
    }

    pub async fn retire_node(&self, node: PublicKey, heirs: &[PublicKey]) -> Result<Untold> {
        let others = Vec::from_iter(self.fleet().everyone().filter(|it| it.key != node).cloned());
        self.services.fleet_node(node)?;
        if let Some(stranger) = heirs.iter().find(|heir| others.iter().all(|it| it.key != **heir)) {
            return Err(invalid(format!("{stranger} is no other node of this node's fleet")));
        }
        let group = self.groups.get(&node).filter(|group| group.is_own() || group.leased().is_some());
        let cure = "If it has never run, or its ledger is lost, take it out of each node's fleet yourself";
        let elsewhere = || {
            invalid(format!("only node {node} can retire it, or the keeper that serves its ledger. {cure}"))
        };
        self.spawn(retire(self.groups.clone(), group.ok_or_else(elsewhere)?, others, heirs.to_vec())).await
    }
}

async fn retire(
    groups: Arc<Groups>,
    group: Arc<Group>,
    mut others: Vec<Contact>,
    heirs: Vec<PublicKey>,
) -> Result<Untold> {
    let (term, leaving, services) = (group.serving().await?, group.home, &group.services);
    let _retiring = term.moves.retiring.write().await;
    if let Some(name) = term.ready_names()?.pop() {
        return Err(Error::failed(format!("it has yet to hear how the move of {name:?} to it has ended")));
    }
    // In turn, so that no node gets it all.
    let in_turn = |nodes: &[PublicKey], turn: usize| {
        Vec::from_iter(nodes.iter().cycle().skip(turn).take(nodes.len()).copied())
    };
    let keys = |nodes: &[Contact]| Vec::from_iter(nodes.iter().map(|it| it.key));
    let relieve = |turn| Request::Relieve {
        leaving,
        heirs: [in_turn(&heirs, turn), in_turn(&keys(&others), turn)].concat(),
    };
    let mut untold = groups.tell(others.clone(), relieve).await;
    for (home, error) in &untold {
        let is_kept_here =
            services.ledger.status().iter().any(|it| it.home.0 == home.0 && it.phase != Phase::Outside);
        if !error.is_broken() || group.is_own() && is_kept_here {
            return Err(Error::failed(format!("node {home} cannot do without it yet: {}", error.message())));
        }
    }
    others.retain(|node| untold.iter().all(|(silent, _)| *silent != node.key));

    let heirs = if heirs.is_empty() { keys(&others) } else { heirs };
    let moves =
        tenants(&group).enumerate().map(|(turn, it)| Ok(rehome(groups.clone(), it, in_turn(&heirs, turn))));
    let moves = Vec::from_iter(moves);
    let emptying = async {
        stream::iter(moves).try_for_each_concurrent(MOVED_AT_ONCE, |moving| services.spawn(moving)).await?;
        // Its keepers' disks keep what is left.
        empty_trash(&term).await?;
        term.mark_retired().await
    };
    emptying.await.map_err(|error| error.for_started())?;

    // Without them it could not be repeated.
    let (keepers, rest) = others.into_iter().partition(|node| stays::is_member(&group, node.key));
    for nodes in [rest, keepers] {
        untold.extend(groups.tell(nodes, |_| Request::Retired(leaving)).await);
    }
    Ok(untold)
}

/// Moves a tenant to the first of these nodes that takes it.
async fn rehome(groups: Arc<Groups>, tenant: Arc<Tenant>, heirs: Vec<PublicKey>) -> Result<()> {
    let mut outcome = Err(Error::failed(format!("no other node is there to take {:?}", tenant.name)));
    for heir in heirs.into_iter().take(3) {
        outcome = moves::move_tenant(groups.clone(), tenant.clone(), heir).await;
        if tenant.peer().is_err() {
            break;
        }
    }
    outcome
}
