//! The tree of who re-shared to whom.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::inquiry::AT_ONCE;
use super::listing::{self, GrantInfo, Listing, Standing, Stored, Unchecked};
use super::remote::RemoteParent;
use super::reshares::Grafter;
use super::stubs::stubs_of;
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records;
use crate::peer::Peer;
use crate::tickets::GrantId;

/// One line of a [`GrantTree`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct GrantTreeEntry {
    /// 0 for a root. Any other was minted under the last entry before it that is one less deep.
    pub depth: usize,
    /// The peer that minted it. That is another tenant if a share led to one of that tenant's objects.
    pub host: PublicKey,
    /// The grant.
    pub grant: GrantInfo,
    /// It is only the word of a node outside the fleet. Its key is empty, and so are its type and label unless that node
    /// [shows](crate::NodeBuilder::show_holders) that type's holders.
    pub is_outside: bool,
}

/// A walk through grants and their descendants, from [`Peer::grant_tree`].
pub struct GrantTree(Part, Option<Grafter>);

impl Peer {
    /// A grant and all that were minted under it, each followed by its own. With no `root`, every grant of this peer.
    ///
    /// A grant with several parents is shown under one of them. A root that does not stand gives an empty tree.
    /// Every node of the [fleet](crate::NodeBuilder::fleet) reads its grants for it, and so does each other node
    /// that has minted under one of them.
    pub async fn grant_tree(&self, root: Option<GrantId>) -> Result<GrantTree> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let is_root =
            |grant: &Result<Stored>| grant.as_ref().map_or(true, |(_, it)| it.own_parents.is_empty());
        let roots: Level = match root {
            Some(id) => Box::new(listing::read(&term, tenant.grant_key(id))?.into_iter().map(Ok)),
            None => Box::new(tenant.all_grants(&term, None, PAGE).filter(is_root)),
        };
        Ok(GrantTree::of(tenant, term, roots, root.is_none()))
    }
}

impl GrantTree {
    pub(super) fn of(tenant: Arc<Tenant>, term: Arc<LeaderTerm>, roots: Level, is_whole: bool) -> Self {
        Self(Part::new(tenant.clone(), term, roots, false), Grafter::new(tenant, is_whole))
    }

    /// Up to `limit` more entries, or none at the end. Mints and revocations go on between pages.
    ///
    /// If a node that it asks has not answered, it ends with an error in place of the empty page.
    pub async fn next_page(&mut self, limit: usize) -> Result<Vec<GrantTreeEntry>> {
        let Self(own, grafter) = self;
        let page = match grafter {
            Some(grafter) => grafter.page(own, limit).await?,
            None => own.page(limit).await?,
        };
        match own.gap.as_ref().or(grafter.as_ref().and_then(|it| it.gap.as_ref())) {
            Some(why) if page.is_empty() && limit > 0 => {
                Err(Error::not_delivered(format_args!("the tree may have more re-shares: {why}")))
            }
            _ => Ok(page),
        }
    }
}

/// One ledger's part of a tree, with the branches that its [stubs](super::stubs) lead to.
pub(super) struct Part {
    tenant: Arc<Tenant>,
    listing: Listing<WithStubs>,
    waiting: VecDeque<GrantTreeEntry>,
    /// The grants in those branches.
    heard: HashSet<GrantKey>,
    /// Why it may not be whole.
    pub gap: Option<String>,
}

impl Part {
    /// With `repeats`, each root has its whole tree, whatever an earlier one has shown.
    pub fn new(tenant: Arc<Tenant>, term: Arc<LeaderTerm>, roots: Level, repeats: bool) -> Self {
        let mut walk = Walk { term: term.clone(), levels: vec![roots], shown: HashSet::new(), repeats };
        let listing = Listing::new(tenant.clone(), term, move |standing| walk.next(standing));
        Self { tenant, listing, waiting: VecDeque::new(), heard: HashSet::new(), gap: None }
    }

    pub async fn page(&mut self, limit: usize) -> Result<Vec<GrantTreeEntry>> {
        let own = self.listing.page(limit.saturating_sub(self.waiting.len())).await?;
        let (stubs, tenant) = (Vec::from_iter(own.iter().flat_map(|(_, it)| it).cloned()), &self.tenant);
        let mut answers = stream::iter(stubs).map(|stub| tenant.ask_reshares(stub)).buffered(AT_ONCE);
        for (entry, stubs) in own {
            let below = entry.depth + 1;
            self.waiting.push_back(entry);
            for _ in stubs {
                match answers.next().await.expect("each stub has one") {
                    Ok(told) => {
                        let graft = |it: GrantTreeEntry| GrantTreeEntry {
                            depth: below + it.depth,
                            is_outside: true,
                            ..it
                        };
                        self.waiting.extend(unheard(&told, &mut self.heard).into_iter().map(graft));
                    }
                    Err(why) => self.gap = Some(why.message().into()),
                }
            }
        }
        Ok(self.waiting.drain(..limit.min(self.waiting.len())).collect())
    }
}

/// A stranger's branches without repeats. Only a whole subtree is one, so that naming a grant hides nothing under it.
fn unheard(mut told: &[GrantTreeEntry], heard: &mut HashSet<GrantKey>) -> Vec<GrantTreeEntry> {
    let (key, mut new) = (|it: &GrantTreeEntry| GrantKey { host: it.host, id: it.grant.id }, Vec::new());
    while let [first, rest @ ..] = told {
        let below = || rest.iter().take_while(|it| it.depth > first.depth);
        if heard.insert(key(first)) || below().any(|it| !heard.contains(&key(it))) {
            new.push(first.clone());
            told = rest;
        } else {
            told = &rest[below().count()..];
        }
    }
    new
}

type WithStubs = (GrantTreeEntry, Vec<RemoteParent>);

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
    fn next(&mut self, standing: &mut Standing) -> Result<Option<Unchecked<WithStubs>>> {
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
                let entry = GrantTreeEntry { depth, host: key.host, grant, is_outside: false };
                return Ok(Some(((entry, stubs_of(&self.term, key)?), remote)));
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
