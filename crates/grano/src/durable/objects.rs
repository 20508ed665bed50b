//! Finds the object that a grant names: in memory, or else by rebuilding it.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use grano_core::{Cap, Error, ErrorKind, Gate, Result, WeakCap};
use tokio::sync::OwnedMutexGuard;

use super::group::Tenant;
use super::outbox::Outbox;
use super::records::ObjectName;
use super::reign::{Reign, moved};
use crate::Peer;

/// How many sweeps a saved object stays loaded for after it was last asked for, so that a run of
/// opens does not read it afresh each time.
const WARM_SWEEPS: u8 = 3;

/// How each registered type comes back, by the name of its interface.
pub(super) type Kinds = HashMap<&'static str, Kind>;

type Restore = dyn Fn(Peer, String) -> BoxFuture<'static, Result<Cap>> + Send + Sync;
type Load = fn(Arc<Tenant>, Arc<Reign>, &ObjectName) -> Result<Option<(Cap, Arc<Outbox>)>>;

#[derive(Clone)]
pub(super) enum Kind {
    /// The application rebuilds it from its key.
    Restored(Arc<Restore>),
    /// Its state is in the ledger.
    Saved { state: TypeId, load: Load },
}

tokio::task_local! {
    /// The gates of the saved objects that the running restore function has loaded.
    static FOUNDATIONS: RefCell<Vec<Arc<Gate>>>;
}

/// The one object in memory that goes by a name.
pub(super) struct Loaded {
    object: WeakCap,
    /// A saved object's own gate, or those of the saved objects that a restored one was built on.
    /// Once one closes, the object is of no more use.
    gates: Vec<Arc<Gate>>,
    /// Only a saved object has one.
    outbox: Option<Arc<Outbox>>,
    warm: Option<(Cap, u8)>,
}

pub(super) type Slot = OwnedMutexGuard<Option<Loaded>>;

impl Loaded {
    pub fn new(object: &Cap) -> Result<Self> {
        let object =
            object.downgrade().ok_or_else(|| Error::failed("the object is not hosted on this node"))?;
        Ok(Self { object, gates: Vec::new(), outbox: None, warm: None })
    }

    /// Puts a saved object in its slot, and returns a reference to it.
    pub fn fill(slot: &mut Slot, (object, outbox): (Cap, Arc<Outbox>)) -> Result<Cap> {
        let loaded = Self { gates: vec![outbox.gate.clone()], outbox: Some(outbox), ..Self::new(&object)? };
        slot.insert(loaded).reference().ok_or_else(moved)
    }

    /// A reference to it, if it is still alive and fit to use.
    pub fn reference(&mut self) -> Option<Cap> {
        let object = self.object.upgrade().filter(|_| !self.gates.iter().any(|gate| gate.is_closed()))?;
        self.warm = self.outbox.is_some().then(|| (object.clone(), WARM_SWEEPS));
        self.gates.iter().try_fold(object, |object, gate| object.through(gate).ok())
    }

    /// Counts one sweep, and says whether the slot is still needed.
    pub fn age(slot: &mut Option<Self>) -> bool {
        slot.as_mut().is_some_and(|loaded| {
            loaded.warm = loaded.warm.take().and_then(|(object, left)| Some((object, left.checked_sub(1)?)));
            loaded.object.is_alive() || loaded.outbox.as_ref().is_some_and(|outbox| !outbox.is_idle())
        })
    }
}

/// Ties the object that is being restored, if any, to a saved object that it has loaded.
pub(super) fn build_on(saved: &Cap) {
    let _ = FOUNDATIONS.try_with(|gates| gates.borrow_mut().extend_from_slice(saved.gates()));
}

impl Tenant {
    pub fn kind(&self, name: &ObjectName) -> Option<&Kind> {
        self.services().kinds.get(name.type_name.as_str())
    }

    pub async fn slot(&self, reign: &Reign, name: &ObjectName) -> Slot {
        match self.kind(name) {
            Some(_) => reign.memory(self.space).objects.lock(name.clone()).await,
            None => self.unrestorable.lock(name.clone()).await,
        }
    }

    /// The object of this name. Callers who race share one.
    pub async fn object(self: &Arc<Self>, reign: &Arc<Reign>, name: &ObjectName) -> Result<Cap> {
        let mut slot = self.slot(reign, name).await;
        if let Some(object) = slot.as_mut().and_then(Loaded::reference) {
            return Ok(object);
        }
        match self.kind(name) {
            Some(Kind::Restored(restore)) => {
                let restoring = async {
                    let object = restore(self.peer()?, name.key.clone()).await?;
                    Ok((object, FOUNDATIONS.with(RefCell::take)))
                };
                let restored: Result<_> = FOUNDATIONS.scope(RefCell::default(), restoring).await;
                let (object, gates) = restored.map_err(|error| not_restored(name, &error))?;
                slot.insert(Loaded { gates, ..Loaded::new(&object)? }).reference().ok_or_else(moved)
            }
            Some(&Kind::Saved { load, .. }) => {
                let unloaded = Error::new(ErrorKind::NotDelivered, "the saved object was unloaded");
                discard(&mut slot, reign, unloaded).await?;
                let loading = {
                    let (tenant, reign, name) = (self.clone(), reign.clone(), name.clone());
                    move || load(tenant, reign, &name)?.ok_or_else(|| not_saved(&name))
                };
                Loaded::fill(&mut slot, self.services().blocking(loading).await?)
            }
            None => Err(Error::failed(format!(
                "{name} is no longer in memory, and its host has no `restore` function for that type"
            ))),
        }
    }
}

/// Shuts out the saved object in this slot, if any, and waits until its last saves can be read.
pub(super) async fn discard(slot: &mut Slot, reign: &Reign, why: Error) -> Result<()> {
    if let Some(outbox) = slot.as_ref().and_then(|loaded| loaded.outbox.as_ref()) {
        outbox.close(why);
        outbox.gate.drained().await;
        if !outbox.is_idle() {
            reign.settle().await?;
        }
    }
    **slot = None;
    Ok(())
}

pub(super) fn not_saved(name: &ObjectName) -> Error {
    Error::new(ErrorKind::Refused, format!("there is no saved {name}"))
}

/// Any other kind would tell the opener something untrue about its own call.
fn not_restored(name: &ObjectName, error: &Error) -> Error {
    let kind = if error.kind() == ErrorKind::Refused { ErrorKind::Refused } else { ErrorKind::Failed };
    Error::new(kind, format!("cannot restore {name}: {}", error.message()))
}

impl Peer {
    /// This peer's saved and restored objects that are in memory, for reports. It loads none, and keeps none warm.
    #[doc(hidden)]
    pub fn loaded_objects(&self) -> Vec<(ObjectName, Cap)> {
        let Ok(tenant) = Tenant::of(self) else { return Vec::new() };
        let Some(reign) = tenant.group.leased() else { return Vec::new() };
        reign.memory(tenant.space).objects.peek(|slot| slot.as_ref()?.object.upgrade())
    }
}
