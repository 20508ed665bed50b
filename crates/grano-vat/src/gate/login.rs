//! Logins as gates.
//!
//! A *login* is a membrane whose one parent is its *account*. It ends references as any gate does, but wherever a gate
//! is given a name that lasts, it has its account's.

use std::sync::Arc;

use grano_wire::{Error, Time};

use super::model::{Gate, GateSpec, Gates, Purpose};

/// Whom a login's gate stands for.
pub struct Account {
    /// The [tag](GateSpec::tag) of its parent.
    pub tag: u128,
    /// The user's name.
    pub label: String,
}

impl Gate {
    /// An open login. Its account's gate must be among the parents.
    pub fn login(spec: GateSpec, account: Account) -> Arc<Gate> {
        let mut gate = Gate::open(spec, None);
        gate.purpose = Some(Box::new(Purpose::Login(account)));
        Arc::new(gate)
    }

    /// Present in a login that this node made.
    pub fn account(&self) -> Option<&Account> {
        if let Purpose::Login(account) = self.purpose.as_deref()? { Some(account) } else { None }
    }

    /// The tag of the grant that is saved in its place.
    pub fn lasting_tag(&self) -> u128 {
        self.account().map_or(self.spec.tag, |account| account.tag)
    }

    /// Whether it is any node's login, or stands in for one.
    pub fn is_login(self: &Arc<Self>) -> bool {
        self.original().account().is_some() || self.held_as().is_some_and(|name| name.id.is_login())
    }
}

impl Gates {
    /// Those of its gates that are logins, with their ancestors.
    pub fn logins(&self) -> Gates {
        self.part(self.iter().filter(|gate| gate.is_login()))
    }

    /// Why an account may no longer be saved in place of one of its logins.
    pub fn login_failure(&self, now: Time) -> Option<Error> {
        self.logins().failure(now)
    }
}
