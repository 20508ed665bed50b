//! How far inside a hint may lead. Strangers choose hints, and must not have this node knock on doors that they cannot
//! reach themselves.

use grano_wire::Contact;

use crate::shared::directory::MAX_HINTS;

/// The innermost kind of address that somebody has shown access to, by connecting from one or answering at one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reach {
    /// The internet.
    #[default]
    Public,
    /// This node's own networks too.
    Private,
    /// Its machine too. The hints of its own program and operator have this.
    Loopback,
}

/// Among a contact's hints, each stands for no address. It says that the others lead no further inside than that.
///
/// So the limit goes wherever the contact does, into records too. A stranger who adds one limits only herself.
const MARKS: [(Reach, &str); 2] = [(Reach::Public, "reach/public"), (Reach::Private, "reach/private")];

impl Reach {
    /// A contact that somebody with this reach has named.
    pub fn confine(self, contact: &Contact) -> Contact {
        let (earlier, hints) = Reach::of_contact(contact);
        let mark = MARKS.iter().filter(|it| it.0 == self.min(earlier) && !contact.hints.is_empty());
        Contact { key: contact.key, hints: hints.chain(mark.map(|it| it.1)).map(String::from).collect() }
    }

    /// How far inside its hints may lead, and those hints.
    pub fn of_contact(contact: &Contact) -> (Reach, impl Iterator<Item = &str>) {
        let marked = |hint: &str| MARKS.iter().find(|it| it.1 == hint).map(|it| it.0);
        let hints = || contact.hints.iter().map(String::as_str);
        let reach = hints().filter_map(marked).min().unwrap_or(Reach::Loopback);
        (reach, hints().filter(move |hint| marked(hint).is_none()))
    }

    /// Whether dialling `one` tries all that dialling `other` would.
    pub fn covers(one: &Contact, other: &Contact) -> bool {
        let ((reach, hints), (others_reach, others)) = (Reach::of_contact(one), Reach::of_contact(other));
        one.key == other.key && reach >= others_reach && hints.eq(others)
    }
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
