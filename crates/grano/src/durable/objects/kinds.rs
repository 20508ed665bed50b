//! The types that a node can bring back, which the ledger knows by name alone.

use std::any::{TypeId, type_name};
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use grano_vat::{Cap, Error, ErrorKind, Result};

use crate::durable::ledger_error;
use crate::durable::objects::outbox::Outbox;
use crate::durable::objects::turns::{Fetched, Stored};
use crate::durable::records::{self, ObjectName};
use crate::durable::versions::range::SavedType;
use crate::{Interface, Object, Peer};

pub(in crate::durable) type Restore = dyn Fn(Peer, String) -> BoxFuture<'static, Result<Cap>> + Send + Sync;
pub(in crate::durable) type Load = fn(Arc<Outbox>, ObjectName) -> Result<Fetched>;

/// How a type comes back.
#[derive(Clone)]
pub(in crate::durable) enum Kind {
    /// The application rebuilds it from its key.
    Restored(Arc<Restore>),
    /// Its state is in the ledger.
    Saved(Arc<SavedType>),
}

pub(in crate::durable) struct Kinds {
    /// By the name of each one's interface.
    registered: HashMap<&'static str, Registered>,
    /// The types whose references may be saved.
    open_to_saving: HashSet<&'static str>,
    /// The types whose grants other tenants may ask about.
    shown: HashSet<&'static str>,
    /// The types of which one key may have several instances.
    copied: HashSet<&'static str>,
    /// Whether a type's references follow a planned move, if the program has said so.
    following: HashMap<&'static str, bool>,
    /// For each type of facet whose program has said so, the types that it leads to.
    targets: HashMap<&'static str, HashSet<&'static str>>,
    /// Why a registration cannot stand.
    conflict: Option<Error>,
    /// How long a restore may take, and how long the instance before it may take to be dropped.
    pub restore_timeout: Duration,
}

struct Registered {
    kind: Kind,
    interface: TypeId,
    path: &'static str,
    may_be_facet: bool,
    /// It can have no listener, who would go deaf if his reference followed a move.
    follows_by_default: bool,
}

impl Default for Kinds {
    fn default() -> Self {
        Self {
            registered: HashMap::new(),
            open_to_saving: HashSet::new(),
            shown: HashSet::new(),
            copied: HashSet::new(),
            following: HashMap::new(),
            targets: HashMap::new(),
            conflict: None,
            restore_timeout: Duration::from_secs(25),
        }
    }
}

impl Kinds {
    pub fn register<O: Object>(&mut self, kind: Kind) {
        let (name, path) = (O::Interface::NAME, type_name::<O>());
        let may_be_facet = matches!(kind, Kind::Restored(_));
        let registered = Registered {
            kind,
            interface: TypeId::of::<O::Interface>(),
            path,
            may_be_facet,
            follows_by_default: false,
        };
        if let Some(other) = self.registered.insert(name, registered) {
            self.conflict = Some(clash(name, other.path, path));
        }
    }

    pub fn register_saved<O: Stored>(&mut self) {
        match SavedType::of::<O>(O::Interface::NAME) {
            Ok(saved) => {
                self.register::<O>(Kind::Saved(saved.into()));
                let ends_at_restart =
                    O::SHAPE.finds(|it| it.has_unsaved || it.ends_at_restart || it.is("reference"));
                let may_have_listeners = ends_at_restart || O::Interface::passes_references();
                self.registered
                    .entry(O::Interface::NAME)
                    .and_modify(|it| it.follows_by_default = !may_have_listeners);
            }
            Err(error) => self.conflict = Some(error),
        }
    }

    /// Says that this type's restore function is given no peer, and so loads no saved object.
    pub fn set_free_standing<O: Object>(&mut self) {
        self.registered.entry(O::Interface::NAME).and_modify(|it| it.may_be_facet = false);
    }

    /// Whether its restore function may load saved objects.
    pub fn may_be_facet(&self, name: &ObjectName) -> bool {
        self.registered.get(&*name.type_name).is_some_and(|it| it.may_be_facet)
    }

    pub fn facet_of<F: Interface + ?Sized, T: Interface + ?Sized>(&mut self) {
        self.targets.entry(F::NAME).or_default().insert(T::NAME);
    }

    /// Whether a facet leads to an object by its name, also through other facets. `None` if the program has not said.
    pub fn leads_to(&self, facet: &ObjectName, object: &ObjectName) -> Option<bool> {
        if !facet.is_named_after(object) {
            return Some(false);
        }
        let (mut next, mut seen, mut answer) = (vec![&*facet.type_name], HashSet::new(), Some(false));
        while let Some(name) = next.pop() {
            match self.targets.get(name) {
                _ if name == &*object.type_name => return Some(true),
                Some(targets) => next.extend(targets.iter().filter(|&&it| seen.insert(it))),
                None if self.registered.get(name).is_some_and(|it| it.may_be_facet) => answer = None,
                None => {}
            }
        }
        answer
    }

    pub fn allow_saved_refs<T: Interface + ?Sized>(&mut self) {
        self.open_to_saving.insert(T::NAME);
    }

    pub fn allows_saved_refs(&self, name: &ObjectName) -> bool {
        self.open_to_saving.contains(&*name.type_name)
    }

    pub fn show_holders<T: Interface + ?Sized>(&mut self) {
        self.shown.insert(T::NAME);
    }

    pub fn shows_holders(&self, name: &ObjectName) -> bool {
        self.shown.contains(&*name.type_name)
    }

    pub fn allow_copies<T: Interface + ?Sized>(&mut self) {
        self.copied.insert(T::NAME);
    }

    pub fn allows_copies(&self, name: &ObjectName) -> bool {
        self.copied.contains(&*name.type_name)
    }

    pub fn let_follow<T: Interface + ?Sized>(&mut self, follows: bool) {
        self.following.insert(T::NAME, follows);
    }

    /// `None` if it follows only by default.
    pub fn follows(&self, name: &ObjectName) -> Option<bool> {
        let by_default = self.registered.get(&*name.type_name).is_some_and(|it| it.follows_by_default);
        self.following.get(&*name.type_name).copied().or((!by_default).then_some(false))
    }

    pub fn check(&self) -> Result<()> {
        if let Some(name) = self.following.keys().find(|name| !self.registered.contains_key(*name)) {
            let why = format!(
                "nothing could bring a {name} back after a move: register it with `.restore(..)` or `.saved()`"
            );
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        if let Some(name) = self.open_to_saving.iter().find(|name| !self.registered.contains_key(*name)) {
            let why = format!(
                "nothing could reopen a saved reference to a {name}: register it with `.restore(..)` or `.saved()`"
            );
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        self.conflict.clone().map_or(Ok(()), Err)
    }

    /// Refuses a program that cannot go on from what its own ledger holds. One that it keeps is checked at a takeover.
    pub fn check_stored(&self, ledger: &grano_ledger::Ledger) -> Result<()> {
        self.check_versions(|name| ledger.peek(&records::versions_key(name)).map_err(ledger_error))
    }

    /// The same, given the record of each type's versions.
    pub fn check_versions(&self, record: impl Fn(&str) -> Result<Option<Vec<u8>>>) -> Result<()> {
        for saved in self.saved() {
            if let Some(versions) = record(saved.name)? {
                saved.preparation(&records::from_bytes(&versions)?)?;
            }
        }
        Ok(())
    }

    pub fn saved(&self) -> impl Iterator<Item = &Arc<SavedType>> {
        self.registered
            .values()
            .filter_map(|it| if let Kind::Saved(saved) = &it.kind { Some(saved) } else { None })
    }

    pub fn get(&self, type_name: &str) -> Option<&Kind> {
        self.registered.get(type_name).map(|registered| &registered.kind)
    }

    /// The names of the types that a restore function rebuilds.
    pub fn restorable(&self) -> impl Iterator<Item = &'static str> {
        self.registered.iter().filter(|(_, it)| matches!(it.kind, Kind::Restored(_))).map(|(&name, _)| name)
    }

    /// The name of the `T` that goes by `key`, unless that would stand for an object of another type.
    pub fn name<T: Interface + ?Sized>(&self, key: &str) -> Result<ObjectName> {
        match self.registered.get(T::NAME) {
            Some(other) if other.interface != typeid::of::<T>() => {
                Err(clash(T::NAME, other.path, type_name::<T>()))
            }
            _ => ObjectName::new(T::NAME, key),
        }
    }
}

fn clash(name: &str, registered: &str, other: &str) -> Error {
    let why = format!(
        "`{registered}` is already registered under the name {name}, so `{other}` cannot use it: \
         tickets and saved state know a type only by name"
    );
    Error::new(ErrorKind::Invalid, why)
}
