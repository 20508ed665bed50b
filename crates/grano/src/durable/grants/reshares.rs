//! The parts of a [tree](super::tree) that hang under a grant in another ledger.
//!
//! A parent's ledger has no record of such a child, so every ledger of the fleet is asked.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};

use super::listing::{GrantInfo, Stored};
use super::tree::{self, GrantTreeEntry};
use crate::GrantId;
use crate::durable::PATIENCE;
use crate::durable::fleet::census::{Answer, Canvass, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::group::{Groups, Tenant};
use crate::durable::sweep::tenants;
use crate::durable::term::PAGE;

/// The most grants in one ledger's answer.
const MOST: usize = 20_000;

/// Whole subtrees, one after another: each grant's depth in its own, its host, and itself.
type Branches = Vec<(usize, PublicKey, GrantInfo)>;

/// For each ledger that this node serves: what it has under the grants that these tenants have in others.
pub(in crate::durable) async fn reshares(
    groups: &Groups,
    hosts: HashSet<PublicKey>,
) -> Result<Answer<Result<Branches, String>>> {
    let (hosts, mut findings) = (Arc::new(hosts), Vec::new());
    for group in groups.values() {
        let Some(ledgers) = group.leased() else { continue };
        // In this order, so that no tenant arrives unseen.
        let (arriving, mut branches) = (ledgers.moving_here()?, Branches::new());
        for tenant in Vec::from_iter(tenants(&group)) {
            let (term, hosts) = (tenant.term_in(&ledgers)?, hosts.clone());
            let is_under = move |grant: &Result<Stored>| {
                grant
                    .as_ref()
                    .map_or(true, |(_, it)| it.remote_parents.iter().any(|it| hosts.contains(&it.key().host)))
            };
            let roots = Box::new(tenant.all_grants(&term, None, PAGE).filter(is_under));
            let page = tree::whole_trees(tenant, term, roots).page(MOST + 1 - branches.len()).await?;
            branches.extend(page.into_iter().map(|it| (it.depth, it.host, it.grant)));
        }
        let finding = match arriving {
            Some(name) => Err(format!("{name:?} is arriving there")),
            None if branches.len() > MOST => {
                Err(format!("it has over {MOST} that are under these tenants' grants"))
            }
            None => Ok(branches),
        };
        findings.extend(group.is_leased(&ledgers).then_some((group.home, finding)));
    }
    Ok(Answer::new(groups, findings.into_iter().collect()))
}

/// Puts other ledgers' branches into a walk through this one's grants.
pub(super) struct Grafter {
    tenant: Arc<Tenant>,
    /// The entries that come next.
    pub waiting: VecDeque<GrantTreeEntry>,
    asked: HashSet<PublicKey>,
    /// By each parent of their first grants.
    branches: HashMap<GrantId, Branches>,
    /// The grants with parents, which could be reached again.
    shown: HashSet<GrantId>,
    /// The depth of one that has been, while its descendants pass.
    repeated: Option<usize>,
    /// Why the tree may not be whole.
    pub gap: Option<Error>,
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

    /// `None` if it needs more of this ledger's entries.
    pub async fn next(&mut self) -> Result<Option<GrantTreeEntry>> {
        loop {
            if self.waiting.front().is_some_and(|it| !self.asked.contains(&it.host)) {
                self.ask().await?;
            }
            let Some(entry) = self.waiting.pop_front() else { return Ok(None) };
            self.repeated = self.repeated.filter(|&depth| depth < entry.depth);
            if self.repeated.is_some() {
                continue;
            } else if !entry.grant.parents.is_empty() && !self.shown.insert(entry.grant.id) {
                self.repeated = Some(entry.depth);
                continue;
            }
            for (depth, host, grant) in self.branches.remove(&entry.grant.id).into_iter().flatten().rev() {
                self.waiting.push_front(GrantTreeEntry { depth: entry.depth + 1 + depth, host, grant });
            }
            return Ok(Some(entry));
        }
    }

    async fn ask(&mut self) -> Result<()> {
        let hosts = &HashSet::from_iter(self.waiting.iter().map(|it| it.host)) - &self.asked;
        let (services, question) = (self.tenant.services(), hosts.clone());
        let stopped = || Error::not_delivered("the node has stopped, or left its fleet");
        let mut canvass = Canvass::<Result<Branches, String>>::of(services).ok_or_else(stopped)?;
        let asking = async move {
            let census =
                canvass.round(|| Request::Reshares(question.clone()), PATIENCE, |_| Need::Answer).await;
            Ok(match census {
                Ok(census) => (census.into_findings(), None),
                Err(gaps) => (canvass.into_incomplete(), Some(format!("{gaps} has not answered"))),
            })
        };
        let (findings, mut gap) = services.spawn(asking).await?;
        for (node, finding) in findings {
            let all = finding
                .inspect_err(|why| gap = Some(format!("node {node} says that {why}")))
                .unwrap_or_default();
            for branch in all.chunk_by(|_, (depth, ..)| *depth > 0) {
                for &parent in &branch[0].2.parents {
                    self.branches.entry(parent).or_default().extend_from_slice(branch);
                }
            }
        }
        let gap =
            gap.map(|why| Error::not_delivered(format_args!("the tree may have more re-shares: {why}")));
        self.gap = self.gap.take().or(gap);
        self.asked.extend(hosts);
        Ok(())
    }
}
