//! The parts of a [tree](super::tree) that hang under a grant in another ledger.
//!
//! A parent's ledger has no record of such a child, so every ledger of the fleet is asked. Others leave [stubs](super::stubs).

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};

use super::tree::{GrantTreeEntry, Part};
use crate::GrantId;
use crate::durable::PATIENCE;
use crate::durable::fleet::census::{Answer, Canvass, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::leadership::group::{Groups, Tenant};
use crate::durable::leadership::sweep::tenants;

/// The most grants in one ledger's answer.
const MOST: usize = 20_000;

/// Whole subtrees, one after another, each from depth 0.
type Branches = Vec<GrantTreeEntry>;

/// A ledger's branches, and why it may have more.
type Finding = (Branches, Option<String>);

/// For each ledger that this node serves: what it has under the grants that these tenants have in others.
pub(in crate::durable) async fn reshares(
    groups: &Groups,
    hosts: HashSet<PublicKey>,
) -> Result<Answer<Finding>> {
    let (hosts, mut findings) = (Arc::new(hosts), Vec::new());
    for group in groups.values() {
        let Some(ledgers) = group.leased() else { continue };
        // In this order, so that no tenant arrives unseen.
        let (arriving, mut branches, mut gap) = (ledgers.moving_here()?, Branches::new(), None);
        for tenant in Vec::from_iter(tenants(&group)) {
            let term = tenant.term_in(&ledgers)?;
            let roots = tenant.offshoots(&term, hosts.clone()).await?;
            let mut part = Part::new(tenant, term, roots, true);
            branches.extend(part.page(MOST + 1 - branches.len()).await?);
            gap = gap.or(part.gap);
        }
        let finding = match arriving {
            Some(name) => (Vec::new(), Some(format!("{name:?} is arriving there"))),
            None if branches.len() > MOST => {
                (Vec::new(), Some(format!("it has over {MOST} that are under these tenants' grants")))
            }
            None => (branches, gap),
        };
        findings.extend(group.is_leased(&ledgers).then_some((group.home, finding)));
    }
    Ok(Answer::new(groups, findings.into_iter().collect()))
}

/// By each ledger's home, and then which nodes have not answered.
type Findings = (BTreeMap<PublicKey, Finding>, Option<String>);

pub(in crate::durable) async fn all_reshares(groups: &Arc<Groups>, hosts: HashSet<PublicKey>) -> Findings {
    let mut canvass = Canvass::new(groups);
    match canvass.round(|| Request::Reshares(hosts.clone()), PATIENCE, |_| Need::Answer).await {
        Ok(census) => (census.into_findings(), None),
        Err(gaps) => (canvass.into_incomplete(), Some(format!("{gaps} has not answered"))),
    }
}

/// Through a seed if it can, since meeting a node takes ten times the bytes of asking it.
async fn ask_fleet(groups: Arc<Groups>, hosts: HashSet<PublicKey>) -> Result<Findings> {
    let services = &groups.own.services;
    let is_seed = services.directory.fleet.borrow().is_seed(services.key);
    let seed = services.directory.live_seed.lock().clone().filter(|_| !is_seed);
    if let Some(seed) = seed
        && let Ok(findings) = groups.ask(&seed, Request::AllReshares(hosts.clone())).await
    {
        return Ok(findings);
    }
    Ok(all_reshares(&groups, hosts).await)
}

/// Puts other ledgers' branches into a walk through this one's grants.
pub(super) struct Grafter {
    tenant: Arc<Tenant>,
    /// The entries that come next.
    waiting: VecDeque<GrantTreeEntry>,
    asked: HashSet<PublicKey>,
    /// By each parent of their first grants.
    branches: HashMap<GrantId, Branches>,
    /// The grants with parents, which could be reached again.
    shown: HashSet<GrantId>,
    /// The depth of one that has been, while its descendants pass.
    repeated: Option<usize>,
    /// Why the tree may not be whole.
    pub gap: Option<String>,
}

impl Grafter {
    /// `None` if the tenant's node has no fleet.
    pub fn new(tenant: Arc<Tenant>) -> Option<Self> {
        let (waiting, asked, branches, shown, repeated, gap) = Default::default();
        Canvass::<()>::of(tenant.services()).map(|_| Self {
            tenant,
            waiting,
            asked,
            branches,
            shown,
            repeated,
            gap,
        })
    }

    pub async fn page(&mut self, own: &mut Part, limit: usize) -> Result<Vec<GrantTreeEntry>> {
        let mut page = Vec::new();
        while page.len() < limit {
            if let Some(entry) = self.next().await? {
                page.push(entry);
                continue;
            }
            self.waiting.extend(own.page(limit - page.len()).await?);
            if self.waiting.is_empty() {
                break;
            }
        }
        Ok(page)
    }

    /// `None` if it needs more of this ledger's entries.
    async fn next(&mut self) -> Result<Option<GrantTreeEntry>> {
        loop {
            if self.waiting.front().is_some_and(|it| !it.is_outside && !self.asked.contains(&it.host)) {
                self.ask().await?;
            }
            let Some(entry) = self.waiting.pop_front() else { return Ok(None) };
            self.repeated = self.repeated.filter(|&depth| depth < entry.depth);
            if self.repeated.is_some() {
                continue;
            } else if entry.is_outside {
                // Whatever id a stranger claims, it hides no other entry.
                return Ok(Some(entry));
            } else if !entry.grant.parents.is_empty() && !self.shown.insert(entry.grant.id) {
                self.repeated = Some(entry.depth);
                continue;
            }
            for it in self.branches.remove(&entry.grant.id).into_iter().flatten().rev() {
                self.waiting.push_front(GrantTreeEntry { depth: entry.depth + 1 + it.depth, ..it });
            }
            return Ok(Some(entry));
        }
    }

    async fn ask(&mut self) -> Result<()> {
        let hosts = &HashSet::from_iter(self.waiting.iter().filter(|it| !it.is_outside).map(|it| it.host))
            - &self.asked;
        let services = self.tenant.services();
        let groups = services.groups.get().and_then(std::sync::Weak::upgrade);
        let groups = groups.ok_or_else(|| Error::not_delivered("the node has stopped"))?;
        let ((findings, silent), mut said) = (services.spawn(ask_fleet(groups, hosts.clone())).await?, None);
        for (node, (all, why)) in findings {
            said = said.or(why.map(|why| format!("node {node} says that {why}")));
            for branch in all.chunk_by(|_, it| it.depth > 0) {
                for &parent in &branch[0].grant.parents {
                    self.branches.entry(parent).or_default().extend_from_slice(branch);
                }
            }
        }
        let gap = Vec::from_iter(silent.into_iter().chain(said)).join(", and ");
        self.gap = self.gap.take().or(Some(gap).filter(|gap| !gap.is_empty()));
        self.asked.extend(hosts);
        Ok(())
    }
}
