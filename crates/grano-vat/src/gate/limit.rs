//! Roles and expiries as gates.
//!
//! A *limit* is a membrane gate that is a plain value: it has no maker, hold or lease, and nobody closes it. So it
//! spreads to whatever comes out of its reference as any share does, and crosses to another node with no round trip.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use grano_proto::Tab;
use grano_proto::rules::Rule;
use grano_wire::{Limit, Role, Time};
use grano_proto::dep::Mutex;

use super::model::{Gate, GateSpec, Gates, Purpose};
use crate::cap::Servant;
use crate::vat::Vat;
use crate::{Error, ErrorKind, Result};

/// About what a limit's gate takes, with its place among the roles.
const LIMIT_BYTES: usize = 640;

/// A gate's limit, and whatever must be dropped with it.
pub(crate) struct Limiting(Limit, #[expect(dead_code)] Box<dyn Send + Sync>);

/// One gate for each role that is in use, so that equal narrowings of an object are one export.
#[derive(Default)]
pub(crate) struct RoleGates(Mutex<BTreeMap<Role, Weak<Gate>>>);

impl Gate {
    fn of_limit(limit: Limit, keepsake: impl Send + Sync + 'static) -> Arc<Gate> {
        let expires = if let Limit::Until(end) = limit { Some(end) } else { None };
        let mut gate = Gate::open(GateSpec { is_membrane: true, expires, ..GateSpec::default() }, None);
        gate.purpose = Some(Box::new(Purpose::Limit(Limiting(limit, Box::new(keepsake)))));
        Arc::new(gate)
    }

    /// The role or expiry that it is, if it is one.
    #[inline]
    pub fn limit(&self) -> Option<&Limit> {
        if let Purpose::Limit(limiting) = self.purpose.as_deref()? { Some(&limiting.0) } else { None }
    }

    /// The role that it is, if it is one.
    #[inline]
    pub fn role(&self) -> Option<&Role> {
        if let Limit::Role(role) = self.limit()? { Some(role) } else { None }
    }
}

impl Vat {
    fn role_gate(self: &Arc<Self>, role: Role, tab: Option<&Tab>) -> Arc<Gate> {
        let mut gates = self.role_gates.0.lock();
        gates.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            let listing = scopeguard::guard(Arc::downgrade(self), move |vat: Weak<Vat>| {
                let Some(vat) = vat.upgrade() else { return };
                let mut gates = vat.role_gates.0.lock();
                // Another may have taken its place already.
                if gates.get(&role).is_some_and(|gate| gate.strong_count() == 0) {
                    gates.remove(&role);
                }
            });
            let gate = Gate::of_limit(Limit::Role(role), (listing, tab.map(|it| it.charge(LIMIT_BYTES))));
            gates.insert(role, Arc::downgrade(&gate));
            gate
        })
    }
}

impl Gates {
    /// Whether any of its gates is a role.
    #[inline]
    pub fn has_role(&self) -> bool {
        self.row().is_some_and(|row| row.roles > 0)
    }

    /// The roles that must all allow a method.
    pub fn roles(&self) -> impl Iterator<Item = &Role> {
        self.iter().filter_map(|gate| gate.role()).take(self.row().map_or(0, |row| row.roles.into()))
    }

    fn until(&self) -> Option<Time> {
        let end = |gate: &Arc<Gate>| if let Limit::Until(end) = gate.limit()? { Some(*end) } else { None };
        self.iter().filter_map(end).min()
    }

    /// Its roles in the order of their names, and then its earliest expiry. Those of ancestors count.
    pub fn limits(&self) -> Vec<Limit> {
        let mut roles = Vec::from_iter(self.roles().copied());
        roles.sort_unstable();
        roles.dedup();
        roles.into_iter().map(Limit::Role).chain(self.until().map(Limit::Until)).collect()
    }

    /// This set under `limits` too.
    pub fn limited(&self, limits: &[Limit], vat: &Arc<Vat>) -> Result<Gates> {
        self.union(&self.gates_for(limits, Some(vat), None)?)
    }

    /// Gates for `limits`, less an expiry that would not narrow this set. `tab` pays if another node has asked.
    pub(crate) fn gates_for(
        &self,
        limits: &[Limit],
        vat: Option<&Arc<Vat>>,
        tab: Option<&Tab>,
    ) -> Result<Gates> {
        limits.iter().try_fold(Gates::default(), |added, &limit| match (limit, vat) {
            (Limit::Until(end), _) if self.until().is_some_and(|it| it <= end) => Ok(added),
            (Limit::Role(role), Some(vat)) => added.with(&vat.role_gate(role, tab)),
            _ => added.with(&Gate::of_limit(limit, tab.map(|it| it.charge(LIMIT_BYTES)))),
        })
    }

    /// Fails unless each of its roles allows this method.
    pub fn check_roles(&self, kind: &str, method: &str, allows: impl Fn(&str) -> bool) -> Result<()> {
        let checked = if Rule::CheckEveryRole.holds() { usize::MAX } else { 1 };
        self.roles().take(checked).find(|role| !allows(role.as_str())).map_or(Ok(()), |role| {
            Err(Error::new(
                ErrorKind::Invalid,
                format_args!("the role {role:?} does not allow {kind}.{method}"),
            ))
        })
    }

    #[inline(never)]
    pub(crate) fn check_roles_at(&self, servant: &dyn Servant, method: &str) -> Result<()> {
        self.check_roles(servant.type_name(), method, |role| servant.allows(method, role))
    }
}
