//! The grants that a call came through, in whichever ledgers.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use grano_vat::{Error, Gate, Gates, PublicKey, Result};

use super::inquiry::{AT_ONCE, Finding, MAX_ENTRIES, Question, Route, Share, ended_meanwhile};
use super::open::unknown;
use super::{Access, Parents, RemoteParent, SavedAccess, has_ended, listing};
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::{GrantId, Peer};

impl Access {
    /// Every grant that the call came through, each after those that it was minted under.
    ///
    /// If Alice has fetched Dave's document from Carol's folder, that is Dave's grant to Carol and then Carol's to
    /// Alice, where [`grant`](crate::grant) gives only the first. Other ledgers are asked each time, and this fails
    /// if one does not answer. It fails too behind a [revocable](crate::Ref::revocable) reference, which is no grant.
    ///
    /// Some may only be [claimed](Share::is_claimed), and those say nothing of who is calling.
    pub async fn path(&self) -> Result<Vec<Share>> {
        let tenant = Tenant::of(&self.peer)?;
        let (term, gates) = (tenant.serving().await?, self.all_gates()?);
        let access = tenant.save_access(&term, &gates).await?;
        let mut path = tenant.path_to(&term, access.parents).await.map_err(ended_meanwhile)?;
        // Another node could give a gate of its own the id of one of this node's.
        let here: HashSet<_> = gates.iter().map(|gate| gate.spec().tag).collect();
        let proven = gates.proven().iter().filter(|gate| !gate.is_held() || !here.contains(&gate.grant()));
        let proven: HashSet<_> = proven.map(Gate::grant).collect();
        path.iter_mut().for_each(|share| share.is_claimed = !proven.contains(&share.id.gate_tag()));
        Ok(path)
    }
}

impl Peer {
    /// [Revokes](Self::revoke) a grant for a caller, but only one that was minted under her whole access, by her or by
    /// somebody with whom she has shared it. Returns whether there was such a grant.
    ///
    /// So a guest in a folder cannot revoke what the folder's owner or another guest has shared. Nothing counts as
    /// minted under the access of a call that came through no grant, or through a reference that was
    /// [narrowed](crate::Ref::narrow) to a role which none of its grants has: those grants are its giver's.
    /// A [first-contact](crate::Mint::first_contact) grant does not count as one, and nor does a grant that only a third node
    /// says the call came through.
    pub async fn revoke_under(&self, access: &Access, id: GrantId) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let Some((_, grant)) = listing::read(&term, tenant.grant_key(id))? else {
            // Its revocation may still be under way, and this waits for that.
            return self.revoke(id).await;
        };
        let gates = access.all_gates()?;
        let hers = tenant.save_access(&term, &gates).await?;
        if !tenant.may_revoke(&term, &gates, &hers).await? {
            return Ok(false);
        }
        // Those that are only claimed still narrow what is hers.
        let hers = hers.parents;
        let parents = grant.access(tenant.key).parents;
        // This ledger's first, so that no other node can keep her from it.
        let local = match tenant.ancestors(&term, parents.local.clone(), None).await {
            Err(error) if has_ended(&error) => return Ok(false),
            local => local?,
        };
        let mut ancestors: HashSet<_> =
            parents.keys().chain(local.iter().map(|it| it.entry.share.key())).collect();
        if !hers.keys().all(|it| ancestors.contains(&it)) {
            match tenant.path_to(&term, parents).await {
                // That node could take its word back, so there is no such grant only if it has ended here.
                Err(error) if has_ended(&error) && self.grant(id).await?.is_none() => return Ok(false),
                path => ancestors.extend(path?.iter().map(Share::key)),
            }
        }
        let is_hers = hers.keys().all(|it| ancestors.contains(&it));
        Ok(is_hers && self.revoke(id).await?)
    }
}

impl Share {
    pub(super) fn key(&self) -> GrantKey {
        GrantKey { host: self.host, id: self.id }
    }
}

impl Parents {
    /// In the order in which a reference passed them, as far as that is known.
    pub(super) fn keys(&self) -> impl DoubleEndedIterator<Item = GrantKey> {
        self.local.iter().rev().copied().chain(self.remote.iter().rev().map(RemoteParent::key))
    }
}

fn lead_to(parent: &RemoteParent) -> Finding {
    let (GrantKey { host, id }, (parents, type_name, label, roles)) = (parent.key(), Default::default());
    Finding::new(
        Share { host, id, parents, type_name, label, roles, expires: None, is_claimed: false },
        Some(parent.ticket()),
    )
}

impl Tenant {
    /// Whether the proven grants among `gates` are a caller's own: some are shares, and they have all her roles.
    async fn may_revoke(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        gates: &Gates,
        access: &SavedAccess,
    ) -> Result<bool> {
        let (proven, mut parents) = (gates.proven(), access.proven_parents());
        let first_contacts =
            Vec::from_iter(proven.tags().filter(|it| it.is_first_contact()).map(|it| it.spec().tag));
        parents.local.retain(|it| !first_contacts.contains(&it.id.gate_tag()));
        parents.remote.retain(|it| !first_contacts.contains(&it.id().gate_tag()));
        if parents.is_empty() || !gates.has_role() {
            return Ok(!parents.is_empty());
        }
        let is_local_share = |gate: &&Arc<Gate>| gate.spec().is_membrane;
        let known =
            Vec::from_iter(proven.tags().filter(is_local_share).flat_map(|it| it.spec().parents.roles()));
        if gates.roles().all(|role| known.contains(&role)) {
            return Ok(true);
        }
        let path = self.path_to(term, parents).await.map_err(ended_meanwhile)?;
        Ok(gates.roles().all(|role| path.iter().any(|share| share.roles.contains(role))))
    }

    /// These grants and their ancestors in this ledger, and leads to their parents in others.
    pub(super) async fn ancestors(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        grants: Vec<GrantKey>,
        asker: Option<PublicKey>,
    ) -> Result<Vec<Finding>> {
        let (tenant, term) = (self.clone(), term.clone());
        self.services().blocking(move || tenant.read_ancestors(&term, grants, asker)).await
    }

    fn read_ancestors(
        &self,
        term: &LeaderTerm,
        mut grants: Vec<GrantKey>,
        asker: Option<PublicKey>,
    ) -> Result<Vec<Finding>> {
        let (mut findings, mut seen) = (Vec::new(), HashSet::new());
        while let Some(key) = grants.pop() {
            if seen.insert(key) {
                let grant = listing::read(term, key)?.ok_or_else(unknown)?;
                grants.extend(grant.1.parents(key.host));
                findings.extend(grant.1.remote_parents.iter().map(lead_to));
                findings.push(Finding::new(self.share(&grant, asker), None));
            }
        }
        Ok(findings)
    }

    async fn path_to(self: &Arc<Self>, term: &Arc<LeaderTerm>, last: Parents) -> Result<Vec<Share>> {
        let local = self.ancestors(term, last.local.clone(), Some(self.key)).await?;
        let with_route = |it: Finding| (it.entry, it.lead.map(Route::to));
        let findings = local.into_iter().chain(last.remote.iter().map(lead_to));
        let mut entries: Vec<_> = findings.map(with_route).collect();
        let (mut shares, mut asked) = (HashMap::<GrantId, Vec<Share>>::new(), HashSet::new());
        let mut count = 0;
        while !entries.is_empty() {
            count += entries.len();
            if count > MAX_ENTRIES {
                return Err(Error::overloaded(format_args!("this access has over {MAX_ENTRIES} ancestors")));
            }
            let mut routes = Vec::new();
            for (entry, route) in entries {
                let namesakes = shares.entry(entry.share.id).or_default();
                match route {
                    Some(route) => routes.extend(asked.insert(entry.share.key()).then_some(route)),
                    // What this ledger says comes first, and no other node's word replaces it.
                    None if namesakes.iter().any(|it| it.host == entry.share.host) => {}
                    None => namesakes.push(entry.share),
                }
            }
            let answers = stream::iter(routes).map(|route| async move {
                let entries = self.inquire(Question::Ancestors, route.clone()).await?.unwrap_or_default();
                let routes: Vec<_> = entries.iter().map(|entry| route.by(entry)).collect();
                Result::<Vec<_>>::Ok(entries.into_iter().zip(routes).collect())
            });
            entries = answers.buffered(AT_ONCE).try_concat().await?;
            let own =
                entries.extract_if(.., |(it, _)| it.share.host == self.key).map(|(it, _)| it.share.key());
            let is_known =
                |key: &GrantKey| shares.get(&key.id).into_iter().flatten().any(|it| it.host == key.host);
            let claimed: HashSet<_> = own.filter(|key| !is_known(key)).collect();
            if !claimed.is_empty() {
                // A program may trust its own grants on a path, so those count only if this access is behind their gates.
                let gates = self.gates_of(term, &last).await?;
                let behind = gates.iter().filter_map(|gate| term.gates.grant_of(gate.original()));
                let proven = behind.filter(|key| claimed.contains(key)).collect();
                entries
                    .extend(self.ancestors(term, proven, Some(self.key)).await?.into_iter().map(with_route));
            }
        }
        Ok(ancestors_first(last.keys().map(|key| key.id), shares))
    }
}

fn ancestors_first(
    last: impl DoubleEndedIterator<Item = GrantId>,
    mut shares: HashMap<GrantId, Vec<Share>>,
) -> Vec<Share> {
    enum Step {
        Visit(GrantId),
        Show(Share),
    }
    let (mut steps, mut path): (Vec<_>, _) = (last.rev().map(Step::Visit).collect(), Vec::new());
    while let Some(step) = steps.pop() {
        match step {
            Step::Show(share) => path.push(share),
            Step::Visit(id) => {
                for share in shares.remove(&id).unwrap_or_default() {
                    let parents = share.parents.clone().into_iter().rev().map(Step::Visit);
                    steps.extend([Step::Show(share)].into_iter().chain(parents));
                }
            }
        }
    }
    path
}
