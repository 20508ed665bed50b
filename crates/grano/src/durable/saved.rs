//! Objects that keep their state in the ledger.

use std::any::TypeId;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use grano_core::turn::Output;
use grano_core::{BoxFuture, Call, Cap, Error, ErrorKind, Method, Result, Servant};
use grano_ledger::Batch;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::group::Tenant;
use super::objects::{Kind, Loaded, build_on, discard};
use super::outbox::Outbox;
use super::records::{self, ObjectName, ObjectRecord};
use super::reign::Reign;
use super::state::Image;
use crate::{Hosted, Interface, Object, Peer, Ref};

impl Peer {
    /// Hosts an object whose state is kept in the ledger under `key`, and saves it.
    ///
    /// Its type must be registered with [`saved`](crate::NodeBuilder::saved). The state is saved
    /// after each `&mut self` method, and the method's reply and messages leave only once that
    /// has committed. Put large collections in a [`Table`](crate::Table).
    ///
    /// - References in the state come back broken after it is reloaded. Tickets come back usable.
    /// - What an `async` method sends before its last `.await` waits only for earlier saves.
    /// - A change made through `&self`, by interior mutability, is saved only with the next one.
    pub async fn create<O: Object + Serialize>(&self, key: &str, object: O) -> Result<Ref<O::Interface>> {
        let (tenant, name) = self.saved_name::<O::Interface>(key)?;
        tenant.services().check_may_save()?;
        if !matches!(tenant.kind(&name), Some(Kind::Saved { state, .. }) if *state == TypeId::of::<O>()) {
            return Err(not_registered(O::NAME));
        }
        let reign = tenant.serving().await?;
        let services = tenant.group.services.clone();
        let creating = async move {
            let mut slot = tenant.slot(&reign, &name).await;
            let taken = |why| Err(Error::new(ErrorKind::Invalid, format!("{name} {why}")));
            match reign.read(&tenant.space.object(&name))? {
                Some(ObjectRecord::Saved { .. }) => return taken("already exists"),
                Some(ObjectRecord::Deleted) => return taken("was deleted, and its key cannot be used again"),
                None => {}
            }
            let mut image = Image::empty(tenant.space, &name);
            reign.write(image.update(&object)?)?.await?;
            Loaded::fill(&mut slot, host(tenant, reign, object, image)?)
        };
        services.finish(creating).await.map(Ref::from_cap)
    }

    /// A reference to one of this peer's saved objects, or [`ErrorKind::Refused`] if there is none.
    ///
    /// It breaks if a keeper takes over, so load it again then.
    pub async fn load<T: Interface + ?Sized>(&self, key: &str) -> Result<Ref<T>> {
        let (tenant, name) = self.saved_name::<T>(key)?;
        let object = tenant.object(&tenant.serving().await?, &name).await?;
        build_on(&object);
        Ok(Ref::from_cap(object))
    }

    /// Deletes a saved object, which ends its tickets and references. Returns whether there was one.
    ///
    /// Its key cannot be used again, so that no old ticket can ever reach a new object.
    pub async fn delete<T: Interface + ?Sized>(&self, key: &str) -> Result<bool> {
        let (tenant, name) = self.saved_name::<T>(key)?;
        let reign = tenant.serving().await?;
        let services = tenant.group.services.clone();
        let deleting = async move {
            let mut slot = tenant.slot(&reign, &name).await;
            discard(&mut slot, &reign, Error::new(ErrorKind::Revoked, "the object was deleted by its host"))
                .await?;
            let key = tenant.space.object(&name);
            let Some(ObjectRecord::Saved { tables, .. }) = reign.read(&key)? else {
                return Ok(false);
            };
            let mut batch = Batch::new();
            batch.put(&key, &records::to_bytes(&ObjectRecord::Deleted));
            for table in tables {
                batch.put(&records::trash_key(&tenant.space.table(table)), &[]);
            }
            reign.write(batch)?.await.map(|()| true)
        };
        services.finish(deleting).await
    }

    /// This peer's saved objects, in order of type and key.
    pub async fn saved_objects(&self) -> Result<Vec<ObjectName>> {
        let tenant = Tenant::of(self)?;
        let records = tenant.serving().await?.scan(tenant.space.objects());
        let listing = move || {
            let mut names = Vec::new();
            for record in records {
                let (key, value) = record?;
                if let ObjectRecord::Saved { .. } = records::from_bytes(&value)? {
                    names.push(ObjectName::from_key(&key)?);
                }
            }
            Ok(names)
        };
        tenant.services().blocking(listing).await
    }

    fn saved_name<T: Interface + ?Sized>(&self, key: &str) -> Result<(Arc<Tenant>, ObjectName)> {
        let (tenant, name) = (Tenant::of(self)?, ObjectName::new(T::NAME, key)?);
        match tenant.kind(&name) {
            Some(Kind::Saved { .. }) => Ok((tenant, name)),
            _ => Err(not_registered(T::NAME)),
        }
    }
}

fn not_registered(type_name: &str) -> Error {
    Error::new(
        ErrorKind::Invalid,
        format!("{type_name} is not a saved type: add `.saved::<{type_name}>()` to the node's builder"),
    )
}

/// Reads a saved object from the ledger and hosts it.
pub(super) fn load<O: Object + Serialize + DeserializeOwned>(
    tenant: Arc<Tenant>,
    reign: Arc<Reign>,
    name: &ObjectName,
) -> Result<Option<(Cap, Arc<Outbox>)>> {
    let loaded = Image::load::<O>(reign.clone(), tenant.space, name)?;
    loaded.map(|(object, image)| host(tenant, reign, object, image)).transpose()
}

fn host<O: Object + Serialize>(
    tenant: Arc<Tenant>,
    reign: Arc<Reign>,
    object: O,
    image: Image,
) -> Result<(Cap, Arc<Outbox>)> {
    let peer = tenant.peer()?;
    let outbox = Outbox::new(tenant, &reign)?;
    let servant = Saved { object: Hosted(object), image, reign, outbox: outbox.clone() };
    Ok((peer.raw().host(Box::new(servant)), outbox))
}

/// Saves an object after each of its exclusive turns.
struct Saved<O> {
    object: Hosted<O>,
    image: Image,
    reign: Arc<Reign>,
    outbox: Arc<Outbox>,
}

impl<O: Object + Serialize> Saved<O> {
    /// A method that panicked is saved too: later calls will see whatever it had changed.
    fn save(&mut self, outcome: std::thread::Result<()>, output: Output) {
        let changes = catch_unwind(AssertUnwindSafe(|| self.image.update(&self.object.0)));
        let changes = changes.unwrap_or_else(|_| Err(Error::failed("its `Serialize` panicked")));
        self.outbox.end_turn(&self.reign, changes, output);
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    }
}

impl<O: Object + Serialize> Servant for Saved<O> {
    fn method(&self, name: &str) -> Option<Method> {
        self.object.method(name)
    }

    fn call(&self, call: Call) {
        let call = self.outbox.intercept(call);
        self.outbox.read(|| self.object.call(call));
    }

    fn call_mut(&mut self, call: Call) {
        let call = self.outbox.intercept(call);
        let (outcome, output) =
            self.outbox.begin_turn(|| catch_unwind(AssertUnwindSafe(|| self.object.call_mut(call))));
        self.save(outcome, output);
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        let call = self.outbox.intercept(call);
        Box::pin(async move {
            let mut turn = pin!(async { self.object.call_async(call).await });
            poll_fn(|cx| self.outbox.read(|| turn.as_mut().poll(cx))).await;
        })
    }

    fn call_async_mut(&mut self, call: Call) -> BoxFuture<'_> {
        let call = self.outbox.intercept(call);
        Box::pin(async move {
            let (outcome, output) = {
                let mut turn =
                    pin!(AssertUnwindSafe(async { self.object.call_async_mut(call).await }).catch_unwind());
                poll_fn(|cx| match self.outbox.begin_turn(|| turn.as_mut().poll(cx)) {
                    (Poll::Ready(outcome), output) => Poll::Ready((outcome, output)),
                    // The method still borrows the state, and may be waiting for these very messages.
                    (Poll::Pending, output) => {
                        self.outbox.end_turn(&self.reign, Ok(Batch::new()), output);
                        Poll::Pending
                    }
                })
                .await
            };
            self.save(outcome, output);
        })
    }

    fn holds_references(&self) -> bool {
        self.object.holds_references()
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.object.trace(visit);
    }

    fn type_name(&self) -> &'static str {
        O::NAME
    }
}
