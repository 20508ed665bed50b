//! How far inside a hint may lead. Strangers choose hints, and must not have this node knock on doors that they cannot
//! reach themselves.

use crate::shared::directory::MAX_HINTS;

/// The innermost kind of address that somebody has shown access to, by connecting from one or answering at one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// The internet.
    #[default]
    Public,
    /// This node's own networks too.
    Private,
    /// Its machine too. The hints of its own program and operator have this.
    Loopback,
}

/// For each of a link's hints in turn, the most that any of its givers has.
#[derive(Clone, Copy, Default)]
pub struct Reaches(pub [Reach; MAX_HINTS]);

impl Reaches {
    pub fn of(&self, hints: &str, hint: &str) -> Reach {
        hints.split_whitespace().zip(self.0).find(|(it, _)| *it == hint).map(|it| it.1).unwrap_or_default()
    }

    /// Those of `merged`, once somebody with `reach` has added `new` to `old`.
    pub fn merge(&self, old: &str, (new, reach): (&str, Reach), merged: &[&str]) -> Self {
        let mut reaches = Self::default();
        for (slot, hint) in reaches.0.iter_mut().zip(merged) {
            let is_given = new.split_whitespace().any(|it| it == *hint);
            *slot = self.of(old, hint).max(if is_given { reach } else { Reach::Public });
        }
        reaches
    }
}
