//! Finds the object that a grant names: in memory, or else by rebuilding it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::Shared;
use grano_vat::{Cap, Error, ErrorKind, Gate, Gates, Result, WeakCap};
use tokio::sync::{OwnedMutexGuard, oneshot};

use crate::durable::grants::record::GrantRecord;
use crate::durable::grants::sharers::{self, Whose};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{Commit, LeaderTerm, moved};
use crate::durable::objects::foundations::Footing;
use crate::durable::objects::instances::{Maker, is_fit};
use crate::durable::objects::kinds::{Kind, Load, Restore};
use crate::durable::objects::outbox::Outbox;
use crate::durable::objects::serving;
use crate::durable::objects::turns::Resident;
use crate::durable::objects::visitors::Visitors;
use crate::durable::objects::warmth::Warmth;
use crate::durable::records::{ObjectName, ObjectRecord};
use crate::durable::versions::migration::{self, Stopped};
use crate::durable::versions::range::SavedType;
use crate::durable::{task_error, within};
use crate::tickets::requests::NOT_RESTORED;
use crate::{Any, Peer, Ref, Task};

/// The one object in memory that goes by a name.
pub(in crate::durable) struct Loaded {
    object: WeakCap,
    /// A saved or restored object's own gate, even if it was minted in hand under another name.
    /// Once one ends, the object is of no more use.
    gates: Vec<Arc<Gate>>,
    origin: Origin,
}

enum Origin {
    Saved(Arc<Outbox>, Warmth, Option<Arc<Visitors>>),
    /// With the other nodes' objects to which its restore function gave it working references.
    Restorable(BTreeSet<grano_vat::Identity>),
    /// It is restorable and was minted in hand, through these gates, while it was too busy to be looked into.
    Unseen(Gates),
    /// Nothing can rebuild it, so its grants bear this number, which no later object of its name has.
    Unique(u128),
    /// There is no object: its restore ran out of time just then.
    Abandoned(Instant),
}

/// How long an open waits to look into an object that was minted in hand.
const LOOKING: Duration = Duration::from_secs(5);

/// How long a load waits for the last instance's saves, before it serves readers without them.
const SETTLING: Duration = Duration::from_secs(3);

pub(in crate::durable) type Slot = OwnedMutexGuard<Option<Loaded>>;

impl Loaded {
    /// A reference to it, if it is still alive and fit to use.
    pub fn reference(&mut self) -> Option<Cap> {
        let object = self.object.upgrade().filter(|_| self.is_fit())?;
        if let Origin::Saved(_, warmth, _) = &self.origin {
            warmth.warm(object.clone());
        }
        self.gates.iter().try_fold(object, |object, gate| object.through(gate).ok())
    }

    /// The same, for someone who opens a ticket.
    fn visitors_reference(&mut self) -> Option<Cap> {
        let object = self.reference()?;
        match &self.origin {
            Origin::Saved(_, _, Some(visitors)) => visitors.admit(&object).ok(),
            _ => Some(object),
        }
    }

    /// See [`Outbox::begin_deletion`].
    pub fn begin_deletion(&self) -> Option<oneshot::Sender<()>> {
        if let Origin::Saved(outbox, ..) = &self.origin { outbox.begin_deletion() } else { None }
    }

    /// Gives a restored object up if a reference that it was restored with has broken. Only another restore mends that.
    fn close_if_stale(&self) {
        let (Origin::Restorable(imports), Some(object)) = (&self.origin, self.object.upgrade()) else {
            return;
        };
        if !imports.is_empty()
            && object.imports_held().iter().any(|(it, is_broken)| *is_broken && imports.contains(it))
        {
            let why = Error::not_delivered(
                "the object lost a reference that it was restored with: open its ticket again",
            );
            self.gates.iter().for_each(|gate| gate.close(why.clone()));
        }
    }

    /// Whether it is a saved object with output under way.
    fn is_busy(&self) -> bool {
        matches!(&self.origin, Origin::Saved(outbox, ..) if !is_settled(outbox))
    }

    fn is_fit(&self) -> bool {
        is_fit(&self.object, &self.gates)
    }

    /// See [`GrantRecord::instance`].
    pub fn instance(&self) -> Option<u128> {
        match self.origin {
            Origin::Unique(instance) => Some(instance),
            Origin::Saved(..) | Origin::Restorable(_) | Origin::Unseen(_) | Origin::Abandoned(_) => None,
        }
    }

    /// Counts one sweep, and says whether the slot is still needed.
    pub fn age(slot: &mut Option<Self>) -> bool {
        slot.as_ref().is_some_and(|loaded| {
            let Origin::Saved(outbox, warmth, _) = &loaded.origin else { return loaded.object.is_alive() };
            if !loaded.is_fit() {
                warmth.let_go();
            } else if !outbox.owes_replies() {
                warmth.age();
            }
            loaded.object.is_alive() || !is_settled(outbox)
        })
    }
}

impl Tenant {
    pub fn kind(&self, name: &ObjectName) -> Option<&Kind> {
        self.services().kinds.get(&name.type_name)
    }

    pub async fn slot(&self, term: &LeaderTerm, name: &ObjectName) -> Slot {
        match self.kind(name) {
            Some(_) => term.memory(self.space).objects.lock(name.clone()).await,
            None => self.unrestorable.lock(name.clone()).await,
        }
    }

    /// The object that a grant opens.
    pub async fn granted(self: &Arc<Self>, term: &Arc<LeaderTerm>, grant: &GrantRecord) -> Result<Cap> {
        if grant.instance.is_none() {
            return self.find_object(term, &grant.object, Loaded::visitors_reference).await;
        }
        let mut slot = self.unrestorable.lock(grant.object.clone()).await;
        let loaded = slot.as_mut().filter(|loaded| loaded.instance() == grant.instance);
        loaded.and_then(Loaded::reference).ok_or_else(|| gone(&grant.object))
    }

    /// The saved or restored object of this name. Callers who race share one.
    pub async fn object(self: &Arc<Self>, term: &Arc<LeaderTerm>, name: &ObjectName) -> Result<Cap> {
        self.find_object(term, name, Loaded::reference).await
    }

    async fn find_object(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        name: &ObjectName,
        reference: fn(&mut Loaded) -> Option<Cap>,
    ) -> Result<Cap> {
        let (kind, asked) = (self.kind(name).ok_or_else(|| gone(name))?, Instant::now());
        let mut slot = self.slot(term, name).await;
        self.look_into(&mut slot, term, name).await?;
        slot.iter().for_each(Loaded::close_if_stale);
        if let Some(object) = slot.as_mut().and_then(reference) {
            return Ok(object);
        }
        match kind {
            Kind::Restored(restore) => self.restore(slot, term, name, restore.clone(), asked).await,
            Kind::Saved(kind) => {
                let (mut slot, _held) = self.load(slot, term, name, kind).await?;
                slot.as_mut().and_then(reference).ok_or_else(moved)
            }
        }
    }

    /// Loads a saved object unless it is in memory, and lets it go again.
    pub async fn try_loading(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        name: &ObjectName,
        kind: &Arc<SavedType>,
    ) {
        let Ok(term) = &self.term_in(term) else { return };
        let slot = self.slot(term, name).await;
        if !slot.as_ref().is_some_and(Loaded::is_fit) {
            let _ = self.load(slot, term, name, kind).await;
        }
    }

    async fn restore(
        &self,
        mut slot: Slot,
        term: &LeaderTerm,
        name: &ObjectName,
        restore: Arc<Restore>,
        asked: Instant,
    ) -> Result<Cap> {
        let services = self.services();
        let limit = services.kinds.restore_timeout;
        let late = || Error::failed(format!("cannot restore {name}: it did not finish within {limit:?}"));
        // Whoever waited for that restore fails with it. Two that need each other would otherwise
        // go on starting each other for ever.
        if let Some(Loaded { origin: Origin::Abandoned(when), .. }) = *slot
            && asked <= when
        {
            return Err(late());
        }
        self.await_last_instance(term, name).await?;
        // A move waits until this instance is enrolled or given up, since the next home will make its own.
        let work = term.tenure.instance_work();
        if term.tenure.has_stopped_work() {
            return Err(moved());
        }

        let (peer, key) = (self.peer()?, name.key.clone());
        // In a task of its own, so that the limit holds even if it blocks its thread.
        let gate = term.gate(0);
        let restoring = Footing::new(gate.clone()).gather({
            // A clone would work for whichever shared call is opening it.
            let peer = self.peer()?;
            let (services, term, space, name) =
                (self.group.services.clone(), term.copy(), self.space, name.clone());
            async move {
                let _work = work;
                restore(peer, key)
                    .await
                    .inspect(|it| services.instances.enrol(&term, space, &name, it, Maker::Restore))
            }
        });
        let restoring = peer.spawn_own(restoring);
        let mut restoring = scopeguard::guard(restoring, Task::cancel);
        let restored = tokio::select! {
            biased;
            restored = within(&services.runtime, limit, &mut *restoring) => restored,
            () = term.tenure.until_cut() => return Err(moved()),
        };
        let Some(restored) = restored else {
            tracing::warn!(peer = self.name, object = %name, ?limit, "gave up on a restore");
            let origin = Origin::Abandoned(Instant::now());
            *slot = Some(Loaded { object: WeakCap::default(), gates: Vec::new(), origin });
            return Err(late());
        };
        let restored = restored
            .and_then(|(object, footing)| Ok((object.map_err(|error| footing.explain(error))?, footing)));
        let (object, mut footing) = restored.map_err(|error| not_restored(name, &error))?;
        self.add_held(&mut footing, term, &object);
        footing.record(term, self.space, name)?;
        let imports = object.imports_held().into_iter().filter(|(_, is_broken)| !is_broken);
        let origin = Origin::Restorable(imports.map(|(identity, _)| identity).collect());
        let loaded = fill(&mut slot, name, &object, vec![gate], origin);
        self.let_follow(name, &object);
        loaded.reference().ok_or_else(moved)
    }

    /// Reads a saved object into its slot. Only the reference that is returned holds it.
    async fn load(
        self: &Arc<Self>,
        mut slot: Slot,
        term: &Arc<LeaderTerm>,
        name: &ObjectName,
        kind: &Arc<SavedType>,
    ) -> Result<(Slot, Cap)> {
        let (tenant, term, name, kind, load) =
            (self.clone(), term.clone(), name.clone(), kind.clone(), kind.load);
        // A task holds the slot until the load is over, even if the caller gives up.
        let loading = self.services().runtime.spawn(async move {
            if let Err(stopped) = migration::prepare(&tenant.group, &term, &kind).await {
                if let Stopped::Unfit(error) = &stopped
                    && let Some(ObjectRecord::Saved { .. }) = term.read(&tenant.space.object(&name))?
                {
                    term.note_load(&tenant, &name, Some(error));
                }
                return Err(stopped.into());
            }
            let unloaded = Error::new(ErrorKind::NotDelivered, "the saved object was unloaded");
            // One that has only idled out takes no facet with it.
            slot.take_if(|it| !it.object.is_alive() && !Loaded::is_busy(it));
            if let Some(settled) = shut_out(&slot, &term, unloaded).await? {
                if let Some(resident) = tenant.load_still(&slot, &term, &name, load, &settled).await {
                    let object = tenant.settle_in(&mut slot, &name, resident);
                    return Ok((slot, object));
                }
                tenant.services().patiently(settled).await?;
            }
            *slot = None;
            tenant.await_last_instance(&term, &name).await?;
            let (outbox, loaded) = (Outbox::new(tenant.clone(), term.clone(), name.clone())?, name.clone());
            let resident = crate::durable::objects::turns::bring_in(load, outbox, loaded).await;
            term.note_load(&tenant, &name, resident.as_ref().err());
            let object = tenant.settle_in(&mut slot, &name, resident?);
            Ok((slot, object))
        });
        loading.await.map_err(task_error)?
    }

    /// The object as it was last committed, for its readers, if a save that was given up on stays in the queue.
    /// It can save nothing, and ends when that queue has moved.
    async fn load_still(
        self: &Arc<Self>,
        slot: &Slot,
        term: &Arc<LeaderTerm>,
        name: &ObjectName,
        load: Load,
        settled: &Shared<Commit>,
    ) -> Option<Resident> {
        let (services, has_waited) = (self.services(), still_in(slot).is_some());
        let patience = if has_waited { Duration::ZERO } else { SETTLING };
        if within(&services.runtime, patience, settled.clone()).await.is_some() {
            return None;
        }
        self.await_last_instance(term, name).await.ok()?;
        let outbox = Outbox::new(self.clone(), term.still(settled.clone())?, name.clone()).ok()?;
        let resident = crate::durable::objects::turns::bring_in(load, outbox, name.clone()).await.ok()?;
        if !has_waited {
            let (tenant, term, name, settled) = (self.clone(), term.clone(), name.clone(), settled.clone());
            services.runtime.spawn(async move {
                let _ = settled.await;
                if let Some(outbox) = still_in(&tenant.slot(&term, &name).await) {
                    outbox.close(Error::not_delivered("a save has stopped waiting: open the ticket again"));
                }
            });
        }
        Some(resident)
    }

    async fn await_last_instance(&self, term: &LeaderTerm, name: &ObjectName) -> Result<()> {
        let services = self.services();
        let limit = services.kinds.restore_timeout;
        within(&services.runtime, limit, services.make_way(term, self.space, name)).await.unwrap_or_else(
            || {
                Err(Error::failed(format!(
                    "the last instance of {name} is still being dropped after {limit:?}: its `Drop` or one of its methods has yet to end"
                )))
            },
        )
    }

    /// Puts a saved object in its slot, and returns it without its gate.
    pub fn settle_in(&self, slot: &mut Slot, name: &ObjectName, resident: Resident) -> Cap {
        let Resident { object, outbox, warmth, visitors } = resident;
        self.services().instances.enrol(&outbox.term, self.space, name, &object, Maker::Ledger);
        fill(slot, name, &object, vec![outbox.gate.clone()], Origin::Saved(outbox, warmth, visitors));
        self.let_follow(name, &object);
        object
    }

    /// For what the key `name` has given. A restore function may have returned another key's object.
    fn let_follow(&self, name: &ObjectName, object: &Cap) {
        match self.services().kinds.follows(name) {
            Some(false) => {}
            _ if serving::name_of(object).as_ref() != Some(name) => {}
            Some(true) => object.let_follow(),
            None => object.let_follow_by_default(),
        }
    }

    /// Puts an object that the program made in an unused slot. It is being minted through `gates`.
    pub fn take_in(
        &self,
        slot: &mut Slot,
        term: &LeaderTerm,
        name: &ObjectName,
        object: &Cap,
        gates: Gates,
    ) -> Result<()> {
        let is_own = |gate: &&Arc<Gate>| gate.spec().tag == 0 && gate.spec().tenure.is_some();
        let mut own: Vec<_> = object.gates().iter().filter(is_own).cloned().collect();
        let instances = &self.services().instances;
        if self.kind(name).is_none() {
            let instance = instances.enrol_unique(object, own.clone());
            fill(slot, name, object, own, Origin::Unique(instance));
            return Ok(());
        }
        if Whose::of(object, &gates) == Some(Whose::Unknown) {
            return Err(Error::new(ErrorKind::Invalid, sharers::unknown(name)));
        }
        let allows_copies = self.services().kinds.allows_copies(name);
        // Those that it is configured with may join at any moment.
        let has_keepers = term.leadership.members().len() > 1 || !self.services().ledger.keepers().is_empty();
        if has_keepers && !allows_copies {
            let why = format!(
                "{name} cannot have both a ticket and plain references at other peers, since a takeover would give it \
                 two instances: hand out what its ticket opens, or register its type with `.allow_copies()`"
            );
            object.keep_for_tickets(Error::new(ErrorKind::Invalid, why))?;
        }
        // One that the node has made under another name is an instance already.
        if own.is_empty() {
            object.set_term((!allows_copies).then(|| term.tenure.clone()));
        }
        own.push(term.gate(0));
        instances.enrol(
            term,
            self.space,
            name,
            object,
            if allows_copies { Maker::ProgramsCopy } else { Maker::Program },
        );
        fill(slot, name, object, own, Origin::Unseen(gates));
        self.try_looking_into(slot, term, name).map(drop)
    }

    /// Finds out what an [unseen](Origin::Unseen) object holds. Returns false if a method has it to itself.
    fn try_looking_into(&self, slot: &mut Slot, term: &LeaderTerm, name: &ObjectName) -> Result<bool> {
        let Some(Loaded { object, gates: own, origin }) = &mut **slot else { return Ok(true) };
        let (Origin::Unseen(gates), Some(object)) = (&*origin, object.upgrade()) else { return Ok(true) };
        if own.iter().any(|gate| gate.is_closed()) {
            return Ok(true);
        }
        let Some(whose) = Whose::of(&object, gates) else { return Ok(false) };
        let mut footing = Footing::new(own.last().expect("it was given one").clone());
        self.add_held(&mut footing, term, &object);
        footing.record(term, self.space, name)?;
        match whose {
            Whose::Anyones => *origin = Origin::Restorable(BTreeSet::new()),
            Whose::Sharers => **slot = None,
            Whose::Unknown => return Err(Error::failed(sharers::unknown(name))),
        }
        Ok(true)
    }

    /// Ties a facet to the saved objects that it holds, however it came by them.
    fn add_held(&self, footing: &mut Footing, term: &LeaderTerm, facet: &Cap) {
        let is_saved = |it: &ObjectName| matches!(self.kind(it), Some(Kind::Saved { .. }));
        for held in facet.inspect().iter().flat_map(|it| &it.holds).filter(|it| it.host() == Some(self.key)) {
            if let Some(saved) = serving::name_of(held).filter(is_saved) {
                footing.add(term, self.space, &saved, held);
            }
        }
    }

    /// Runs a facet's restore function again, even if it is in memory. That breaks the references to that instance.
    pub async fn restore_anew(self: &Arc<Self>, term: &Arc<LeaderTerm>, name: &ObjectName) -> Result<Cap> {
        let why =
            Error::not_delivered("an object that this one may stand on was deleted: open its ticket again");
        // Only the last is the facet's own. One in hand may have a saved object's before that.
        let own = self.slot(term, name).await.as_ref().and_then(|it| it.gates.last().cloned());
        if let Some(gate) = own.filter(|_| self.services().kinds.may_be_facet(name)) {
            gate.close(why);
            gate.drained().await;
        }
        self.object(term, name).await
    }

    /// Waits for that. One that stays busy is served only if it cannot be a sharer's own facet.
    async fn look_into(&self, slot: &mut Slot, term: &LeaderTerm, name: &ObjectName) -> Result<()> {
        let (runtime, began) = (&self.services().runtime, Instant::now());
        while !self.try_looking_into(slot, term, name)? {
            if began.elapsed() > LOOKING {
                return match slot.as_ref().map(|it| &it.origin) {
                    Some(Origin::Unseen(gates)) if gates.iter().any(|gate| gate.spec().tag != 0) => {
                        Err(Error::failed(format!(
                            "{name} is still busy with a method, {LOOKING:?} after it was asked for"
                        )))
                    }
                    _ => Ok(()),
                };
            }
            within(runtime, Duration::from_millis(1), std::future::pending::<()>()).await;
        }
        Ok(())
    }
}

fn fill<'a>(
    slot: &'a mut Slot,
    name: &ObjectName,
    object: &Cap,
    gates: Vec<Arc<Gate>>,
    origin: Origin,
) -> &'a mut Loaded {
    serving::name(object, name, !matches!(origin, Origin::Unique(_)));
    slot.insert(Loaded { object: object.downgrade().expect("it is hosted on this node"), gates, origin })
}

/// Shuts out the saved object in this slot, if any, and waits until its last saves can be read.
pub(in crate::durable) async fn discard(slot: &mut Slot, term: &LeaderTerm, why: Error) -> Result<()> {
    if let Some(settled) = shut_out(slot, term, why).await? {
        settled.await?;
    }
    **slot = None;
    Ok(())
}

/// The first half of that. If a save may be under way, the result completes when it can be read.
async fn shut_out(slot: &Slot, term: &LeaderTerm, why: Error) -> Result<Option<Shared<Commit>>> {
    if let Some(Loaded { origin: Origin::Saved(outbox, ..), .. }) = &**slot {
        outbox.close(why);
        outbox.gate.drained().await;
        if !is_settled(outbox) {
            let earlier = outbox.term.still.as_ref().map(|still| Ok(still.settled.clone()));
            return earlier.unwrap_or_else(|| term.settling().map(FutureExt::shared)).map(Some);
        }
    }
    Ok(None)
}

/// The object in this slot, if it was loaded from a [still](LeaderTerm::still).
fn still_in(slot: &Slot) -> Option<&Outbox> {
    match &slot.as_ref()?.origin {
        Origin::Saved(outbox, ..) if outbox.term.still.is_some() => Some(outbox),
        _ => None,
    }
}

/// Whether the ledger is known to hold every save that was made under this object's name.
fn is_settled(outbox: &Outbox) -> bool {
    outbox.is_idle() && outbox.term.still.is_none()
}

pub(in crate::durable) fn not_saved(name: &ObjectName) -> Error {
    Error::new(ErrorKind::Refused, format!("there is no saved {name}"))
}

fn gone(name: &ObjectName) -> Error {
    Error::failed(format!(
        "{name} is no longer in memory, and its host had no `restore` function for that type"
    ))
}

/// Any other kind would tell the opener something untrue about its own call.
fn not_restored(name: &ObjectName, error: &Error) -> Error {
    let kind = match error.kind() {
        ErrorKind::Refused => ErrorKind::Refused,
        ErrorKind::NotDelivered | ErrorKind::OutcomeUnknown => ErrorKind::NotDelivered,
        _ => ErrorKind::Failed,
    };
    Error::new(kind, format!("{NOT_RESTORED} {name}: {}", error.message()))
}

impl Peer {
    /// This peer's saved and restored objects that are in memory, for reports. It loads none, and keeps none warm.
    #[doc(hidden)]
    pub fn loaded_objects(&self) -> Vec<(ObjectName, Ref<Any>)> {
        let Ok(tenant) = Tenant::of(self) else { return Vec::new() };
        let Some(term) = tenant.group.leased() else { return Vec::new() };
        term.memory(tenant.space).objects.peek(|slot| slot.as_ref()?.object.upgrade().map(Ref::from_cap))
    }
}
