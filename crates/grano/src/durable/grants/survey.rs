//! Which facets lead to an object, for its list of holders.
//!
//! Only a facet's restore function knows, and the index has what it loaded. So those that the index lacks are restored.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use grano_vat::{Cap, Error, ErrorKind, Result};

use super::facets::AT_ONCE;
use crate::durable::foundations;
use crate::durable::group::Tenant;
use crate::durable::records::{self, ObjectName};
use crate::durable::term::LeaderTerm;

type Names = BTreeSet<ObjectName>;

impl Tenant {
    /// These objects, and their facets that have grants.
    pub(super) async fn with_facets(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        objects: Names,
    ) -> Result<Names> {
        let (tenant, reader, wanted) = (self.clone(), term.clone(), objects.clone());
        let (mut names, mut unsure) =
            self.services().blocking(move || tenant.sort_facets(&reader, &wanted)).await?;
        // A restore function would wait for itself. It gets too many, rather than too few.
        if foundations::is_restoring() {
            names.append(&mut unsure);
        }
        let objects = &objects;
        let tries = stream::iter(unsure).map(|name| async move {
            let stands_on = |facet: &Cap, saved| term.memory(self.space).facets.has(saved, facet);
            match self.object(term, &name).await {
                Ok(facet) => Ok(objects.iter().any(|it| stands_on(&facet, it)).then_some(name)),
                Err(error) if error.kind() == ErrorKind::Refused => Ok(None),
                Err(error) => Err(Error::failed(format!(
                    "the holders are unknown until {name} is restored, or its tickets are revoked: {}",
                    error.message()
                ))),
            }
        });
        let found: Vec<_> = tries.buffer_unordered(AT_ONCE).try_collect().await?;
        names.extend(found.into_iter().flatten().chain(objects.iter().cloned()));
        Ok(names)
    }

    /// The facets with grants that the index ties to these objects, and those that it does not rule out.
    fn sort_facets(&self, term: &LeaderTerm, objects: &Names) -> Result<(Names, Names)> {
        let (mut indexed, mut theirs) = (HashSet::new(), HashSet::new());
        for entry in term.scan(self.space.facets()) {
            let (foundation, facet) = records::indexed_facet(&entry?.0)?;
            if objects.contains(&foundation) { &mut theirs } else { &mut indexed }.insert(facet);
        }
        let (kinds, mut sure, mut unsure) = (&self.services().kinds, Names::new(), Names::new());
        for type_name in kinds.restorable() {
            let any = ObjectName::new(type_name, "")?;
            if !kinds.may_be_facet(&any) {
                continue;
            }
            for entry in term.scan(self.space.grants_of_keys_from(&any)) {
                let facet = ObjectName::new(type_name, records::indexed_key(&entry?.0)?)?;
                // One that is named after an object may load it only when it is called.
                if theirs.contains(&facet) || objects.iter().any(|it| facet.is_named_after(it)) {
                    sure.insert(facet);
                } else if !indexed.contains(&facet) {
                    unsure.insert(facet);
                }
            }
        }
        Ok((sure, &unsure - objects))
    }
}
