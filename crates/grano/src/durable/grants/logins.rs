//! Logins: grants that end what was opened through them, and are never the parent of another.
//!
//! A share that is made through a login is saved under its account. So it must have been saved while the login lasted,
//! and must have a grant of its own by which to end it. Whatever else could make shares later ends with the login.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Gate, Gates, Proof, Result};

use super::bars::Bar;
use super::quota::Place;
use super::record::GrantRecord;
use super::{Access, Grant, SavedAccess};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::ObjectName;
use crate::tickets::{Secret, Ticket};
use crate::{GrantId, Peer};

/// The label of the share that is made when a reference is saved through a login.
const SAVED_THROUGH_A_LOGIN: &str = "saved through a login";

impl Peer {
    /// Makes a *login*: a ticket that opens what the grant `account` does, for `lifetime` at most.
    /// [Revoke](Self::revoke) it to log out. Check who the user is first, since this asks for no secret.
    ///
    /// Its end stops every reference that came out of it. But the shares that she mints or saves are her account's.
    /// So her shares outlast the login, and she can [revoke](Self::revoke_under) them, or this login, from her next.
    /// An alarm that her call sets, and an argument that a method saves as it came, end with the login.
    /// All her logins end with the account, and have its roles. A restore that closes grants ends them for good.
    ///
    /// # Errors
    ///
    /// [`ErrorKind::Refused`] if the account has ended or is closed.
    /// [`ErrorKind::Invalid`] if it is itself a login, or is for [first contact](crate::Mint::first_contact).
    pub async fn log_in(&self, account: GrantId, lifetime: Duration) -> Result<Grant> {
        let tenant = Tenant::of(self)?;
        let services = tenant.services();
        services.check_may_save()?;
        let (term, parent) = (tenant.serving().await?, tenant.grant_key(account));
        let unknown = || {
            Error::refused(format_args!(
                "this peer has no grant {account}: it has ended, or was never minted"
            ))
        };
        let account = term.grant(parent)?.filter(|it| it.hidden.is_none()).ok_or_else(unknown)?.record;
        if account.is_login || account.first_contact {
            let why = "an account is an ordinary grant, which is neither a login nor for first contact";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        tenant.gates_for_child(&term, parent).await?;

        let secret = Secret::random();
        let (id, proof) = secret.digest();
        let end =
            services.core.date().duration_since(UNIX_EPOCH).unwrap_or_default().saturating_add(lifetime);
        let (limits, expiry) = (account.limits.unwrap_or_default(), account.expiry_id);
        let access = SavedAccess { limits, expiry, ..SavedAccess::of_grant(parent) };
        // It is in no quota, or somebody who had filled hers with re-shares could keep her from revoking them.
        let record = GrantRecord {
            instance: account.instance,
            label: account.label,
            is_login: true,
            ..GrantRecord::new(proof, account.object, term.stamp(), tenant.key, access)
        }
        .ending_by(Some(end.as_millis().try_into().unwrap_or(u64::MAX)));
        let mut batch = Batch::new();
        tenant.add_grant(&term, id, &record, &mut batch)?;
        let (writer, space) = (term.clone(), tenant.space);
        services.finish(async move { writer.write_in_turn(space, batch).await }).await?;
        Ok(Grant { id, ticket: Ticket::at(services.address(&term)?, tenant.key, secret) })
    }
}

impl Access {
    /// The label of the account whose [login](Peer::log_in) the call came through.
    ///
    /// It is `None` unless that is exactly one login, and the serving peer's own. So it is too if the reference has come
    /// through a folder on another node since, as any node that she has called could send the same. Whoever she has handed a live
    /// reference to calls through her login too, so use this to say who did something, and never to allow it.
    pub fn user(&self) -> Option<String> {
        self.own_login().map(|(_, user)| user)
    }

    /// That login's grant. [Revoke](Peer::revoke) it to log her out.
    pub fn login(&self) -> Option<GrantId> {
        self.own_login().map(|(id, _)| id)
    }

    fn own_login(&self) -> Option<(GrantId, String)> {
        let gates = self.all_gates().ok()?;
        // Claimed ones and other tenants' count too. A stand-in does not, since its original is among them.
        let is_login = |gate: &&Arc<Gate>| gate.is_login() && (gate.account().is_some() || gate.is_held());
        if gates.iter().filter(is_login).count() != 1 {
            return None;
        }
        let mut own = gates.proven().tags().filter(|gate| gate.spec().host == Some(self.peer.key()));
        let (id, account) = own.find_map(|gate| GrantId::of_gate_tag(gate.spec().tag).zip(gate.account()))?;
        Some((id, account.label.clone()))
    }
}

impl SavedAccess {
    /// This access of `gates`, which ends with its logins too. It fails for a login of another ledger, whose voucher is only its
    /// account's.
    pub fn with_logins(mut self, term: &LeaderTerm, gates: &Gates) -> Result<Self> {
        let elsewhere = || {
            let why = "this would outlast the login that it came through, which is another node's: make it \
                       `outright` if it should, or have the caller use a share";
            Error::new(ErrorKind::Invalid, why)
        };
        for login in gates.iter().filter(|gate| gate.is_login()) {
            let is_proven = gates.proven().iter().any(|it| Arc::ptr_eq(it, login));
            let key = term.gates.grant_of(login.original()).ok_or_else(elsewhere)?;
            self.add_local(key, if is_proven { Proof::Proven } else { Proof::CLAIMED });
        }
        Ok(self)
    }
}

/// The grant that stands between an account and a reference that is saved through its login.
pub(super) struct ListedShare {
    id: GrantId,
    batch: Batch,
    place: Place,
    bars: Vec<Bar>,
    /// The reference's.
    gates: Gates,
    access: SavedAccess,
}

impl Tenant {
    fn add_grant(
        &self,
        term: &LeaderTerm,
        id: GrantId,
        record: &GrantRecord,
        batch: &mut Batch,
    ) -> Result<()> {
        record.put(self.grant_key(id), batch);
        record.index(self.grant_key(id), batch);
        term.note_granting(self.key, batch)
    }

    /// For an alarm, or a live reference that follows a move. It must still end with its logins, so this names them too.
    pub fn access_with_logins(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        self.access_as_vouched(term, gates)?.with_logins(term, gates)
    }

    /// Readies a grant that no ticket opens under the membranes of `gates`, and changes their `access` to lead through that.
    ///
    /// A hidden grant cannot be revoked, so without this only the account's end would take the reference back. It stays
    /// when the reference is dropped, as a ticket's grant would, since its re-shares may be in any ledger.
    pub(super) async fn list_share(
        &self,
        term: &LeaderTerm,
        gates: &Gates,
        access: &mut SavedAccess,
        object: &ObjectName,
    ) -> Result<ListedShare> {
        let (whole, mut under, bars) = (access.clone(), access.clone(), Bar::each_for(gates, access)?);
        // A first-contact grant ends only the reference itself, so it must be no ancestor of a membrane.
        *access = SavedAccess::default();
        let first_contacts = gates.part(gates.innermost().into_iter().filter(|gate| gate.is_first_contact()));
        if !first_contacts.is_empty() {
            *access = self.save_access(term, &first_contacts).await?;
            under = self.save_access(term, gates.membranes()).await?;
        }
        self.leave_stubs(term, &under.parents).await?;
        let place = self.place(term, &under, object).await?;
        let (id, proof) = Secret::random().digest();
        access.add_local(self.grant_key(id), Proof::Proven);
        (access.through, access.limits, access.expiry) =
            (Some(id.gate_tag()), under.limits.clone(), under.expiry);
        let record = GrantRecord {
            label: SAVED_THROUGH_A_LOGIN.into(),
            root: Some(place.root),
            bars: bars.clone(),
            ..GrantRecord::new(proof, object.clone(), term.stamp(), self.key, under)
        };
        let mut batch = Batch::new();
        self.add_grant(term, id, &record, &mut batch)?;
        Ok(ListedShare { id, batch, place, bars, gates: gates.clone(), access: whole })
    }

    /// Writes that grant while its holder records the offer, and keeps it only if she then accepts.
    ///
    /// It is judged after it is listed, so whoever ends its login or bars it either stops it or can see it. Only once
    /// this has returned may anything be saved under it.
    pub(super) async fn write_share(
        &self,
        term: &Arc<LeaderTerm>,
        share: ListedShare,
        accepted: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let ListedShare { id, batch, place, bars, gates, access } = share;
        let logged_in = || gates.login_failure(term.core.now()).map_or(Ok(()), Err);
        logged_in()?;
        term.write_in_turn(self.space, batch).await?;
        drop(place);
        let judging = async {
            logged_in()?;
            accepted.await?;
            self.check_unbarred(term, &bars, &gates, &access).await?;
            logged_in()
        };
        let Err(why) = judging.await else { return Ok(()) };
        // It is not revoked, which would bar the login after a mere lack of an answer.
        self.end_for_good(term, vec![self.grant_key(id)]).await.and(Err(why))
    }

    /// For a grant that has just been written. It is taken back if a login among `gates` ended first, since whoever
    /// ended that may have listed the account's shares already.
    pub(super) async fn keep_if_logged_in(
        &self,
        term: &Arc<LeaderTerm>,
        id: GrantId,
        gates: &Gates,
    ) -> Result<()> {
        let Some(ended) = gates.login_failure(self.services().core.now()) else { return Ok(()) };
        self.revoke_one(term, id).await?;
        Err(ended)
    }
}
