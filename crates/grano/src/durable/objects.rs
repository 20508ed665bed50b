//! Finds the object that a grant names: in memory, or else by rebuilding it.

use std::any::TypeId;
use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use grano_core::{Cap, Error, ErrorKind, Result, WeakCap};
use tokio::sync::OwnedMutexGuard;

use super::group::Tenant;
use super::outbox::Outbox;
use super::records::ObjectName;
use super::reign::Reign;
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

/// The one object in memory that goes by a name.
pub(super) struct Loaded {
    object: WeakCap,
    /// Only a saved object has one.
    pub outbox: Option<Arc<Outbox>>,
    warm: Option<(Cap, u8)>,
}

pub(super) type Slot = OwnedMutexGuard<Option<Loaded>>;

impl Loaded {
    pub fn new(object: &Cap, outbox: Option<Arc<Outbox>>) -> Result<Self> {
        let object =
            object.downgrade().ok_or_else(|| Error::failed("the object is not hosted on this node"))?;
        Ok(Self { object, outbox, warm: None })
    }

    /// A reference to it, if it is still alive and fit to use.
    pub fn reference(&mut self) -> Option<Cap> {
        let object = self.object.upgrade()?;
        let Some(outbox) = &self.outbox else {
            return Some(object);
        };
        let gated = object.through(&outbox.gate).ok().filter(|_| !outbox.gate.is_closed())?;
        self.warm = Some((object, WARM_SWEEPS));
        Some(gated)
    }

    /// Counts one sweep, and says whether the slot is still needed.
    pub fn age(slot: &mut Option<Self>) -> bool {
        slot.as_mut().is_some_and(|loaded| {
            loaded.warm = loaded.warm.take().and_then(|(object, left)| Some((object, left.checked_sub(1)?)));
            loaded.object.upgrade().is_some()
                || loaded.outbox.as_ref().is_some_and(|outbox| !outbox.is_idle())
        })
    }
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
                let restored = restore(self.peer()?, name.key.clone()).await;
                let object =
                    restored.map_err(|error| Error::failed(format!("cannot restore {name}: {error}")))?;
                *slot = Some(Loaded::new(&object, None)?);
                Ok(object)
            }
            Some(&Kind::Saved { load, .. }) => {
                discard(
                    &mut slot,
                    reign,
                    Error::new(ErrorKind::NotDelivered, "the saved object was unloaded"),
                )
                .await?;
                let loading = {
                    let (tenant, reign, name) = (self.clone(), reign.clone(), name.clone());
                    move || load(tenant, reign, &name)
                };
                let (object, outbox) =
                    self.services().blocking(loading).await?.ok_or_else(|| not_saved(name))?;
                slot.insert(Loaded::new(&object, Some(outbox))?).reference().ok_or_else(super::reign::moved)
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
