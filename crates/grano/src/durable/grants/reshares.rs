//! The parts of a [tree](super::tree) that hang under a grant in another ledger.
//!
//! A parent's ledger has no record of such a child, so every ledger of the fleet is asked. Others leave [stubs](super::stubs).

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::listing::{self, Stored};
use super::tree::{GrantTreeEntry, Part};
use crate::GrantId;
use crate::durable::PATIENCE;
use crate::durable::fleet::census::{Answer, Canvass, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::leadership::group::{Groups, Tenant};
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::LeaderTerm;

/// The most grants in one ledger's answer, and the most parents in a question.
const MOST: usize = 20_000;

/// Whole subtrees, one after another, each from depth 0.
type Branches = Vec<GrantTreeEntry>;

/// Which branches a tree needs.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::durable) struct Wanted {
    /// Those under the grants that these tenants have in other ledgers.
    hosts: HashSet<PublicKey>,
    /// Under just these of them, unless the tree has all. Other users' re-shares are then no part of the answer.
    parents: Option<HashSet<GrantId>>,
    /// Those whose first grant has a greater id. No move of a tenant changes that order.
    after: Option<[u8; 16]>,
}

/// One ledger's answer.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::durable) struct Finding {
    branches: Branches,
    /// The first grant of the last branch, if there are further ones.
    up_to: Option<[u8; 16]>,
    /// Why it may have others.
    gap: Option<String>,
}

/// For each ledger that this node serves.
pub(in crate::durable) async fn reshares(groups: &Groups, wanted: Wanted) -> Result<Answer<Finding>> {
    let (wanted, mut findings) = (Arc::new(wanted), Vec::new());
    for group in groups.values() {
        let Some(ledgers) = group.leased() else { continue };
        // In this order, so that no tenant arrives unseen.
        let (arriving, mut roots) = (ledgers.moving_here()?, Vec::new());
        for tenant in Vec::from_iter(tenants(&group)) {
            let term = tenant.term_in(&ledgers)?;
            let ids = tenant.wanted_roots(&term, wanted.clone()).await?;
            roots.push((tenant, term, ids));
        }
        let finding = match arriving {
            Some(name) => Finding { gap: Some(format!("{name:?} is arriving there")), ..Finding::default() },
            None => first_branches(&roots).await?,
        };
        findings.extend(group.is_leased(&ledgers).then_some((group.home, finding)));
    }
    Ok(Answer::new(groups, findings.into_iter().collect()))
}

/// A tenant, and the first grants of its branches.
type Roots = (Arc<Tenant>, Arc<LeaderTerm>, Vec<[u8; 16]>);

/// As many as fit in an answer.
async fn first_branches(roots: &[Roots]) -> Result<Finding> {
    let mut ids = Vec::from_iter(roots.iter().flat_map(|(_, _, ids)| ids).copied());
    ids.sort_unstable();
    let mut count = ids.len().min(MOST);
    loop {
        let up_to = (count < ids.len()).then(|| ids[count - 1]);
        let mut finding = Finding { up_to, ..Finding::default() };
        for (tenant, term, ids) in roots {
            let keys = ids.iter().filter(|&&id| up_to.is_none_or(|last| id <= last));
            let (keys, reader) =
                (Vec::from_iter(keys.map(|&id| tenant.grant_key(GrantId(id)))), term.clone());
            let level = keys.into_iter().filter_map(move |key| listing::read(&reader, key).transpose());
            let mut part = Part::new(tenant.clone(), term.clone(), Box::new(level), true);
            finding.branches.extend(part.page(MOST + 1 - finding.branches.len()).await?);
            finding.gap = finding.gap.or(part.gap);
        }
        if finding.branches.len() <= MOST {
            return Ok(finding);
        } else if count == 1 {
            // Its first grant is shown, so it can be revoked, or listed at its own tenant.
            let GrantTreeEntry { host, grant, .. } = &finding.branches[0];
            finding.gap = Some(format!("it has over {MOST} under grant {} of tenant {host}", grant.id));
            return Ok(finding);
        }
        // The branch that was cut short is left to the next answer, unless it is the only one.
        let whole = finding.branches.iter().filter(|it| it.depth == 0).count() - 1;
        count = whole.clamp(1, count / 2);
    }
}

impl Tenant {
    async fn wanted_roots(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        wanted: Arc<Wanted>,
    ) -> Result<Vec<[u8; 16]>> {
        let offshoots = self.offshoots(term, Arc::new(wanted.hosts.clone())).await?;
        let if_wanted = move |(key, record): Stored| {
            let is_under = |ids: &HashSet<_>| record.remote_parents.iter().any(|it| ids.contains(&it.id()));
            (Some(key.id.0) > wanted.after && wanted.parents.as_ref().is_none_or(is_under))
                .then_some(key.id.0)
        };
        let ids = offshoots.filter_map(move |grant| grant.map(&if_wanted).transpose());
        self.services().blocking(move || ids.collect()).await
    }
}

/// By each ledger's home, and then which nodes have not answered.
type Findings = (BTreeMap<PublicKey, Finding>, Option<String>);

pub(in crate::durable) async fn all_reshares(groups: &Arc<Groups>, wanted: Wanted) -> Findings {
    let mut canvass = Canvass::new(groups);
    match canvass.round(|| Request::Reshares(wanted.clone()), PATIENCE, |_| Need::Answer).await {
        Ok(census) => (census.into_findings(), None),
        Err(gaps) => (canvass.into_incomplete(), Some(format!("{gaps} has not answered"))),
    }
}

/// Through a seed if it can, since meeting a node takes ten times the bytes of asking it.
async fn ask_fleet(groups: Arc<Groups>, wanted: Wanted) -> Result<Findings> {
    let services = &groups.own.services;
    let is_seed = services.directory.fleet.borrow().is_seed(services.key);
    let seed = services.directory.live_seed.lock().clone().filter(|_| !is_seed);
    if let Some(seed) = seed
        && let Ok(findings) = groups.ask(&seed, Request::AllReshares(wanted.clone())).await
    {
        return Ok(findings);
    }
    Ok(all_reshares(&groups, wanted).await)
}

/// Puts other ledgers' branches into a walk through this one's grants.
pub(super) struct Grafter {
    tenant: Arc<Tenant>,
    /// The entries that come next.
    waiting: VecDeque<GrantTreeEntry>,
    /// Whether the tree has all of that tenant's grants.
    is_whole: bool,
    /// The tenants for whose every grant it has asked, and the other grants for which it has.
    asked_hosts: HashSet<PublicKey>,
    asked: HashSet<GrantId>,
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
    pub fn new(tenant: Arc<Tenant>, is_whole: bool) -> Option<Self> {
        let (waiting, asked_hosts, asked, branches, shown, repeated, gap) = Default::default();
        Canvass::<()>::of(tenant.services()).map(|_| Self {
            tenant,
            waiting,
            is_whole,
            asked_hosts,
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
            while self.waiting.front().is_some_and(|it| self.is_unasked(it)) {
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

    fn is_unasked(&self, entry: &GrantTreeEntry) -> bool {
        !entry.is_outside && !self.asked_hosts.contains(&entry.host) && !self.asked.contains(&entry.grant.id)
    }

    /// For the entries that wait, and those that will be put among them.
    async fn ask(&mut self) -> Result<()> {
        if self.is_whole && self.asked_hosts.is_empty() {
            self.fetch(Wanted { hosts: [self.tenant.key].into(), parents: None, after: None }).await?;
            self.asked_hosts.insert(self.tenant.key);
            return Ok(());
        }
        let known = self.waiting.iter().chain(self.branches.values().flatten());
        let unasked = known.filter(|it| self.is_unasked(it)).take(MOST);
        let (hosts, parents): (HashSet<_>, HashSet<_>) = unasked.map(|it| (it.host, it.grant.id)).unzip();
        self.fetch(Wanted { hosts, parents: Some(parents.clone()), after: None }).await?;
        self.asked.extend(parents);
        Ok(())
    }

    async fn fetch(&mut self, mut wanted: Wanted) -> Result<()> {
        let services = self.tenant.services();
        let groups = services.groups.get().and_then(std::sync::Weak::upgrade);
        let groups = groups.ok_or_else(|| Error::not_delivered("the node has stopped"))?;
        loop {
            let (findings, silent) = services.spawn(ask_fleet(groups.clone(), wanted.clone())).await?;
            let (up_to, mut said) = (findings.values().filter_map(|it| it.up_to).min(), None);
            for (node, Finding { branches, gap, .. }) in findings {
                said = said.or(gap.map(|why| format!("node {node} says that {why}")));
                let is_due =
                    |branch: &&[GrantTreeEntry]| up_to.is_none_or(|last| branch[0].grant.id.0 <= last);
                for branch in branches.chunk_by(|_, it| it.depth > 0).filter(is_due) {
                    let is_wanted = |id: &&GrantId| wanted.parents.as_ref().is_none_or(|it| it.contains(id));
                    for &parent in branch[0].grant.parents.iter().filter(is_wanted) {
                        self.branches.entry(parent).or_default().extend_from_slice(branch);
                    }
                }
            }
            let gap = Vec::from_iter(silent.into_iter().chain(said)).join(", and ");
            self.gap = self.gap.take().or(Some(gap).filter(|gap| !gap.is_empty()));
            if up_to.is_none() {
                return Ok(());
            }
            wanted.after = up_to;
        }
    }
}
