//! Bars on saving through a login, once a share that was saved through it has been revoked.
//!
//! Its holder still has the live reference, whose gates are the user's own, and could save that again. So the revocation
//! leaves a *bar* with its tenant until the login ends. Each later save asks the tenants of all its grants for one.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Gate, Gates, MAX_GATES, Result};
use serde::{Deserialize, Serialize};

use super::SavedAccess;
use super::inquiry::{Question, Route, ended_meanwhile};
use super::record::GrantKey;
use super::remote::Voucher;
use crate::GrantId;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::sweep;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};

/// How long a bar outlasts its login, whose end is by another node's clock.
const SPARE: Duration = Duration::from_secs(86_400);

/// A login of any ledger.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::durable) struct Login {
    pub key: GrantKey,
    /// Milliseconds since 1970.
    pub until: u64,
}

/// What a share leaves when it is revoked.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::durable) struct Bar {
    login: Login,
    /// It stops only the references that have all these grants. A stranger who only claims a login stops just her own.
    grants: Vec<u128>,
}

/// What a save asks about.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Saving {
    logins: Vec<GrantKey>,
    grants: BTreeSet<u128>,
}

fn all(space: Space) -> Vec<u8> {
    [space.all(), b"B"].concat()
}

fn on(space: Space, login: GrantKey) -> Vec<u8> {
    [&all(space)[..], &login.host.0, &login.id.0].concat()
}

impl Bar {
    /// One for each login among `gates`, which are saved as `access`.
    pub(super) fn each_for(gates: &Gates, access: &SavedAccess) -> Result<Vec<Bar>> {
        let mut bars = Vec::new();
        for gate in gates.iter().filter(|gate| gate.is_login() && Arc::ptr_eq(gate.original(), gate)) {
            let Voucher { parent, login, .. } = records::from_bytes(&gate.voucher()?)?;
            let is_proven = gates.proven().iter().any(|it| Arc::ptr_eq(it, gate))
                && access.proven.contains(&parent.key());
            let grants = access.proven.iter().filter(|_| !is_proven).map(|it| it.id.gate_tag()).collect();
            // No maker speaks of another tenant's logins.
            bars.extend(
                login.filter(|it| it.key.host == parent.key().host).map(|login| Bar { login, grants }),
            );
        }
        Ok(bars)
    }

    /// Adds it to the revocation of `share`.
    pub(super) fn put(&self, share: GrantKey, batch: &mut Batch) {
        batch.put(&[&on(share.space(), self.login.key)[..], &share.id.0].concat(), &records::to_bytes(self));
    }
}

impl Saving {
    pub fn is_barred_at(&self, term: &LeaderTerm, space: Space) -> Result<bool> {
        // No reference has more, whatever its host asks.
        for row in self.logins.iter().take(MAX_GATES).flat_map(|&login| term.scan(on(space, login))) {
            if records::from_bytes::<Bar>(&row?.1)?.grants.iter().all(|it| self.grants.contains(it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Tenant {
    /// Fails if a share that was saved through one of these logins has been revoked.
    pub(super) async fn check_unbarred(
        &self,
        term: &LeaderTerm,
        bars: &[Bar],
        gates: &Gates,
        access: &SavedAccess,
    ) -> Result<()> {
        let grants = gates.shares().into_iter().chain(gates.iter().map(Gate::grant)).collect();
        let saving = Saving { logins: bars.iter().map(|it| it.login.key).collect(), grants };
        let parents = term.locate(access.parents.clone())?;
        let mut asked = HashSet::new();
        let mut is_barred = false;
        for host in [self.key].into_iter().chain(parents.local.iter().map(|it| it.host)) {
            is_barred |= asked.insert(host) && saving.is_barred_at(term, Space::of(&host))?;
        }
        for parent in &parents.remote {
            let asking = self.ask::<bool>(Question::IsBarred(saving.clone()), Route::to(parent.ticket()));
            is_barred = is_barred || asking.await.map_err(ended_meanwhile)?;
        }
        let why = "a share that was saved through this login has been revoked, so nothing more can be saved through it: \
                   its user must log in again, and hand this reference over anew";
        if is_barred { Err(Error::new(ErrorKind::Revoked, why)) } else { Ok(()) }
    }

    pub(super) async fn delete_old_bars(&self, term: &LeaderTerm) -> Result<()> {
        let (prefix, today) = (all(self.space), term.core.date());
        let if_old = |(key, bar): (Vec<u8>, Vec<u8>)| {
            let until = Duration::from_millis(records::from_bytes::<Bar>(&bar)?.login.until);
            Ok((UNIX_EPOCH + until + SPARE < today).then(|| [&prefix[..], &key].concat()))
        };
        sweep::delete(term, term.scan(prefix.clone()).filter_map(|row| row.and_then(if_old).transpose()))
            .await
    }

    /// What a voucher says of this grant, if it is a login.
    pub(super) fn login(&self, term: &LeaderTerm, gate: &Gate) -> Result<Option<Login>> {
        let Some(id) = GrantId::of_gate_tag(gate.spec().tag).filter(|_| gate.account().is_some()) else {
            return Ok(None);
        };
        let key = self.grant_key(id);
        // One that has just ended needs no bar for long.
        Ok(Some(Login { key, until: term.grant(key)?.and_then(|it| it.expires).unwrap_or(0) }))
    }
}
