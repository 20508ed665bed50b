//! Roles and expiries as gates.
//!
//! A *limit* is a membrane gate that is a plain value: it has no maker, hold or lease, and nobody closes it. So it
//! spreads to whatever comes out of its reference as any share does, and crosses to another node with no round trip.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, UNIX_EPOCH};

use grano_proto::Tab;
use grano_proto::rules::Rule;
use grano_wire::{Limit, Role, Time};
use parking_lot::Mutex;

use super::model::{Gate, GateSpec, Gates, Purpose};
use crate::cap::Servant;
use crate::vat::Vat;
use crate::{Error, ErrorKind, Result};

/// About what a limit's gate takes, with its place among the roles.
const LIMIT_BYTES: usize = 704;

/// A gate's limit, and whatever must be dropped with it.
pub(crate) struct Limiting {
    limit: Limit,
    _charge: Box<dyn Send + Sync>,
    listing: OnceLock<Listing>,
    /// See [`Gates::note_neighbours_crossing`].
    ties_neighbours: AtomicBool,
}

/// An expiry as records hold it. It is made once for its gate, and only copied after that.
///
/// So all that was behind one expiry is behind one gate again after a restart or a move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LastingExpiry {
    /// Milliseconds since 1970.
    pub date: u64,
    /// Tells it from others of that date.
    pub id: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Name {
    Role(Role),
    Expiry(LastingExpiry),
}

/// One gate for each role that is in use, so that equal narrowings of an object are one export, and one for each
/// lasting expiry.
#[derive(Default)]
pub(crate) struct LimitGates(Mutex<BTreeMap<Name, Weak<Gate>>>);

/// A gate's place among those, with what gives that up.
struct Listing(Name, #[expect(dead_code)] Box<dyn Send + Sync>);

impl Listing {
    fn new(name: Name, vat: &Arc<Vat>) -> Self {
        let unlist = scopeguard::guard(Arc::downgrade(vat), move |vat: Weak<Vat>| {
            let Some(vat) = vat.upgrade() else { return };
            let mut gates = vat.limit_gates.0.lock();
            // Another may have taken its place already.
            if gates.get(&name).is_some_and(|gate| gate.strong_count() == 0) {
                gates.remove(&name);
            }
        });
        Self(name, Box::new(unlist))
    }
}

impl Gate {
    fn of_limit(limit: Limit, tab: Option<&Tab>, listing: OnceLock<Listing>) -> Arc<Gate> {
        let expires = if let Limit::Until(end) = limit { Some(end) } else { None };
        let mut gate = Gate::open(GateSpec { is_membrane: true, expires, ..GateSpec::default() }, None);
        let _charge = Box::new(tab.map(|it| it.charge(LIMIT_BYTES)));
        gate.purpose = Some(Box::new(Purpose::Limit(Limiting {
            limit,
            _charge,
            listing,
            ties_neighbours: false.into(),
        })));
        Arc::new(gate)
    }

    #[inline]
    fn limiting(&self) -> Option<&Limiting> {
        if let Purpose::Limit(limiting) = self.purpose.as_deref()? { Some(limiting) } else { None }
    }

    /// The role or expiry that it is, if it is one.
    #[inline]
    pub fn limit(&self) -> Option<&Limit> {
        Some(&self.limiting()?.limit)
    }

    /// The role that it is, if it is one.
    #[inline]
    pub fn role(&self) -> Option<&Role> {
        if let Limit::Role(role) = self.limit()? { Some(role) } else { None }
    }
}

impl Vat {
    /// The gate of this name, or else a new one for `limit`.
    fn limit_gate(self: &Arc<Self>, name: Name, limit: Limit, tab: Option<&Tab>) -> Arc<Gate> {
        // Before the lock, which the gate's end takes.
        let known;
        let mut gates = self.limit_gates.0.lock();
        known = gates.get(&name).and_then(Weak::upgrade);
        match &known {
            // The wall clock may have been put back since it expired.
            Some(gate) if gate.role().is_some() || !gate.has_expired(self.now()) => gate.clone(),
            _ => {
                let gate = Gate::of_limit(limit, tab, Listing::new(name, self).into());
                gates.insert(name, Arc::downgrade(&gate));
                gate
            }
        }
    }

    /// `None` unless the gate is an expiry.
    fn lasting_expiry(self: &Arc<Self>, gate: &Arc<Gate>) -> Option<LastingExpiry> {
        let Limiting { limit: Limit::Until(end), listing, .. } = gate.limiting()? else { return None };
        let Listing(name, _) = listing.get_or_init(|| {
            // In this order, so that a thread which is held up can only make it earlier.
            let today = self.date().duration_since(UNIX_EPOCH).unwrap_or_default();
            let date = (today + (*end - self.now())).as_millis().try_into().unwrap_or(u64::MAX);
            let name = Name::Expiry(LastingExpiry { date, id: self.env.random() });
            self.limit_gates.0.lock().insert(name, Arc::downgrade(gate));
            Listing::new(name, self)
        });
        if let Name::Expiry(expiry) = name { Some(*expiry) } else { None }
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

    fn expiries(&self) -> impl Iterator<Item = &Limiting> {
        self.iter().filter(|gate| gate.role().is_none()).filter_map(|gate| gate.limiting())
    }

    /// Another tenant's object has gone out through this membrane, and only this node can tell when it comes back.
    /// A grant would end that reference if the two were parted. Mere limits do not, so they must not follow such a move.
    pub(crate) fn note_neighbours_crossing(&self) {
        if self.iter().all(|gate| gate.limit().is_some()) {
            self.expiries().for_each(|it| it.ties_neighbours.store(true, SeqCst));
        }
    }

    pub(crate) fn ties_neighbours(&self) -> bool {
        self.expiries().any(|it| it.ties_neighbours.load(SeqCst))
    }

    /// Its earliest expiry, for a record.
    pub fn lasting_expiry(&self, vat: &Arc<Vat>) -> Option<LastingExpiry> {
        self.iter().filter_map(|gate| vat.lasting_expiry(gate)).min()
    }

    /// This set under such an expiry too, or `None` once its date has come.
    pub fn expiring(&self, expiry: LastingExpiry, vat: &Arc<Vat>) -> Option<Result<Gates>> {
        let (now, date) = (vat.now(), UNIX_EPOCH + Duration::from_millis(expiry.date));
        let limit = Limit::Until(now + date.duration_since(vat.date()).ok()?);
        Some(self.with(&vat.limit_gate(Name::Expiry(expiry), limit, None)))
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
            (Limit::Role(role), Some(vat)) => added.with(&vat.limit_gate(Name::Role(role), limit, tab)),
            _ => added.with(&Gate::of_limit(limit, tab, OnceLock::new())),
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
