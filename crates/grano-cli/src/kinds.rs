//! The kinds of object that a node can host, by the names that operators type.

use std::collections::BTreeMap;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use grano::{
    Error, ErrorKind, Grant, GrantId, GrantInfo, Interface, Mint, NodeBuilder, Object, Peer, Result, Role,
    Savable,
};
use grano_vat::untyped::AsCap;

use crate::args::GrantOptions;

/// Something done to a tenant's object of a given name.
type Action<T> = Box<dyn Fn(Peer, String) -> BoxFuture<'static, Result<T>> + Send + Sync>;

type Page = BoxFuture<'static, Result<Vec<GrantInfo>>>;

type Choice = fn(NodeBuilder) -> NodeBuilder;

pub(crate) struct Kind {
    type_name: &'static str,
    roles: &'static [Role],
    register: Box<dyn Fn(NodeBuilder) -> NodeBuilder + Send + Sync>,
    pub allow_saved_refs: Choice,
    pub show_holders: Choice,
    pub follows: Choice,
    pub breaks_at_moves: Choice,
    /// What the program has said of it.
    chosen: Vec<Choice>,
    mint: fn(&Peer, &str) -> Mint,
    grants: fn(Peer, String, Option<GrantId>, usize) -> Page,
    storage: Option<Storage>,
}

/// What only saved objects can do.
pub(crate) struct Storage {
    pub create: Action<()>,
    pub delete: Action<bool>,
    pub object_id: Action<u64>,
}

impl Kind {
    pub(crate) fn saved<T: Savable + Default>() -> Self {
        Self {
            type_name: <T::Interface as Interface>::NAME,
            roles: <T::Interface as Interface>::ROLES,
            register: Box::new(NodeBuilder::saved::<T>),
            allow_saved_refs: NodeBuilder::allow_saved_refs::<T::Interface>,
            show_holders: NodeBuilder::show_holders::<T::Interface>,
            follows: NodeBuilder::follows::<T::Interface>,
            breaks_at_moves: NodeBuilder::breaks_at_moves::<T::Interface>,
            chosen: Vec::new(),
            mint: Peer::mint::<T::Interface>,
            grants: grants::<T>,
            storage: Some(Storage {
                create: Box::new(|peer, name| {
                    async move { peer.create(&name, T::default()).await.map(drop) }.boxed()
                }),
                delete: Box::new(|peer, name| {
                    async move { peer.delete::<T::Interface>(&name).await }.boxed()
                }),
                object_id: Box::new(|peer, name| {
                    let object_id =
                        |object: grano::Ref<T::Interface>| object.as_cap().object_id().unwrap_or_default();
                    async move { peer.load::<T::Interface>(&name).await.map(object_id) }.boxed()
                }),
            }),
        }
    }

    pub(crate) fn restored<T: Object, Restoring>(restore: fn(Peer, String) -> Restoring) -> Self
    where
        Restoring: Future<Output = Result<T>> + Send + 'static,
    {
        Self::stateless::<T>(move |builder| builder.restore_with(restore))
    }

    pub(crate) fn stateless<T: Object>(
        register: impl Fn(NodeBuilder) -> NodeBuilder + Send + Sync + 'static,
    ) -> Self {
        Self {
            type_name: <T::Interface as Interface>::NAME,
            roles: <T::Interface as Interface>::ROLES,
            register: Box::new(register),
            allow_saved_refs: NodeBuilder::allow_saved_refs::<T::Interface>,
            show_holders: NodeBuilder::show_holders::<T::Interface>,
            follows: NodeBuilder::follows::<T::Interface>,
            breaks_at_moves: NodeBuilder::breaks_at_moves::<T::Interface>,
            chosen: Vec::new(),
            mint: Peer::mint::<T::Interface>,
            grants: grants::<T>,
            storage: None,
        }
    }

    /// Mints a ticket, once it is clear that the ticket would open.
    pub(crate) async fn mint(&self, peer: Peer, name: String, options: GrantOptions) -> Result<Grant> {
        let mut minting = (self.mint)(&peer, &name).checked().label(options.label).outright();
        if let Some(lifetime) = options.expires_in {
            minting = minting.expires_in(lifetime);
        }
        if let Some(role) = options.role {
            if !self.roles.contains(&role) {
                let known = Vec::from_iter(self.roles.iter().map(Role::as_str)).join(", ");
                let known = if known.is_empty() { "none" } else { &known };
                let why = format_args!("a {} has no role {role:?}: it has {known}", self.type_name);
                return Err(Error::new(ErrorKind::Invalid, why));
            }
            minting = minting.role(role);
        }
        if options.first_contact {
            minting = minting.first_contact();
        }
        minting.await.map_err(as_slip)
    }

    /// One page of an object's grants.
    pub(crate) async fn grants(
        &self,
        peer: Peer,
        name: String,
        after: Option<GrantId>,
        limit: usize,
    ) -> Result<Vec<GrantInfo>> {
        let page = (self.grants)(peer.clone(), name.clone(), after, limit).await?;
        // An empty list for a mistyped name would say that nobody has access.
        if let Some(storage) = self.storage.as_ref().filter(|_| page.is_empty() && after.is_none()) {
            (storage.object_id)(peer, name).await.map_err(as_slip)?;
        }
        Ok(page)
    }
}

/// A missing object is a slip of the operator's, not a want of authority.
fn as_slip(error: Error) -> Error {
    match error.kind() {
        ErrorKind::Refused => Error::new(ErrorKind::Invalid, error.message().to_owned()),
        _ => error,
    }
}

fn grants<T: Object>(peer: Peer, name: String, after: Option<GrantId>, limit: usize) -> Page {
    Box::pin(async move { peer.grants_of::<T::Interface>(&name, after, limit).await })
}

#[derive(Default)]
pub(crate) struct Kinds(BTreeMap<&'static str, Kind>);

impl Kinds {
    /// Refuses a kind that could be taken for another: the ledger knows a type by its name alone.
    pub(crate) fn insert(&mut self, name: &'static str, kind: Kind) -> Result<(), String> {
        let same_type = self.0.iter().find(|(_, other)| other.type_name == kind.type_name);
        let (clash, other) = match same_type {
            Some((other, _)) => (
                format!("the kinds `{other}` and `{name}` both have a type named {}", kind.type_name),
                *other,
            ),
            None if self.0.contains_key(name) => (format!("two kinds are named `{name}`"), name),
            None => {
                self.0.insert(name, kind);
                return Ok(());
            }
        };
        Err(format!("{clash}: rename one, or take the first out with `.without({other:?})`"))
    }

    pub(crate) fn remove(&mut self, name: &str) -> Result<(), String> {
        self.0.remove(name).map(drop).ok_or_else(|| format!("there is no kind `{name}` to take out"))
    }

    pub(crate) fn choose(
        &mut self,
        name: &str,
        what: &str,
        choice: fn(&Kind) -> Choice,
    ) -> Result<(), String> {
        let kind = self.0.get_mut(name).ok_or_else(|| format!("add the kind `{name}` before {what}"))?;
        kind.chosen.push(choice(kind));
        Ok(())
    }

    /// The same for the kind that has this type.
    pub(crate) fn choose_for<T: Object>(&mut self, what: &str, choice: Choice) -> Result<(), String> {
        let name = <T::Interface as Interface>::NAME;
        let kind = self.0.values_mut().find(|kind| kind.type_name == name);
        kind.map(|it| it.chosen.push(choice))
            .ok_or_else(|| format!("add a kind of type {name} before {what}"))
    }

    pub(crate) fn register(&self, builder: NodeBuilder) -> NodeBuilder {
        let builder = self.0.values().fold(builder, |builder, kind| (kind.register)(builder));
        self.0.values().flat_map(|kind| &kind.chosen).fold(builder, |builder, choice| choice(builder))
    }

    pub(crate) fn get(&self, name: &str) -> Result<&Kind> {
        self.0.get(name).ok_or_else(|| {
            let names: Vec<_> = self.0.keys().copied().collect();
            Error::new(ErrorKind::Invalid, format!("no kind `{name}`; this node has {}", names.join(", ")))
        })
    }

    pub(crate) fn storage(&self, name: &str) -> Result<&Storage> {
        self.get(name)?.storage.as_ref().ok_or_else(|| {
            Error::new(
                ErrorKind::Invalid,
                format!("a {name} has no state of its own; just mint a ticket for it"),
            )
        })
    }

    /// What operators call a type.
    pub(crate) fn name_of(&self, type_name: &str) -> String {
        let kind = self.0.iter().find(|(_, kind)| kind.type_name == type_name);
        kind.map_or(type_name, |(name, _)| name).to_owned()
    }
}
