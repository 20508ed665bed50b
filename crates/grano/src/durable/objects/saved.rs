//! Objects that keep their state in the ledger.

use std::any::TypeId;
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};

use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::moved;
use crate::durable::objects::finding::{Loaded, discard};
use crate::durable::objects::foundations::{build_on, note_miss};
use crate::durable::objects::kinds::Kind;
use crate::durable::objects::outbox::Outbox;
use crate::durable::objects::turns::host;
use crate::durable::records::{self, ObjectName, ObjectRecord};
use crate::durable::saved_refs::{self, no_posts};
use crate::durable::state::{self, Image};
use crate::{Interface, Object, OwnedData, Peer, Ref};

impl Peer {
    /// Hosts an object whose state is kept in the ledger under `key`, and saves it.
    ///
    /// Its type must be registered with [`saved`](crate::NodeBuilder::saved). The state is saved
    /// after each method that changes it, and the method's reply and messages leave only once that
    /// has committed. Put large collections in a [`Table`](crate::Table).
    ///
    /// - A method that panics is undone. One that returns an error is saved.
    /// - A plain [`Ref`] in the state does not build. Hold a [`SavedRef`](crate::SavedRef), or say [`UntilRestart`](crate::UntilRestart).
    /// - An `async` method changes the state through [`This::update`](crate::This::update).
    /// - Late answers, what they send, and the promises that a method resolves wait as replies do.
    pub async fn create<O: Object + OwnedData>(&self, key: &str, object: O) -> Result<Ref<O::Interface>> {
        let (tenant, name) = self.saved_name::<O::Interface>(key)?;
        tenant.services().check_may_save()?;
        let kind = match tenant.kind(&name) {
            Some(Kind::Saved(kind)) if kind.state == TypeId::of::<O>() => kind.clone(),
            _ => return Err(not_registered(O::NAME)),
        };
        let term = tenant.serving().await?;
        let services = tenant.group.services.clone();
        let foundation = (term.clone(), tenant.space, name.clone());
        let creating = async move {
            crate::durable::versions::migration::prepare(&tenant.group, &term, &kind).await?;
            let mut slot = tenant.slot(&term, &name).await;
            let taken = |why| Err(Error::new(ErrorKind::Invalid, format!("{name} {why}")));
            match term.read(&tenant.space.object(&name))? {
                Some(ObjectRecord::Saved { .. }) => return taken("already exists"),
                Some(ObjectRecord::Deleted) => return taken("was deleted, and its key cannot be used again"),
                None => {}
            }
            let mut image = Image::empty(tenant.space, &name);
            for batch in saved_refs::save(&mut image, &object, &term, tenant.space, &name, no_posts)?.batches
            {
                term.write_in_turn(tenant.space, batch).await?;
            }
            let resident = host(Outbox::new(tenant.clone(), term, name.clone())?, object, image);
            let _held = tenant.settle_in(&mut slot, &name, resident);
            slot.as_mut().and_then(Loaded::reference).ok_or_else(moved)
        };
        let (object, (term, space, name)) = (services.finish(creating).await?, foundation);
        build_on(&term, space, &name, &object);
        Ok(Ref::from_cap(object.renewed()))
    }

    /// A reference to one of this peer's saved objects, or [`ErrorKind::Refused`] if there is none.
    ///
    /// It breaks if a keeper takes over, so load it again then.
    pub async fn load<T: Interface + ?Sized>(&self, key: &str) -> Result<Ref<T>> {
        let (tenant, name) = self.saved_name::<T>(key)?;
        let term = tenant.serving().await?;
        let is_deleted = || matches!(term.read(&tenant.space.object(&name)), Ok(Some(ObjectRecord::Deleted)));
        let object = tenant.object(&term, &name).await.inspect_err(|error| note_miss(error, is_deleted))?;
        build_on(&term, tenant.space, &name, &object);
        Ok(Ref::from_cap(object.renewed()))
    }

    /// Deletes a saved object, which ends its tickets and references. Returns whether there was one.
    ///
    /// Its grants are revoked, with all that came from them. So are those of a facet that can no longer be
    /// restored, if it was last restored with this object, or its key is `key` or starts with `key/`. To find that
    /// out, each such facet is restored anew, which breaks the references to it. If a method of its last instance runs
    /// on for 5 s, what came from its grants breaks, and opens again only if that restore later succeeds.
    /// After an error some may still stand, so try again.
    ///
    /// Its key cannot be used again, so that no old ticket can ever reach a new object.
    ///
    /// For a type with a [`restore`](crate::NodeBuilder::restore) function, call this once that function has stopped finding
    /// the object. It ends the instance in memory and every grant of that key, and returns whether there was any. The key may then be used again.
    pub async fn delete<T: Interface + ?Sized>(&self, key: &str) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let name = tenant.services().kinds.name::<T>(key)?;
        if let Some(Kind::Restored(_)) = tenant.kind(&name) {
            return tenant.delete_restored(name).await;
        }
        self.delete_saved(self.saved_name::<T>(key)?.1).await
    }

    /// [Deletes](Self::delete) one of the [`saved_objects`](Self::saved_objects), even if this program no longer has its type.
    pub async fn delete_saved(&self, name: ObjectName) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let (why, meanwhile) = (crate::durable::grants::deleted(), crate::durable::grants::suspended());
        // A call whose own gates this closes still answers.
        [&why, &meanwhile].into_iter().for_each(grano_vat::turn::close_own_gates);
        let services = tenant.group.services.clone();
        let patience = term.patience_for_revoking(&services.core);
        let deleting = async move {
            let mut slot = tenant.slot(&term, &name).await;
            let deletion = slot.as_ref().and_then(Loaded::begin_deletion);
            discard(&mut slot, &term, why.clone()).await?;
            for facet in term.memory(tenant.space).facets.close(&name, &why) {
                facet.drained().await;
            }
            let (key, unfinished) = (tenant.space.object(&name), records::deletion_key(&tenant.key, &name));
            let Some(ObjectRecord::Saved { tables, .. }) = term.read(&key)? else {
                drop(slot);
                if term.read::<()>(&unfinished)?.is_some() {
                    tenant.revoke_facets(&term, &name, &why, Some(&meanwhile)).await?;
                }
                return Ok(false);
            };
            crate::durable::posts::spared::spare(&tenant, &term, &name).await?;
            // First, so that no crash leaves their descendants standing with nothing to revoke them by.
            tenant.revoke_all(&term, &name, &name, &why).await?;
            let _saved_refs = saved_refs::note_deletion(&tenant, &term, &name).await?;
            let mut batch = Batch::new();
            batch.put(&key, &records::to_bytes(&ObjectRecord::Deleted));
            batch.put(&unfinished, &[]);
            state::erase(tenant.space, &name, tables, &mut batch);
            let cancel_alarms = term.posts.note_deletion(&tenant, &name, &mut batch);
            term.write(batch)?.await?;
            cancel_alarms();
            let _ = deletion.map(|committed| committed.send(()));
            term.note_load(&tenant, &name, None);
            drop(slot);
            tenant.revoke_facets(&term, &name, &why, Some(&meanwhile)).await?;
            Ok(true)
        };
        services.finish_within(patience, deleting).await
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
        let tenant = Tenant::of(self)?;
        let name = tenant.services().kinds.name::<T>(key)?;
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
