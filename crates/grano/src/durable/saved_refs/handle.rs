//! Saving a reference, and getting it back.

use std::fmt;
use std::marker::PhantomData;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::Arc;

use futures_util::future::Either;
use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Parts, Result, turn};
use tokio::sync::oneshot;

use super::uses::Pin;
use super::{Live, Row};
use crate::data::head::SAVED_REF;
use crate::data::shape::{self, Shape};
use crate::data::{self, Data, Fault, Head, Read, Reader, Writer};
use crate::durable::grants::{Parents, SavedAccess, ended_as_revoked, offer_of_host};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{self, Space};
use crate::durable::state::SavedId;
use crate::post::Addressee;
use crate::tickets::requests::REOPEN;
use crate::tickets::vacancy::taken_over;
use crate::{Interface, Peer, Promise, Ref, Ticket};

/// A reference that a saved object can hold, from [`Ref::save`]. It works after any restart or takeover, on either side.
///
/// - It keeps the gates and the guard that the reference had, so it ends with the same shares.
/// - It belongs to the peer that saved it, whose objects may pass it among them in memory. In a message it travels as
///   the live reference, which the receiver takes as a [`Ref`].
/// - Once no saved object and no clone holds it, its host is told to forget it. What [`get`](Self::get) gave goes on working.
/// - Like a loaded object, a handle ends when its peer's ledger moves. The object that is loaded next has a new one.
///
/// Its host keeps a hidden grant for it, which counts against the quota `descendants`. The holder tries for 30 days to have
/// that forgotten. Until then it counts against the holder's quota `saved_refs`, of which dropped ones take half at most.
/// A restore of the host closes it with its parents. If it has none there, it stays closed until all grants are reopened.
pub struct SavedRef<T: ?Sized> {
    handle: Arc<Handle>,
    interface: PhantomData<fn(&T)>,
}

pub(in crate::durable) struct Handle {
    pin: Pin,
    term: Arc<LeaderTerm>,
    space: Space,
}

impl<T: ?Sized> Ref<T> {
    /// Makes a reference that a saved object can hold. That takes one write at this peer, and one at the object's host.
    ///
    /// It is the running peer's, or outside any, the peer's that holds `this`. An argument of a shared call ends with
    /// that share, unless it is first made [`outright`](Self::outright).
    ///
    /// One that came through a [login](Peer::log_in) outlasts that. Its host lists it as a share under the account,
    /// until that share is revoked. But an argument of a call through a login ends with that login, as with a share.
    ///
    /// # Errors
    ///
    /// [`ErrorKind::Invalid`] if the host has not [allowed](crate::NodeBuilder::allow_saved_refs) it for that type, or
    /// if the reference is only borrowed or depends on a [`revocable`](Self::revocable) one, or if it is an argument
    /// that came through another node's login and was not made outright.
    /// [`ErrorKind::Revoked`] if the share that an argument came through ends first, even if it was made outright, or
    /// if it came through a login, and a share that was saved through that has been revoked.
    pub fn save(this: &Self) -> impl Future<Output = Result<SavedRef<T>>> + Send + use<T> {
        let (reference, running) = (this.as_cap().clone(), Peer::current());
        let giver_revoked = turn::giver_revoked(&reference);
        let saving = async move {
            let reference = reference.settled().await?;
            let holder = running.or_else(|| reference.holding_peer().map(Peer::from_raw));
            let nobody =
                || Error::new(ErrorKind::Invalid, "no peer holds this reference, so none can save it");
            let tenant = Tenant::of(&holder.ok_or_else(nobody)?)?;
            let handle = tenant.apart(save(tenant.clone(), reference.clone())).await?;
            // Its guard may have closed meanwhile.
            reference.failure().map_or(Ok(SavedRef { handle: Arc::new(handle), interface: PhantomData }), Err)
        };
        // Its giver can make this wait, and must not use that to change the holder after her revocation.
        async move {
            tokio::select! {
                biased;
                why = giver_revoked => Err(why),
                saved = saving => saved,
            }
        }
    }
}

async fn save(tenant: Arc<Tenant>, reference: Cap) -> Result<Handle> {
    tenant.services().check_may_save()?;
    let Parts { unguarded, guard, inherited } = reference.to_keep()?;
    let term = tenant.serving().await?;
    let limit = term.core.config().quotas.saved_refs;
    let full = || {
        Error::overloaded(format_args!(
            "this peer has {limit} saved references, which is its quota of `saved_refs`"
        ))
    };
    let room = tenant.room_under(&term, tenant.space.saved_refs(), limit).await?.ok_or_else(full)?;
    // What it is sent later comes out behind these. Behind the bare account, that could make shares after a logout.
    let guard = Some(tenant.save_access(&term, &guard).await?.with_logins(&term, &guard)?);
    let inherited = tenant.parents_among(&term, &inherited).await?.with_logins(&term, &inherited)?.parents;
    let id = rand::random();
    let offer = offer_of_host(&tenant.peer()?, unguarded, &tenant.sealed(&term, id)?).await?;

    // Before the host writes, so that no crash leaves a grant that nobody will release.
    let (handle, mut batch) = (Handle::new(&term, tenant.space, id), Batch::new());
    let row = Row {
        holder: tenant.key,
        ticket: offer.ticket.to_string(),
        guard,
        inherited,
        unanswered_since: None,
        old_guard: Parents::default(),
        old_limits: None,
    };
    batch.put(&tenant.space.saved_ref(&handle.pin.id), &records::to_bytes(&row));
    let writing = async move { term.write_in_turn(handle.space, batch).await.map(|()| (handle, room)) };
    let (handle, _) = tenant.services().finish(writing).await?;
    offer.accept().await?;
    Ok(handle)
}

async fn reopen(tenant: Arc<Tenant>, row: Row) -> Result<Cap> {
    let peer = tenant.peer()?;
    let mut reference = peer.ask_host(&row.ticket()?, REOPEN);
    let guard = row.guard();
    if guard == SavedAccess::default() && row.inherited.is_empty() {
        return Ok(reference);
    }
    let term = tenant.serving().await?;
    let guard = tenant.gates_as_saved(&term, &guard).await.map_err(ended_as_revoked)?;
    let inherited = tenant.gates_of(&term, &row.inherited).await.map_err(ended_as_revoked)?;
    if !inherited.is_empty() {
        reference = peer.raw().inherit_again(&reference.settled().await?, &inherited)?;
    }
    Ok(reference.guarded_for_good(peer.raw(), guard))
}

impl Handle {
    pub fn new(term: &Arc<LeaderTerm>, space: Space, id: SavedId) -> Self {
        Self { pin: Pin::of(term, space, id), term: term.clone(), space }
    }

    fn row(&self) -> Result<Row> {
        let released = || Error::new(ErrorKind::Revoked, "this saved reference has been released");
        let row = self.term.read::<Row>(&self.space.saved_ref(&self.pin.id))?;
        row.filter(|row| row.unanswered_since.is_none()).ok_or_else(released)
    }

    pub fn ticket(&self) -> Result<Ticket> {
        self.row()?.ticket()
    }

    pub fn get(self: &Arc<Self>) -> Cap {
        if self.term.is_ended() {
            return Cap::broken(moved());
        }
        let memory = self.term.memory(self.space);
        let mut live = memory.saved_refs.live.lock();
        let known = live.get_mut(&self.pin.id).filter(|live| live.reference.failure().is_none());
        if let Some(Live { reference, idle_sweeps, .. }) = known {
            *idle_sweeps = 0;
            if let Some(standby) = self.standby(reference) {
                *reference = standby;
            }
            return reference.clone().renewed();
        }
        let (watching, forgotten) = oneshot::channel();
        let reference = self.open(forgotten).unwrap_or_else(Cap::broken);
        let broken =
            live.insert(self.pin.id, Live { reference: reference.clone(), idle_sweeps: 0, watching });
        // An object's `Drop` may ask for one.
        drop((live, broken));
        reference
    }

    /// A promise for the reference that works next, if its guard has broken, or its host is about to stop or to move.
    fn standby(self: &Arc<Self>, reference: &Cap) -> Option<Cap> {
        let stayed = match reference.broken_guard() {
            // New calls must not pass those that went through it.
            Some(fence) => {
                Either::Left(async move { Err(fence.settled().await.expect_err("it stands for an error")) })
            }
            None => Either::Right(reference.if_leaving()?),
        };
        let row = self.row().ok()?;
        let (peer, host) = (Peer::from_raw(self.term.core.peer(&row.holder)?), row.ticket().ok()?.host());
        let (handle, reference, (promise, resolver)) = (self.clone(), reference.clone(), Cap::shut_promise());
        resolver.belong_to(peer.raw());
        peer.spawn_own(async move {
            let stayed = stayed.await;
            resolver.resolve(if stayed.is_ok() { reference } else { handle.open_in_place() });
        });
        Some(promise.hosted_by(host))
    }

    /// For the live reference to settle on.
    fn open_in_place(self: &Arc<Self>) -> Cap {
        if self.term.is_ended() {
            return Cap::broken(moved());
        }
        let (watching, forgotten) = oneshot::channel();
        if let Some(live) = self.term.memory(self.space).saved_refs.live.lock().get_mut(&self.pin.id) {
            live.watching = watching;
        }
        self.open(forgotten).unwrap_or_else(Cap::broken)
    }

    fn open(self: &Arc<Self>, mut forgotten: oneshot::Receiver<()>) -> Result<Cap> {
        let row = self.row()?;
        let peer = Peer::from_raw(self.term.core.peer(&row.holder).ok_or_else(moved)?);
        let (tenant, (promise, resolver)) = (Tenant::of(&peer)?, Cap::promise());
        resolver.belong_to(peer.raw());
        let (handle, ticket, holder) = (self.clone(), row.ticket()?, peer.clone());
        let (host, term, space, id) = (ticket.host(), Arc::downgrade(&self.term), self.space, self.pin.id);
        // Later calls share it, so it must be no part of the one that is running.
        peer.spawn_own(async move {
            let reference = reopen(tenant, row).await.unwrap_or_else(Cap::broken);
            // One with a guard may have been open for a while by now.
            let standby = (!reference.is_pending()).then(|| handle.standby(&reference)).flatten();
            resolver.resolve(standby.unwrap_or_else(|| reference.clone()));
            let _ = reference.settled().await;
            // Only now, or the row's release could reach the host first.
            drop(handle);
            // A host tells of an end only if it is asked to, and the next `get` must know.
            let (ended, moves) = (reference.when_broken(), reference.moves());
            drop(reference);
            tokio::select! {
                biased;
                _ = ended => return,
                _ = &mut forgotten => return,
                Some(_) = taken_over(&holder, &ticket, REOPEN, moves) => drop(forgotten),
            }
            // Nothing more can start through the old reference, so the next `get` need not wait for its link to end.
            let memory = term.upgrade().and_then(|term| term.memory_in_use(space));
            let mut live = memory.as_ref().map(|memory| memory.saved_refs.live.lock());
            let old = live.as_mut().filter(|it| it.get(&id).is_some_and(|it| it.watching.is_closed()));
            let old = old.and_then(|live| live.remove(&id));
            drop((live, old));
        });
        Ok(promise.hosted_by(host))
    }
}

impl<T: ?Sized> SavedRef<T> {
    /// The live reference, which is opened again if the last one is known to have broken. Calls need not wait for that.
    ///
    /// No call is repeated: one that meets a break fails, as on any reference. After a revocation calls fail with
    /// [`ErrorKind::Revoked`]. It gives the same reference, and so keeps calls in order, until that breaks or nobody
    /// has asked for it for 30 s. If its host falls silent, that is as soon as a keeper serves. While its host is about to stop or to move, calls wait here and then follow it.
    pub fn get(&self) -> Promise<T> {
        Promise::to_the_end(self.handle.get())
    }

    /// The object's methods as [posts](crate::Post), each of which takes effect exactly once. It must be a saved object.
    ///
    /// One object's posts on one saved reference run in the order in which they were sent.
    pub fn post(&self) -> T::Poster
    where
        T: Interface,
    {
        T::poster(Addressee(Some(SavedRef { handle: self.handle.clone(), interface: PhantomData })))
    }

    /// For an object of the tenant that has `space`.
    pub(in crate::durable) fn pin_in(&self, term: &LeaderTerm, space: Space) -> Result<Pin> {
        if self.handle.space != space || !Arc::ptr_eq(&self.handle.term.tenure, &term.tenure) {
            let why = "this `SavedRef` is another peer's, or is from before the ledger moved";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        Ok(Pin::of(term, space, self.handle.pin.id))
    }
}

scoped_tls::scoped_thread_local!(static LOADING: (Arc<LeaderTerm>, Space));

/// Runs code that reads a tenant's saved state.
pub(in crate::durable) fn loading<R>(term: &Arc<LeaderTerm>, space: Space, read: impl FnOnce() -> R) -> R {
    LOADING.set(&(term.clone(), space), read)
}

/// Whose state this is reading, unless it reads a message.
pub(in crate::durable) fn loader(from: &Reader<'_>) -> Option<(Arc<LeaderTerm>, Space)> {
    (from.mode != data::Mode::Call && LOADING.is_set()).then(|| LOADING.with(Clone::clone))
}

impl<T: ?Sized> Data for SavedRef<T> {
    const SHAPE: &'static Shape = &Shape::new("saved reference", shape::REFERENCE | shape::OTHER, &[]);

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        match to.is_save {
            true => to.put(Head::Extension(SAVED_REF, &this.handle.pin.id)),
            false => to.reference(&this.handle.get()),
        }
    }
}

impl<'de, T: ?Sized> Read<'de> for SavedRef<T> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        let why = "a `SavedRef` cannot be received: take a `Ref`, and save it with `Ref::save`";
        let (term, space) = loader(from).ok_or_else(|| Fault::new(why))?;
        match from.head()? {
            Head::Extension(SAVED_REF, id) if let Ok(id) = id.try_into() => {
                Ok(Self { handle: Arc::new(Handle::new(&term, space, id)), interface: PhantomData })
            }
            other => Err(other.is_not("a saved reference")),
        }
    }
}

impl<T: ?Sized> Clone for SavedRef<T> {
    fn clone(&self) -> Self {
        Self { handle: self.handle.clone(), interface: PhantomData }
    }
}

impl<T: ?Sized> fmt::Debug for SavedRef<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SavedRef<{}>", std::any::type_name::<T>())
    }
}

// It owns no live reference, so an object may hold one without deriving `Trace`.
impl<T: ?Sized> UnwindSafe for SavedRef<T> {}
impl<T: ?Sized> RefUnwindSafe for SavedRef<T> {}
