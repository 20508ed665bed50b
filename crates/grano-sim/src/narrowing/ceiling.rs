//! The most that a reference may do, worked out from how its holder came by it.

use std::time::Duration;

/// The last is misspelt, so no object has declared it.
pub const ROLES: [&str; 4] = ["viewer", "editor", "auditor", "veiwer"];

/// The methods that roles tell apart, each with the roles that allow it. Every role allows the others.
pub const GUARDED: [(&str, &[&str]); 4] = [
    ("read", &["viewer", "editor"]),
    ("write", &["editor"]),
    ("audit", &["auditor", "editor"]),
    ("delete", &[]),
];

pub fn allows(method: &str, role: &str) -> bool {
    GUARDED.iter().find(|(name, _)| *name == method).is_none_or(|(_, roles)| roles.contains(&role))
}

/// What an expiry may lose on its way: one delay for each node that it has passed.
const EARLY: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
pub struct Ceiling {
    /// One bit for each of [`ROLES`].
    roles: u8,
    /// In true time: it has surely not expired before the first, and surely has by the second.
    ends: (Duration, Duration),
    /// It may do all that too, unless a fault comes between.
    pub is_exact: bool,
}

impl Ceiling {
    pub const ALL: Ceiling = Ceiling { roles: 0, ends: (Duration::MAX, Duration::MAX), is_exact: true };

    pub fn narrowed(self, role: usize) -> Ceiling {
        Ceiling { roles: self.roles | 1 << role, ..self }
    }

    pub fn expiring(self, now: Duration, lifetime: Duration) -> Ceiling {
        let first = (now + lifetime.mul_f64(0.99)).saturating_sub(EARLY);
        let last = now + lifetime.mul_f64(1.01) + Duration::from_millis(1);
        Ceiling { ends: (self.ends.0.min(first), self.ends.1.min(last)), ..self }
    }

    pub fn at_most(self) -> Ceiling {
        Ceiling { is_exact: false, ..self }
    }

    /// An object that is given back what it handed out regains that with no expiry. But no holder's role comes off.
    pub fn given_back(self) -> Ceiling {
        Ceiling { roles: self.roles, ..Ceiling::ALL.at_most() }
    }

    pub fn allows(&self, method: &str) -> bool {
        ROLES.iter().enumerate().all(|(bit, role)| self.roles & 1 << bit == 0 || allows(method, role))
    }

    pub fn may_last_until(&self, time: Duration) -> bool {
        time <= self.ends.1
    }

    pub fn must_last_until(&self, time: Duration) -> bool {
        self.is_exact && time < self.ends.0
    }
}
