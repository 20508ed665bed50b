//! Which versions of a saved type the ledger may hold, and whether this program can go on from them.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use crate::data::shape::Shape;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::kinds::Load;
use crate::durable::objects::turns::{self, Stored};
use crate::durable::records::{ObjectName, Space};
use crate::durable::state::{Difference, Loss, Schema};

/// A type's record in the ledger: each version that an object may be at.
///
/// A type with no record has only objects of earlier releases, which are at version 0.
pub(in crate::durable) type Versions = BTreeMap<u32, Version>;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::durable) struct Version {
    /// The widest that any program has had. Empty for version 0.
    schema: Schema,
    /// Present once a migration from it has begun. The rest of its objects must go the same way.
    route: Option<Route>,
}

#[derive(Serialize, Deserialize)]
struct Route {
    reads: Schema,
    conversions: Vec<u32>,
}

/// What a program has declared about a saved type.
pub(in crate::durable) struct SavedType {
    pub name: &'static str,
    pub state: TypeId,
    pub version: u32,
    schema: Schema,
    conversions: Vec<u32>,
    shape_at: fn(u32) -> Option<&'static Shape>,
    pub load: Load,
    /// Migrates one object in memory, and drops it. It blocks.
    pub try_migrating: fn(Arc<LeaderTerm>, Space, &ObjectName) -> Result<()>,
    /// Fails unless its objects could take this post from themselves.
    pub check_post: fn(&bytes::Bytes) -> Result<()>,
}

/// What must be done before a type's objects are loaded or created.
#[derive(PartialEq)]
pub(in crate::durable) enum Preparation {
    Nothing,
    /// The program has new blank fields or new variants.
    Widen,
    Migrate,
}

impl SavedType {
    pub fn of<O: Stored>(name: &'static str) -> Result<Self> {
        let schema = Schema::of(O::SHAPE).map_err(|field| {
            let cure = "make it `grano::Unsaved<_>` if it may be reset at any load, or `grano::Removed<_>` to drop what is stored";
            refusal(name, format!("serde skips the field `{field}`, so it would not come back: save it, or {cure}"))
        })?;
        Ok(Self {
            name,
            state: TypeId::of::<O>(),
            version: O::VERSION,
            schema,
            conversions: O::conversions(),
            shape_at: O::shape_at,
            load: turns::load::<O>,
            try_migrating: turns::try_migrating::<O>,
            check_post: crate::durable::posts::fitness::check::<O>,
        })
    }

    /// Fails if this program must not touch the type's objects.
    pub fn preparation(&self, stored: &Versions) -> Result<Preparation> {
        let (name, own) = (self.name, self.version);
        let refuse = |why: String| Err(refusal(name, why));
        for (&version, Version { schema, route }) in stored.iter().rev().filter(|it| *it.0 != own) {
            let Some(shape) = (self.shape_at)(version) else { return refuse(unreadable(version, own)) };
            if route.as_ref().zip(self.route(version)).is_some_and(|(begun, own)| !own.continues(begun)) {
                return refuse(format!(
                    "its migration from version {version} has not ended, and this program would migrate the rest another way: \
                     run the program that began it until it logs \"migrated every object\", or keep its type and name that in `#[data(from = ..)]`"
                ));
            }
            match schema.loss_to(shape) {
                Some(Loss::Unnamed(path)) => {
                    return refuse(format!(
                        "version {version} stores `{name}{path}`, which this program does not name: \
                         keep it, give its new name `#[serde(alias = ..)]`, or make it `grano::Removed<_>`"
                    ));
                }
                Some(Loss::Blank(path)) => {
                    return refuse(format!(
                        "version {version} leaves `{name}{path}` out while it is blank, and this program would read that as another value: \
                         keep its type and its `#[serde(default)]`, or migrate with `#[data(from = ..)]`"
                    ));
                }
                None => {}
            }
        }
        let Some(widest) = stored.get(&own) else { return Ok(Preparation::Migrate) };
        match self.schema.compare(&widest.schema) {
            Difference::NoWider => Ok(Preparation::Nothing),
            Difference::Wider => Ok(Preparation::Widen),
            Difference::Changed(path) => refuse(format!(
                "`{name}{path}` is not what version {own} has stored: add `#[data(version = {}, since = {own})]` to the type",
                own + 1
            )),
        }
    }

    /// Adds this program's version, and how it migrates the others.
    pub fn enter(&self, stored: &mut Versions) {
        stored.iter_mut().for_each(|(&version, it)| it.route = self.route(version));
        stored.insert(self.version, Version { schema: self.schema.clone(), route: None });
    }

    /// For objects that come from a ledger with the record `theirs`. Returns whether this one must take that record.
    pub fn can_take(&self, stored: &Versions, theirs: &Versions) -> Result<bool> {
        self.preparation(theirs)?;
        let only =
            |versions| Some(&Versions::get(versions, &self.version).filter(|_| versions.len() == 1)?.schema);
        match only(theirs).zip(only(stored)).map(|(theirs, ours)| theirs.compare(ours)) {
            Some(Difference::NoWider) => Ok(false),
            Some(Difference::Wider) => Ok(true),
            _ => Err(Error::failed(format!(
                "the two nodes store {} differently: run the same program on both, and let its migration end",
                self.name
            ))),
        }
    }

    fn route(&self, version: u32) -> Option<Route> {
        let conversions = self.conversions.iter().copied().filter(|from| *from >= version).collect();
        Some(Route { reads: Schema::read_by((self.shape_at)(version)?), conversions })
    }
}

impl Route {
    fn continues(&self, begun: &Self) -> bool {
        self.conversions.starts_with(&begun.conversions)
            && !matches!(self.reads.compare(&begun.reads), Difference::Changed(_))
    }
}

/// Why a program at version `own` does not read `stored`.
pub(in crate::durable) fn unreadable(stored: u32, own: u32) -> String {
    let stored = stored.max(1);
    let cure = if stored > own {
        "run the newer program, or restore a backup from before it".into()
    } else {
        format!(
            "first run a release that migrates it, or convert it with `#[data(from = ..)]`; \
             or, only if each stored field still means the same, add `#[data(since = {stored})]`"
        )
    };
    format!("it is stored at version {stored}, and this program's is {own}: {cure}")
}

fn refusal(name: &str, why: String) -> Error {
    Error::new(ErrorKind::Invalid, format!("this program cannot save {name}: {why}"))
}
