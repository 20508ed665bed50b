//! Asking every ledger of the fleet, before a tenant is served without the word of its last home.
//!
//! A node's list of the fleet may be as old as its backup. So each answer comes with the fingerprint of its sender's
//! list. A list that differs is fetched, and every node in any of those is asked too.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano_vat::{Contact, PublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::fingerprint;
use super::history::Digest;
use super::requests::{Request, is_unlisted};
use crate::durable::Services;
use crate::durable::leadership::group::Groups;

const AT_ONCE: usize = 64;
const MOST_NAMED: usize = 50;

/// Nodes, with their addresses.
pub(super) type Nodes = BTreeMap<PublicKey, Vec<String>>;

/// One node's answer.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Answer<T> {
    /// By the homes of the ledgers that it leads.
    findings: BTreeMap<PublicKey, T>,
    fleet: Digest,
}

impl<T> Answer<T> {
    pub fn new(groups: &Groups, findings: BTreeMap<PublicKey, T>) -> Self {
        Self { findings, fleet: fingerprint(groups.own.services.directory.fleet.borrow().keys()) }
    }
}

pub(super) fn listed(groups: &Groups) -> Nodes {
    let directory = &groups.own.services.directory;
    let fleet = directory.fleet.borrow().clone();
    fleet.everyone().map(|node| (node.key, directory.with_advertised(node.clone()).hints)).collect()
}

/// What each ledger has found, by its home. Only a [`Canvass`] with no gaps makes one.
pub(in crate::durable) struct Census<T>(BTreeMap<PublicKey, T>);

impl<T> Census<T> {
    pub fn into_findings(self) -> BTreeMap<PublicKey, T> {
        self.0
    }
}

/// What a census needs from one node's ledger.
#[derive(PartialEq)]
pub(in crate::durable) enum Need {
    Answer,
    /// The operator has given that node up.
    AnswerIfItRuns,
    Nothing,
}

/// A census that is being taken.
pub(in crate::durable) struct Canvass<T> {
    groups: Arc<Groups>,
    findings: BTreeMap<PublicKey, T>,
    /// By each node that has answered: those that it last listed, and this node did not.
    hearsay: BTreeMap<PublicKey, Nodes>,
    /// Those whose last answer was that this node is not in their fleet.
    refusers: BTreeSet<PublicKey>,
    awaits_every_node: bool,
}

impl<T: DeserializeOwned> Canvass<T> {
    pub fn new(groups: &Arc<Groups>) -> Self {
        let (findings, hearsay, refusers) = Default::default();
        Self { groups: groups.clone(), findings, hearsay, refusers, awaits_every_node: true }
    }

    /// For one round, which does not wait for a node once a keeper has answered for its ledger.
    pub fn of_ledgers_only(self) -> Self {
        Self { awaits_every_node: false, ..self }
    }

    /// `None` if the node has no fleet to ask.
    pub fn of(services: &Services) -> Option<Self> {
        let directory = &services.directory;
        let has_fleet = directory.lacks_fleet() || directory.fleet.borrow().everyone().next().is_some();
        services.groups.get()?.upgrade().filter(|_| has_fleet).map(|groups| Self::new(&groups))
    }

    /// For a list that says what it may lack. No decision may rest on it.
    pub fn into_incomplete(self) -> BTreeMap<PublicKey, T> {
        self.findings
    }

    /// Asks every node once, since any may have taken a silent one's ledger over. What earlier rounds found still counts.
    pub async fn round(
        &mut self,
        question: impl Fn() -> Request,
        patience: Duration,
        need: impl Fn(&PublicKey) -> Need,
    ) -> Result<Census<T>, Gaps> {
        let services = self.groups.own.services.clone();
        if services.directory.lacks_fleet() {
            return Err(Gaps::NoFleet);
        }
        let mut known = listed(&self.groups);
        // By each list's fingerprint: the nodes that only it has.
        let mut lists = BTreeMap::from([(fingerprint(known.keys().copied()), Nodes::new())]);
        known.entry(services.key).or_default();
        let (mut asked, mut running, mut next) = (BTreeSet::new(), BTreeSet::new(), known.clone());
        while !next.is_empty() {
            asked.extend(next.keys().copied());
            let asks = next.into_iter().map(|(key, hints)| {
                let (groups, question, node) = (self.groups.clone(), question(), Contact { key, hints });
                async move { (groups.ask_within::<Answer<T>>(patience, &node, question).await, node) }
            });
            let mut answers = stream::iter(asks).buffer_unordered(AT_ONCE);
            while let Some((answer, node)) = answers.next().await {
                match answer {
                    Ok(Answer { findings, fleet }) => {
                        self.refusers.remove(&node.key);
                        running.insert(node.key);
                        if !lists.contains_key(&fleet)
                            && let Ok(mut list) =
                                self.groups.ask_within::<Nodes>(patience, &node, Request::List).await
                        {
                            let fetched = fingerprint(list.keys().copied());
                            list.retain(|key, _| !known.contains_key(key));
                            lists.insert(fetched, list);
                        }
                        // An answer counts only with the very list that its sender then had.
                        if let Some(others) = lists.get(&fleet) {
                            self.hearsay.insert(node.key, others.clone());
                            self.findings.extend(findings);
                        }
                    }
                    Err(error) if is_unlisted(&error) => _ = self.refusers.insert(node.key),
                    Err(_) => {}
                }
                let has_all = || asked.iter().all(|node| self.findings.contains_key(node));
                if !self.awaits_every_node && self.findings.len() >= asked.len() && has_all() {
                    break;
                }
            }
            next = self
                .hearsay
                .values()
                .flat_map(Nodes::clone)
                .filter(|(key, _)| !asked.contains(key))
                .collect();
        }

        let gap = |node: PublicKey| {
            let lister = self.hearsay.iter().find(|(_, nodes)| nodes.contains_key(&node));
            let gap = match lister {
                _ if self.refusers.contains(&node) => Gap::Refuses,
                _ if need(&node) == Need::Nothing => return None,
                _ if running.contains(&node) => Gap::Unserved,
                _ if need(&node) == Need::AnswerIfItRuns => return None,
                Some((&lister, _)) => Gap::ListedBy(lister),
                None => Gap::Silent,
            };
            Some((node, gap))
        };
        let gaps = BTreeMap::from_iter(
            asked.into_iter().filter(|it| !self.findings.contains_key(it)).filter_map(gap),
        );
        if gaps.is_empty() { Ok(Census(std::mem::take(&mut self.findings))) } else { Err(Gaps::Of(gaps)) }
    }
}

/// What a census waits for.
pub(in crate::durable) enum Gaps {
    NoFleet,
    Of(BTreeMap<PublicKey, Gap>),
}

/// Why a node's ledger has not answered.
#[derive(PartialEq)]
pub(in crate::durable) enum Gap {
    Silent,
    /// It is silent too, and is not in this node's list.
    ListedBy(PublicKey),
    /// It runs, so nothing excuses it.
    Refuses,
    /// It runs too, but nobody serves its ledger.
    Unserved,
}

impl Gaps {
    /// The silent nodes, if nothing else is missing.
    pub fn only_silent(&self) -> Option<BTreeSet<PublicKey>> {
        let Self::Of(gaps) = self else { return None };
        gaps.iter()
            .map(|(node, gap)| matches!(gap, Gap::Silent | Gap::ListedBy(_)).then_some(*node))
            .collect()
    }
}

impl fmt::Display for Gaps {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Of(gaps) = self else { return f.write_str("the fleet (put this node's fleet file back)") };
        let describe = |(node, gap): (&PublicKey, &Gap)| match gap {
            Gap::Silent => format!("node {node}"),
            Gap::ListedBy(lister) => format!("node {node} (in the fleet file of {lister})"),
            Gap::Unserved => {
                format!("node {node} (it runs, but its own ledger is not served: see its status)")
            }
            Gap::Refuses => {
                format!("node {node} (add this node to its fleet file, unless this one has retired)")
            }
        };
        let more = (gaps.len() > MOST_NAMED).then(|| format!("{} more", gaps.len() - MOST_NAMED));
        f.write_str(&Vec::from_iter(gaps.iter().take(MOST_NAMED).map(describe).chain(more)).join(" and "))
    }
}
