//! Retiring a node, once nothing needs it or its ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{TryStreamExt, stream};
use grano_vat::{Contact, Error, PublicKey, Result};
use tokio::time::{Instant, sleep};

use super::bequests::Removal;
use super::census::{Answer, Canvass, Need};
use super::history::Event;
use super::membership::{Untold, invalid};
use super::relief::{Leaver, Ward};
use super::requests::{Request, is_unlisted, says_retired};
use crate::durable::leadership::group::{Group, Groups, Tenant};
use crate::durable::leadership::sweep::{empty_trash, tenants};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::leadership::{removal, stays};
use crate::durable::{Durable, PATIENCE, moves};

const MOVED_AT_ONCE: usize = 4;
const BEQUEATHED_AT_ONCE: usize = 4096;
const FOR_WARDS: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(250);

impl Durable {
    pub async fn retire_node(&self, node: PublicKey, heirs: &[PublicKey]) -> Result<Untold> {
        self.services.fleet_node(node)?;
        if let Some(stranger) =
            heirs.iter().find(|&&heir| heir == node || self.services.fleet_node(heir).is_err())
        {
            return Err(invalid(format!("{stranger} is no other node of this node's fleet")));
        }
        let group = self.groups.get(&node).filter(|group| group.is_own() || group.leased().is_some());
        let cure = "If it has never run, or its ledger is lost, take it out of each node's fleet yourself";
        let elsewhere = || {
            invalid(format!("only node {node} can retire it, or the keeper that serves its ledger. {cure}"))
        };
        let retirement = Retirement { groups: self.groups.clone(), group: group.ok_or_else(elsewhere)? };
        self.spawn(retirement.run(heirs.to_vec())).await
    }

    /// Only its home could restore that tenant, and a lost home cannot retire while it waits.
    pub async fn end_kept_withdrawal(&self, name: &str) -> Result<bool> {
        let mut found = Vec::new();
        for group in self.groups.values().filter(|group| !group.is_own()) {
            let Some(term) = group.leased() else { continue };
            let mut withdrawn = term.withdrawn_names()?;
            withdrawn.retain(|(its_name, key)| its_name == name || key.to_string() == name);
            found.extend(withdrawn.into_iter().map(|(name, _)| (group.clone(), term.clone(), name)));
        }
        if found.len() > 1 {
            return Err(invalid(format!(
                "several peers that wait to be restored are called {name:?}: give a key"
            )));
        }
        let Some((group, term, name)) = found.pop() else { return Ok(false) };
        Ok(removal::remove(group, term, name, removal::Removal::DroppingPosts).await?.is_some())
    }
}

struct Retirement {
    groups: Arc<Groups>,
    /// That of the node which retires.
    group: Arc<Group>,
}

/// So that no node gets it all.
fn in_turn(nodes: &[PublicKey], turn: usize) -> Vec<PublicKey> {
    nodes.iter().cycle().skip(turn).take(nodes.len()).copied().collect()
}

fn keys(nodes: &[Contact]) -> Vec<PublicKey> {
    nodes.iter().map(|it| it.key).collect()
}

impl Retirement {
    async fn run(self, heirs: Vec<PublicKey>) -> Result<Untold> {
        if self.is_over().await? {
            return self.repeat().await;
        }
        let term = self.group.serving().await?;
        let _retiring = term.moves.retiring.write().await;
        if self.group.has_retired()? {
            return self.repeat().await;
        } else if let Some(name) = term.ready_names()?.pop() {
            return Err(Error::failed(format!(
                "it has yet to hear how the move of {name:?} to it has ended"
            )));
        }
        removals(&term)?;
        let silent = self.give_up_keeping(&heirs).await?;

        let homes = if heirs.is_empty() { keys(&self.others_but(&silent)) } else { heirs.clone() };
        let rehome = |(turn, it)| Ok(rehome(self.groups.clone(), it, in_turn(&homes, turn)));
        let moves = stream::iter(Vec::from_iter(tenants(&self.group).enumerate().map(rehome)));
        let emptying = async {
            moves.try_for_each_concurrent(MOVED_AT_ONCE, |moving| self.group.services.spawn(moving)).await?;
            self.await_arrivals(&term).await?;
            self.bequeath(&term, &silent).await?;
            // Its keepers' disks keep what is left.
            empty_trash(&term).await?;
            if !self.group.is_own() {
                // The node may run, and cannot know that it must agree to no more.
                self.give_up_keeping(&heirs).await?;
            }
            term.mark_retired().await
        };
        emptying.await.map_err(|error| error.for_started())?;
        self.tell_all(silent).await
    }

    /// Its keepers may have let its ledger go already. After a restart it then cannot read its own last writes.
    async fn is_over(&self) -> Result<bool> {
        let has_retired = self.group.has_retired()?;
        if has_retired || !self.group.is_own() || self.group.leased().is_some() {
            return Ok(has_retired);
        }
        let refusals = self.groups.tell(self.others_but(&Vec::new()), |_| Request::IsListed).await;
        Ok(refusals.iter().any(|(_, error)| says_retired(error)))
    }

    /// From the fleet as it is now, since nodes may be added meanwhile.
    fn others_but(&self, silent: &Untold) -> Vec<Contact> {
        let is_asked = |key| key != self.group.home && silent.iter().all(|(other, _)| *other != key);
        self.group
            .services
            .directory
            .fleet
            .borrow()
            .everyone()
            .filter(|it| is_asked(it.key))
            .cloned()
            .collect()
    }

    /// None if the node is lost, and so cannot say.
    async fn wards(&self) -> Result<Vec<Ward>> {
        let (services, node) = (&self.group.services, self.group.services.fleet_node(self.group.home)?);
        let mut wards: Vec<Ward> =
            self.groups.ask_within(FOR_WARDS, &node, Request::Wards).await.unwrap_or_default();
        wards.retain(|ward| !services.has_left(ward.key));
        Ok(wards)
    }

    /// Returns the nodes that are silent or do not know their keepers, and whose ledgers it is not known to keep.
    async fn give_up_keeping(&self, heirs: &[PublicKey]) -> Result<Untold> {
        let (mut wards, others) = (self.wards().await?, self.others_but(&Vec::new()));
        let listed = keys(&others);
        let outsiders = Vec::from_iter(wards.extract_if(.., |ward| !listed.contains(&ward.key)));
        self.check_spared_by(outsiders).await?;
        let ward = |key: PublicKey| wards.iter().find(|ward| ward.key == key);
        let relieve = |turn: usize| Request::Relieve {
            leaver: Leaver {
                key: self.group.home,
                has_copy: ward(listed[turn]).is_some_and(|it| it.has_copy),
            },
            heirs: [in_turn(heirs, turn), in_turn(&listed, turn)].concat(),
        };
        let untold = self.groups.tell(others, relieve).await;
        let cure =
            "Have it serve its ledger, or retire it. If it has never run, take it out of every fleet file";
        check_unneeded(&untold, |home| ward(home).is_some(), cure).map(|()| untold)
    }

    /// For homes that take no orders from this node.
    async fn check_spared_by(&self, wards: Vec<Ward>) -> Result<()> {
        let homes = wards.iter().map(|ward| Contact { key: ward.key, hints: ward.hints.clone() }).collect();
        let leaver = |turn: usize| Leaver { key: self.group.home, has_copy: wards[turn].has_copy };
        let untold = self.groups.tell(homes, |turn| Request::CanSpare(leaver(turn))).await;
        let has_copy = |home| wards.iter().any(|ward| ward.key == home && ward.has_copy);
        let cure = "Have it serve its ledger. If it is gone for good, take it out of `keeps_for`";
        check_unneeded(&untold, has_copy, cure)
    }

    /// A keeper may have retired it as lost, without knowing which ledgers it keeps.
    async fn repeat(&self) -> Result<Untold> {
        let untold = self.tell_all(Vec::new()).await?;
        self.check_spared_by(self.wards().await?).await.map(|()| untold)
    }

    /// Only this ledger can tell a destination that its copy is now the tenant.
    async fn await_arrivals(&self, term: &LeaderTerm) -> Result<()> {
        let (destinations, end) = (term.destinations()?, Instant::now() + PATIENCE / 3);
        let need = |node: &PublicKey| if destinations.contains(node) { Need::Answer } else { Need::Nothing };
        while !destinations.is_empty() {
            let mut canvass = Canvass::new(&self.groups);
            let why = match canvass.round(|| Request::Arriving(self.group.home), PATIENCE / 3, need).await {
                Ok(census) => {
                    let mut waiting =
                        census.into_findings().into_iter().filter(|it| destinations.contains(&it.0));
                    let Some((node, name)) =
                        waiting.find_map(|(node, name): (_, Option<String>)| Some((node, name?)))
                    else {
                        break;
                    };
                    format!(
                        "{name:?} is still arriving at node {node}. If it stays so, run `grano tenant force` there"
                    )
                }
                Err(gaps) => format!(
                    "{gaps} has not said whether the peers that moved there have arrived. \
                     Start each, or take one that is lost for good out of every fleet file"
                ),
            };
            if Instant::now() >= end {
                return Err(Error::failed(why));
            }
            sleep(LOOK_AGAIN).await;
        }
        Ok(())
    }

    /// To the other nodes that its tenants' tickets may name.
    async fn bequeath(&self, term: &LeaderTerm, silent: &Untold) -> Result<()> {
        let (mut nodes, seeds) = (self.others_but(silent), keys(&self.group.services.directory.seeds()));
        nodes.retain(|node| seeds.contains(&node.key) || stays::is_member(&self.group, node.key));
        for some in removals(term)?.chunks(BEQUEATHED_AT_ONCE) {
            let untold = self.groups.tell(nodes.clone(), |_| Request::Bequeath(some.to_vec())).await;
            if let Some((node, error)) = untold.first().filter(|_| untold.len() == nodes.len()) {
                let why = error.message();
                return Err(Error::failed(format!(
                    "node {node} cannot note which peers it has removed: {why}"
                )));
            }
        }
        Ok(())
    }

    /// Those that are silent hear of it from any that has.
    async fn tell_all(&self, mut untold: Untold) -> Result<Untold> {
        let (home, directory) = (self.group.home, &self.group.services.directory);
        let others = self.others_but(&untold);
        let is_in_touch = |node: &&Contact| others.iter().any(|it| it.key == node.key);
        let fleet = directory.fleet.borrow().clone();
        let next_seed = fleet.nodes.iter().find(is_in_touch).filter(|_| fleet.is_seed(home)).map(|it| it.key);
        let change = directory.history.next(&home, Event::Retired { next_seed });
        // A keeper could not repeat it once the members know.
        let (keepers, rest) = others.into_iter().partition(|node| stays::is_member(&self.group, node.key));
        for nodes in [rest, keepers] {
            untold.extend(self.groups.tell(nodes, |_| Request::Changed(home, change.clone())).await);
        }
        untold.retain(|(_, error)| !(self.group.is_own() && is_unlisted(error)));
        let silent = untold.iter().filter(|(_, error)| error.is_broken()).count();
        if silent > 0 && silent == self.others_but(&Vec::new()).len() {
            return Err(Error::failed(
                "it has retired, but no other node has heard so. Start one, and repeat this",
            ));
        }
        Ok(untold)
    }
}

/// Fails if a home has said that it needs the node, or one that `must_answer` is silent.
fn check_unneeded(untold: &Untold, must_answer: impl Fn(PublicKey) -> bool, cure: &str) -> Result<()> {
    let Some((home, error)) = untold.iter().find(|(home, error)| !error.is_broken() || must_answer(*home))
    else {
        return Ok(());
    };
    let advice = if error.is_broken() { format!(". {cure}") } else { String::new() };
    Err(Error::failed(format!("node {home} cannot do without it yet: {}{advice}", error.message())))
}

/// Fails if one was for a restore, since others then wait for that.
fn removals(term: &LeaderTerm) -> Result<Vec<Removal>> {
    let removal = |tenant| match term.withdrawn(&tenant)? {
        Some(_) => Err(Error::failed(format!(
            "peer {tenant} waits to be restored. Restore it at its home. Or remove it for good here, by that key, \
             and restore it on any node after the retirement"
        ))),
        None => Ok(Removal { tenant, moves: term.arrival(&tenant)?.moves }),
    };
    term.removed_tenants()?.into_iter().map(removal).collect()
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

/// For each ledger that this node serves: some tenant whose copy waits for the word of `source`.
pub(super) fn arriving(groups: &Groups, source: PublicKey) -> Result<Answer<Option<String>>> {
    let mut findings = BTreeMap::new();
    for (home, term) in groups.values().filter_map(|group| Some((group.home, group.leased()?))) {
        findings.insert(home, term.arriving_from(source)?);
    }
    Ok(Answer::new(groups, findings))
}
