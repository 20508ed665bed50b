//! Minting: saving a grant, and making the ticket that opens it.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Gates, Limit, Result, Role, turn};

use super::Access;
use crate::durable::PATIENCE;
use crate::durable::grants::record::GrantRecord;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::finding::{Loaded, not_saved};
use crate::durable::objects::kinds::Kind;
use crate::durable::records::{self, ObjectName, ObjectRecord};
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
    /// Before you await it, say how long the ticket lasts: [`under`](Mint::under) a caller's access, or
    /// [`outright`](Mint::outright).
    pub fn mint<T: Interface + ?Sized>(&self, key: &str) -> Mint {
        let request = Request {
            peer: self.clone(),
            name: Tenant::of(self).and_then(|tenant| tenant.services().kinds.name::<T>(key)),
            live: None,
            access: None,
            came_through: turn::membranes()
                .and_then(|it| it.union(&turn::gates()))
                .unwrap_or_else(|_| turn::gates()),
            expires: None,
            roles: Vec::new(),
            label: String::new(),
            first_contact: false,
            is_checked: false,
        };
        Mint { request: Some(request), saving: None, state: PhantomData }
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
        self.mint::<T>(key).with(|it| it.live = Some(object.as_cap().clone()))
    }
}

/// A grant that is yet to be saved. Say [`under`](Self::under) or [`outright`](Self::outright), and await it.
///
/// There is no default, since only the program knows for whom it is minting:
///
/// ```compile_fail,E0277
/// # struct Doc;
/// # #[grano::object] impl Doc {}
/// async fn invite(carol: grano::Peer) -> grano::Result<grano::Grant> {
///     carol.mint::<Doc>("plan").await
/// }
/// ```
#[must_use = "nothing is minted until this is awaited"]
pub struct Mint<State = Undecided> {
    request: Option<Request>,
    saving: Option<BoxFuture<'static, Result<Grant>>>,
    state: PhantomData<fn() -> State>,
}

/// A [`Mint`] that has said neither `under` nor `outright`.
pub enum Undecided {}

/// A [`Mint`] that can be awaited.
pub enum Decided {}

#[diagnostic::on_unimplemented(
    message = "say how long this ticket lasts: `.under(&access)` or `.outright()`",
    label = "add `.under(&access)` or `.outright()` before this",
    note = "a ticket for a caller should end with her access: take `let access = grano::access()?` in her method, and add `.under(&access)`",
    note = "the host's own ticket, or a gift, lasts until it is revoked itself: add `.outright()`"
)]
pub trait IsDecided {}

#[diagnostic::do_not_recommend]
impl IsDecided for Decided {}

struct Request {
    peer: Peer,
    name: Result<ObjectName>,
    live: Option<Cap>,
    /// `None` for an outright mint.
    access: Option<Access>,
    /// All the gates that the running call is known to have come through, even for an outright mint.
    came_through: Gates,
    /// Milliseconds since 1970.
    expires: Option<u64>,
    roles: Vec<Limit>,
    label: String,
    first_contact: bool,
    is_checked: bool,
}

impl Mint {
    /// Makes a ticket that ends with a caller's [`access`](crate::access), as a re-share should.
    /// If she came through a [login](Peer::log_in), it ends with her account instead.
    ///
    /// The mint fails if that could not be kept, as when the call came through a [revocable](Ref::revocable) reference,
    /// or from a caller who was serving a share that is unknown here.
    pub fn under(self, access: &Access) -> Mint<Decided> {
        self.with(|it| it.access = Some(access.clone()))
    }

    /// Makes a ticket that depends on no caller's access: the host's own, a fork's or a gift.
    ///
    /// With [`mint_for`](Peer::mint_for), it still ends with any grant that the given reference came from.
    pub fn outright(self) -> Mint<Decided> {
        self.with(|_| {})
    }
}

impl<State> Mint<State> {
    /// Ends the grant, and every reference opened from it, at this time by the host's clock.
    pub fn expires_at(self, time: SystemTime) -> Self {
        self.with(|it| it.expire_at(time.duration_since(UNIX_EPOCH).unwrap_or_default()))
    }

    /// Ends the grant, and every reference opened from it, this long from now.
    pub fn expires_in(self, lifetime: Duration) -> Self {
        self.with(|it| {
            let now = it.peer.raw().vat().date().duration_since(UNIX_EPOCH).unwrap_or_default();
            it.expire_at(now.saturating_add(lifetime));
        })
    }

    /// Makes a ticket that allows only what this role does. See [`Ref::narrow`].
    ///
    /// It also has the roles and the expiry of the access that it is minted [`under`](Mint::under), so a viewer who asks
    /// for an editor's ticket gets one that allows only what both roles do.
    pub fn role(self, role: Role) -> Self {
        self.with(|it| it.roles.push(Limit::Role(role)))
    }

    /// Notes whom or what the grant is for, in up to 1,024 bytes. Listings show it, and the ticket does not.
    pub fn label(self, label: impl Into<String>) -> Self {
        self.with(|it| it.label = label.into())
    }

    /// Makes a ticket that only introduces, such as an inbox's. Revoking it ends the references that were
    /// opened from it, but not what was returned, minted or passed in through them.
    pub fn first_contact(self) -> Self {
        self.with(|it| it.first_contact = true)
    }

    /// Restores or loads the object first, so that there is no ticket for a key that would not open.
    pub fn checked(self) -> Self {
        self.with(|it| it.is_checked = true)
    }

    fn with<Next>(self, change: impl FnOnce(&mut Request)) -> Mint<Next> {
        let mut request = self.request.expect("a mint cannot be changed once it has been polled");
        change(&mut request);
        Mint { request: Some(request), saving: None, state: PhantomData }
    }
}

// With `IntoFuture`, the compiler would not show `IsDecided`'s message.
impl<State: IsDecided> Future for Mint<State> {
    type Output = Result<Grant>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<Grant>> {
        let Self { request, saving, .. } = &mut *self;
        let start = || request.take().expect("only the first poll takes it").save().boxed();
        saving.get_or_insert_with(start).poll_unpin(context)
    }
}

impl Request {
    fn expire_at(&mut self, since_epoch: Duration) {
        self.expires = Some(since_epoch.as_millis().try_into().unwrap_or(u64::MAX));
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
        let (mut gates, came_through) = match self.access {
            Some(Access { is_for_unknown_share: true, .. }) => return Err(turn::out_of_reach()),
            Some(Access { gates, membranes, .. }) => (membranes, gates.union(&self.came_through)?),
            None => (Gates::default(), self.came_through),
        };
        if let Some(live) = &live {
            check_hosted(&tenant, live)?;
            gates = gates.union(live.gates())?;
        }
        let access = tenant.save_access(&term, &gates.limited(&self.roles, &services.core)?).await?;
        tenant.leave_stubs(&term, &access.parents).await?;
        let place = match access.parents.is_empty() {
            true => None,
            false => Some(tenant.place(&term, &access, &object).await?),
        };
        let instance = match &live {
            Some(live) => bind(&tenant, &term, &object, live, gates.union(&came_through)?).await?,
            None => check_restorable(&tenant, &term, &object).map(|()| None)?,
        };
        if self.is_checked && live.is_none() {
            tenant.object(&term, &object).await?;
        }

        let secret = Secret::random();
        let (id, proof) = secret.digest();
        let record = GrantRecord {
            instance,
            first_contact: self.first_contact,
            label: self.label,
            root: place.as_ref().map(|place| place.root),
            ..GrantRecord::new(proof, object, term.stamp(), tenant.key, access)
        }
        .ending_by(self.expires);
        let mut batch = Batch::new();
        record.put(tenant.grant_key(id), &mut batch);
        record.index(tenant.grant_key(id), &mut batch);
        term.note_granting(tenant.key, &mut batch)?;
        let (writer, space) = (term.clone(), tenant.space);
        match term.admission(space).try_admit(&batch) {
            Some(turn) => {
                let writing = async { term.write_holding(space, (turn, place), batch)?.await };
                services.await_outcome(PATIENCE, writing).await?;
            }
            None => {
                let writing = async move { writer.write_in_turn(space, batch).await.map(|()| drop(place)) };
                services.finish(writing).await?;
            }
        }
        tenant.keep_if_logged_in(&term, id, &gates).await?;

        Ok(Grant { id, ticket: Ticket::at(tenant.services().address(&term)?, tenant.key, secret) })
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

pub(super) fn check_hosted(tenant: &Tenant, live: &Cap) -> Result<()> {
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
    pub(super) id: GrantId,
    pub(super) ticket: Ticket,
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
