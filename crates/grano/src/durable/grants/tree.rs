//! The tree of who re-shared to whom.

use std::collections::HashSet;
use std::sync::Arc;

use grano_vat::{Error, PublicKey, Result};

use super::listing::{self, GrantInfo, Listing, Standing, Stored, Unchecked};
use super::reshares::Grafter;
use crate::durable::grant_record::GrantKey;
use crate::durable::group::Tenant;
use crate::durable::records;
use crate::durable::term::{LeaderTerm, PAGE};
use crate::peer::Peer;
use crate::tickets::GrantId;

/// One line of a [`GrantTree`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct GrantTreeEntry {
    /// 0 for a root. Any other was minted under the last entry before it that is one less deep.
    pub depth: usize,
    /// The peer that minted it. That is another tenant if a share led to one of that tenant's objects.
    pub host: PublicKey,
    /// The grant.
    pub grant: GrantInfo,
}

/// A walk through grants and their descendants, from [`Peer::grant_tree`].
pub struct GrantTree(Listing<GrantTreeEntry>, Option<Grafter>);

impl Peer {
    /// A grant and all that were minted under it, each followed by its own. With no `root`, every grant of this peer.
    ///
    /// A grant with several parents is shown under one of them. A root that does not stand gives an empty tree.
    /// Every node of the [fleet](crate::NodeBuilder::fleet) reads its grants for it.
    pub async fn grant_tree(&self, root: Option<GrantId>) -> Result<GrantTree> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let is_root =
            |grant: &Result<Stored>| grant.as_ref().map_or(true, |(_, it)| it.own_parents.is_empty());
        let roots: Level = match root {
            Some(id) => Box::new(listing::read(&term, tenant.grant_key(id))?.into_iter().map(Ok)),
            None => Box::new(tenant.all_grants(&term, None, PAGE).filter(is_root)),
        };
        let mut walk =
            Walk { term: term.clone(), levels: vec![roots], shown: HashSet::new(), repeats: false };
        let grafter = Grafter::new(tenant.clone());
        Ok(GrantTree(Listing::new(tenant, term, move |standing| walk.next(standing)), grafter))
    }
}

impl GrantTree {
    /// Up to `limit` more entries, or none at the end. Mints and revocations go on between pages.
    ///
    /// If a ledger of the fleet has not answered, it ends with an error in place of the empty page.
    pub async fn next_page(&mut self, limit: usize) -> Result<Vec<GrantTreeEntry>> {
        let Self(own, Some(grafter)) = self else { return self.0.page(limit).await };
        let mut page = Vec::new();
        while page.len() < limit {
            if let Some(entry) = grafter.next().await? {
                page.push(entry);
                continue;
            }
            grafter.waiting.extend(own.page(limit - page.len()).await?);
            if grafter.waiting.is_empty() {
                return grafter.gap.clone().filter(|_| page.is_empty()).map_or(Ok(page), Err);
            }
        }
        Ok(page)
    }
}

/// This ledger's part of the tree of each of these grants, whatever an earlier one has shown.
pub(super) fn whole_trees(
    tenant: Arc<Tenant>,
    term: Arc<LeaderTerm>,
    roots: Level,
) -> Listing<GrantTreeEntry> {
    let mut walk = Walk { term: term.clone(), levels: vec![roots], shown: HashSet::new(), repeats: true };
    Listing::new(tenant, term, move |standing| walk.next(standing))
}

/// The grants at one depth that are yet to be shown.
pub(super) type Level = Box<dyn Iterator<Item = Result<Stored>> + Send>;

struct Walk {
    term: Arc<LeaderTerm>,
    levels: Vec<Level>,
    /// Only those that the walk could reach again.
    shown: HashSet<GrantId>,
    /// It forgets those at each root.
    repeats: bool,
}

impl Walk {
    fn next(&mut self, standing: &mut Standing) -> Result<Option<Unchecked<GrantTreeEntry>>> {
        while let Some(level) = self.levels.last_mut() {
            let Some((key, record)) = level.next().transpose()? else {
                self.levels.pop();
                continue;
            };
            if self.repeats && self.levels.len() == 1 {
                self.shown.clear();
            }
            let has_one_way_in = record.own_parents.len() <= 1 && record.foreign_parents.is_empty();
            if (has_one_way_in || self.shown.insert(key.id))
                && let Some((grant, remote)) = standing.describe((key, record))?
            {
                let depth = self.levels.len() - 1;
                self.levels.push(children(self.term.clone(), key));
                return Ok(Some((GrantTreeEntry { depth, host: key.host, grant }, remote)));
            }
        }
        Ok(None)
    }
}

fn children(term: Arc<LeaderTerm>, parent: GrantKey) -> Level {
    let key = move |(id, host): (Vec<u8>, Vec<u8>)| {
        let host = host.try_into().map_or(parent.host, PublicKey);
        Ok::<_, Error>(GrantKey { host, id: records::grant_id(&id)? })
    };
    let entries = term.scan(parent.children());
    let read = move |child: GrantKey| match child.host != parent.host && term.away(&child.host)?.is_some() {
        true => Ok(None),
        false => listing::read(&term, child),
    };
    Box::new(entries.filter_map(move |entry| entry.and_then(key).and_then(&read).transpose()))
}
