//! Re-shares on nodes outside the fleet, which nobody would think to ask.
//!
//! A tenant that mints under a stranger's grant first leaves a *stub* with that grant's host, which says where to ask
//! her. It names no child, so it stays true however many she mints and revokes, and goes with the grant.
//!
//! # On the wire
//!
//! Two questions of an inquiry take no route. One asks a grant's host to keep a *stub*, which has the form of
//! `vouch`'s result and must name its caller. Its id is the first 16 bytes that BLAKE3 derives from the grant's host
//! and id, in the context `grano/8/stub`.
//! The host keeps one for each of up to 4,096 tenants, for as long as the grant. The caller repeats it at each
//! sweep. The other question comes with a stub's secret, and its reply is the trees of that tenant's grants under
//! that grant, in preorder.

use std::collections::HashSet;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::wire::MAX_VOUCHER;
use grano_vat::{Error, ErrorKind, PublicKey, Result};

use super::inquiry::{AT_ONCE, MAX_ENTRIES, Question, Route, ended_meanwhile};
use super::listing::Stored;
use super::open::unknown;
use super::remote::RemoteParent;
use super::tree::{GrantTree, GrantTreeEntry};
use super::{Parents, has_ended};
use crate::GrantId;
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::sweep;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records::{self, ObjectName};

/// The most tenants outside the fleet that may mint under one grant.
const MAX_STUBS: usize = 4096;

/// What a stub's seal is for. A stranger chooses her grant's id, so that must not stand for one of this tenant's.
fn subject(parent: GrantKey) -> [u8; 16] {
    let hash = blake3::derive_key("grano/8/stub", &[&parent.host.0[..], &parent.id.0].concat());
    *hash.first_chunk().expect("a hash is longer")
}

impl Tenant {
    fn is_stranger(&self, other: &RemoteParent) -> bool {
        let (fleet, own) = (self.services().directory.fleet.borrow(), self.services().core.key());
        !fleet.everyone().any(|it| other.has_node(it.key) || other.has_node(own))
    }
}

fn no_stub(error: Error) -> Error {
    match ended_meanwhile(error) {
        error if matches!(error.kind(), ErrorKind::Revoked | ErrorKind::Overloaded) => error,
        error => Error::not_delivered(format_args!(
            "this access came through a share of another node, which did not note the re-share: {}",
            error.message()
        )),
    }
}

/// The child's side.
impl Tenant {
    /// For a grant that is about to be written.
    pub(super) async fn leave_stubs(&self, term: &LeaderTerm, parents: &Parents) -> Result<()> {
        for parent in &parents.remote {
            self.leave_stub(term, parent).await.map_err(no_stub)?;
        }
        Ok(())
    }

    /// Does nothing for a parent in the fleet.
    async fn leave_stub(&self, term: &LeaderTerm, parent: &RemoteParent) -> Result<()> {
        if !self.is_stranger(parent) {
            return Ok(());
        }
        let stub = self.voucher(term, GrantId(subject(parent.key())))?;
        self.ask(Question::KeepStub(stub), Route::to(parent.ticket())).await
    }

    /// For grants of earlier releases, for a parent's host that was restored, and for this tenant's new address.
    pub(super) async fn renew_stubs(&self, term: &LeaderTerm, parents: HashSet<RemoteParent>) {
        // The next sweep tries again.
        let renew = |parent| async move { _ = self.leave_stub(term, &parent).await };
        stream::iter(parents).for_each_concurrent(AT_ONCE, renew).await;
    }

    /// The trees of this tenant's grants under the parent that a stub is for, without what it keeps to itself.
    pub(super) async fn tell_reshares(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        asked: [u8; 16],
    ) -> Result<Vec<GrantTreeEntry>> {
        let is_under = move |grant: &Result<Stored>| {
            grant
                .as_ref()
                .map_or(true, |(_, it)| it.remote_parents.iter().any(|it| subject(it.key()) == asked))
        };
        let roots = Box::new(self.all_grants(term, None, PAGE).filter(is_under));
        let mut tree = GrantTree::of(self.clone(), term.clone(), roots, false);
        let mut entries = tree.next_page(MAX_ENTRIES).await?;
        if !tree.next_page(1).await?.is_empty() {
            return Err(Error::failed(format!("it has over {MAX_ENTRIES} under that grant")));
        }
        for GrantTreeEntry { grant, .. } in &mut entries {
            grant.key.clear();
            if !self.services().kinds.shows_holders(&ObjectName::new(&grant.type_name, "")?) {
                (grant.type_name, grant.label) = Default::default();
            }
        }
        Ok(entries)
    }
}

/// The parent's side.
impl Tenant {
    pub(super) async fn keep_stub(
        &self,
        term: &Arc<LeaderTerm>,
        parent: GrantId,
        stub: RemoteParent,
        caller: Option<PublicKey>,
    ) -> Result<()> {
        let (host, value) = (stub.key().host, records::to_bytes(&stub));
        if value.len() > MAX_VOUCHER || caller.is_some_and(|it| it != host) {
            return Err(Error::new(ErrorKind::Invalid, "a stub is kept only for the tenant that asks"));
        }
        term.grant(self.grant_key(parent))?.ok_or_else(unknown)?;
        let all = self.space.stubs_of(parent);
        let key = [&all[..], &host.0].concat();
        match term.read::<RemoteParent>(&key)? {
            Some(kept) if kept == stub => return Ok(()),
            None if term.keys_under(all).nth(MAX_STUBS - 1).is_some() => {
                return Err(Error::overloaded(format_args!(
                    "{MAX_STUBS} tenants outside this fleet have minted under that grant"
                )));
            }
            _ => {}
        }
        let mut batch = Batch::new();
        batch.put(&key, &value);
        self.services().patiently(term.write(batch)?).await
    }

    /// What a stub's tenant says that she has under its grant, as whole branches that start at depth 0.
    pub(super) async fn ask_reshares(&self, stub: RemoteParent) -> Result<Vec<GrantTreeEntry>> {
        let asked = match self.is_stranger(&stub) {
            true => self.ask::<Vec<GrantTreeEntry>>(Question::Reshares, Route::to(stub.ticket())).await,
            // Her node has joined the fleet since.
            false => Ok(Vec::new()),
        };
        let is_tree = |entries: &[GrantTreeEntry]| {
            entries.iter().try_fold(0, |most, it| (it.depth <= most).then_some(it.depth + 1)).is_some()
        };
        let why = match asked {
            Ok(entries) if entries.len() <= MAX_ENTRIES && is_tree(&entries) => return Ok(entries),
            Err(error) if has_ended(&error) => return Ok(Vec::new()),
            Ok(_) => "her answer is no tree".to_owned(),
            Err(error) => error.message().to_owned(),
        };
        Err(Error::failed(format!("tenant {} has not listed hers: {why}", stub.key().host)))
    }

    pub async fn delete_dead_stubs(&self, term: &LeaderTerm) -> Result<()> {
        let prefix = self.space.stubs();
        let if_dead = |key: Vec<u8>| {
            let parent = records::grant_id(key[prefix.len()..].get(..16).unwrap_or_default())?;
            Ok(term.grant(self.grant_key(parent))?.is_none().then_some(key))
        };
        sweep::delete(
            term,
            term.keys_under(prefix.clone()).filter_map(|key| key.and_then(if_dead).transpose()),
        )
        .await
    }
}

pub(super) fn stubs_of(term: &LeaderTerm, parent: GrantKey) -> Result<Vec<RemoteParent>> {
    term.scan(parent.space().stubs_of(parent.id)).map(|entry| records::from_bytes(&entry?.1)).collect()
}
