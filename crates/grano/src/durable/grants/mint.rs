//! Minting: saving a grant, and making the ticket that opens it.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::future::BoxFuture;
use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Gates, Result, turn};

use super::parents;
use crate::durable::contact;
use crate::durable::grant_record::GrantRecord;
use crate::durable::group::Tenant;
use crate::durable::kinds::Kind;
use crate::durable::objects::{Loaded, not_saved};
use crate::durable::records::{self, ObjectName, ObjectRecord};
use crate::durable::term::LeaderTerm;
use crate::interface::Interface;
use crate::peer::Peer;
use crate::reference::Ref;
use crate::tickets::{GrantId, Secret, Ticket};

impl Peer {
    /// Makes a ticket for the object of type `T` that goes by `key`. It is saved, on a majority of
    /// the ledger's members, once this returns.
    ///
    /// `T` must be registered with [`restore`](crate::NodeBuilder::restore) or
    /// [`saved`](crate::NodeBuilder::saved).
    ///
    /// A ticket that a method mints ends with the grants that its call came through, unless it is
    /// [`outright`](Mint::outright). Where it could not, the mint fails: under another node's share, in a task of such
    /// a call, or in a method that such a call reached by a one-way message or on another peer.
    pub fn mint<T: Interface + ?Sized>(&self, key: &str) -> Mint {
        let name = Tenant::of(self).and_then(|tenant| tenant.services().kinds.name::<T>(key));
        let is_in_task = self.works_for_share() && !turn::is_in_call();
        let call_gates = if is_in_task { Err(turn::out_of_reach()) } else { turn::membranes() };
        Mint {
            peer: self.clone(),
            name,
            live: None,
            call_gates,
            came_through: turn::membranes()
                .and_then(|it| it.union(&turn::gates()))
                .unwrap_or_else(|_| turn::gates()),
            expires: None,
            label: String::new(),
            first_contact: false,
            is_checked: false,
        }
    }

    /// Makes a ticket for an object that this peer hosts, and which goes by `key` from now on.
    ///
    /// The ticket does not keep the object alive. If `T` has no restore function, the ticket opens
    /// this very object or nothing. If it has one, `key` is the object's identity, and the ticket opens
    /// whichever instance has that key. If `object` came from a ticket, revoking that one revokes this one too.
    ///
    /// For a call that came through a ticket, an object cannot become its key's instance if it might hold the
    /// caller's own reference unseen, as in a `#[trace(skip)]` field. Use [`mint`](Self::mint) there.
    pub fn mint_for<T: Interface + ?Sized>(&self, object: &Ref<T>, key: &str) -> Mint {
        Mint { live: Some(object.as_cap().clone()), ..self.mint::<T>(key) }
    }
}

/// A grant that is yet to be saved. Await it.
#[must_use = "nothing is minted until this is awaited"]
pub struct Mint {
    peer: Peer,
    name: Result<ObjectName>,
    live: Option<Cap>,
    /// The membranes that the call being served came through.
    call_gates: Result<Gates>,
    /// All the gates that it is known to have come through, even for an outright mint.
    came_through: Gates,
    /// Milliseconds since 1970.
    expires: Option<u64>,
    label: String,
    first_contact: bool,
    is_checked: bool,
}

impl Mint {
    /// Ends the grant, and every reference opened from it, at this time by the host's clock.
    pub fn expires_at(self, time: SystemTime) -> Self {
        self.expires_after_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default())
    }

    /// Ends the grant, and every reference opened from it, this long from now.
    pub fn expires_in(self, lifetime: Duration) -> Self {
        let now = self.peer.raw().vat().date().duration_since(UNIX_EPOCH).unwrap_or_default();
        self.expires_after_epoch(now.saturating_add(lifetime))
    }

    /// Notes whom or what the grant is for, in up to 1,024 bytes. Listings show it, and the ticket does not.
    pub fn label(self, label: impl Into<String>) -> Self {
        Self { label: label.into(), ..self }
    }

    /// Makes a ticket that only introduces, such as an inbox's. Revoking it ends the references that were
    /// opened from it, but not what was returned, minted or passed in through them.
    pub fn first_contact(self) -> Self {
        Self { first_contact: true, ..self }
    }

    /// Makes a ticket that outlasts the grants that the running method's call came through, as for a fork or a gift.
    ///
    /// With [`mint_for`](Peer::mint_for), it still ends with any grant that the given reference came from.
    pub fn outright(self) -> Self {
        Self { call_gates: Ok(Gates::default()), ..self }
    }

    /// Restores or loads the object first, so that there is no ticket for a key that would not open.
    pub fn checked(self) -> Self {
        Self { is_checked: true, ..self }
    }

    fn expires_after_epoch(self, time: Duration) -> Self {
        Self { expires: Some(time.as_millis().try_into().unwrap_or(u64::MAX)), ..self }
    }

    async fn save(self) -> Result<Grant> {
        let (tenant, object) = (Tenant::of(&self.peer)?, self.name?);
        let services = tenant.services();
        services.check_may_save()?;
        records::check_name("the label", &self.label)?;
        let live = match self.live {
            Some(live) => Some(live.settled().await?),
            None => None,
        };
        let term = tenant.serving().await?;
        let mut gates = self.call_gates?;
        if let Some(live) = &live {
            check_hosted(&tenant, live)?;
            gates = gates.union(live.gates())?;
        }
        let parents = parents::among(&term, &gates)?;
        let instance = match &live {
            Some(live) => bind(&tenant, &term, &object, live, gates.union(&self.came_through)?).await?,
            None => check_restorable(&tenant, &term, &object).map(|()| None)?,
        };
        if self.is_checked && live.is_none() {
            tenant.object(&term, &object).await?;
        }

        let secret = Secret::random();
        let (id, proof) = secret.digest();
        let (own, foreign): (Vec<_>, Vec<_>) = parents.into_iter().partition(|it| it.host == tenant.key);
        let record = GrantRecord {
            proof,
            object,
            expires: self.expires,
            own_parents: own.iter().map(|parent| parent.id.0).collect(),
            foreign_parents: foreign.iter().map(|parent| (parent.host, parent.id.0)).collect(),
            generation: term.generation,
            instance,
            first_contact: self.first_contact,
            label: self.label,
            ends_descendants: true,
        };
        let mut batch = Batch::new();
        record.put(tenant.grant_key(id), &mut batch);
        record.index(tenant.grant_key(id), &mut batch);
        term.note_granting(&mut batch);
        let (writer, space) = (term.clone(), tenant.space);
        services.finish(async move { writer.write_in_turn(space, batch).await }).await?;

        let mut members = term.leadership.members();
        // The ticket will outlast the wait for keepers that have yet to join.
        if members.len() == 1 {
            members.extend(services.ledger.keepers());
        }
        // The ledger's hints for this node may date from an earlier start.
        let mut nodes = members.into_iter().map(contact).map(|node| match node.key == services.key {
            true => services.core.contact(),
            false => node,
        });
        let home = nodes.next().ok_or_else(|| Error::failed("the ledger has no members"))?;
        Ok(Grant { id, ticket: Ticket::new(tenant.key, secret, home, nodes) })
    }
}

impl IntoFuture for Mint {
    type Output = Result<Grant>;
    type IntoFuture = BoxFuture<'static, Result<Grant>>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.save())
    }
}

fn invalid(why: impl Into<String>) -> Error {
    Error::new(ErrorKind::Invalid, why.into())
}

fn check_restorable(tenant: &Tenant, term: &LeaderTerm, name: &ObjectName) -> Result<()> {
    match tenant.kind(name) {
        Some(Kind::Restored(_)) => Ok(()),
        Some(Kind::Saved { .. }) => match term.read(&tenant.space.object(name))? {
            Some(ObjectRecord::Saved { .. }) => Ok(()),
            Some(ObjectRecord::Deleted) | None => Err(not_saved(name)),
        },
        None => Err(invalid(format!(
            "nothing could open a ticket for {name}: register its type with `.restore(..)` or `.saved()`"
        ))),
    }
}

fn check_hosted(tenant: &Tenant, live: &Cap) -> Result<()> {
    if let Some(failure) = live.failure() {
        return Err(failure);
    }
    // A grant saved anywhere else could not stop the host from delivering.
    if live.local_peer().is_none_or(|host| host.key() != tenant.key) {
        return Err(invalid("only an object's host can mint a ticket for it"));
    }
    Ok(())
}

/// Makes `name` stand for a live object that is being minted under `gates`, and returns the grant's instance.
async fn bind(
    tenant: &Arc<Tenant>,
    term: &LeaderTerm,
    name: &ObjectName,
    live: &Cap,
    gates: Gates,
) -> Result<Option<u128>> {
    let mut slot = tenant.slot(term, name).await;
    let named = slot.as_mut().and_then(Loaded::reference);
    let may_be_facet = || live.may_hide_references() || live.inspect().is_none_or(|it| !it.holds.is_empty());
    match (named, tenant.kind(name)) {
        (Some(named), _) if named.identity() == live.identity() => {}
        (_, Some(Kind::Saved { .. })) => return Err(invalid(format!("this object is not the saved {name}"))),
        // A facet that is made anew for each share.
        (Some(_), Some(Kind::Restored(_))) if may_be_facet() => {}
        (Some(_), _) => return Err(invalid(format!("another live object is already minted as {name}"))),
        (None, _) => tenant.take_in(&mut slot, term, name, live, gates)?,
    }
    Ok(slot.as_ref().and_then(Loaded::instance))
}

/// A saved grant. The host keeps no copy of the ticket, so this is the only chance to read it.
#[derive(Clone, Debug)]
pub struct Grant {
    id: GrantId,
    ticket: Ticket,
}

impl Grant {
    /// What to pass to [`Peer::revoke`].
    pub fn id(&self) -> GrantId {
        self.id
    }

    /// The secret to give to whoever should reach the object.
    pub fn ticket(&self) -> &Ticket {
        &self.ticket
    }

    /// Like [`ticket`](Self::ticket), by value.
    pub fn into_ticket(self) -> Ticket {
        self.ticket
    }
}
