//! Whose a key is. Each tenant that it reaches puts an *owner* and a slash in front.
//!
//! | Owner | The call came |
//! |---|---|
//! | `D` | through the tenant's own grant D |
//! | `D+A+D` | through other tenants' grants too. The list has all of them, with their ancestors, in order. |
//! | Zeros in the place of the first D | through none of its own |
//!
//! A caller chooses only what follows her owner, and can take no grant out of it.

use std::collections::BTreeSet;

use grano_vat::turn;

use super::CallKey;
use crate::GrantId;

const DIGITS: usize = 32;
const NO_GRANT: u128 = 0;
/// A longer list is replaced by its hash.
const LONGEST_LIST: usize = 16;
/// No more of a key's owners are looked at.
const MOST_OWNERS: usize = 64;

struct Owner {
    grant: u128,
    list: Vec<u128>,
}

impl Owner {
    /// Takes the first owner off a key's text.
    fn take(text: &mut &str) -> Option<Owner> {
        let (front, rest) = text.split_once('/')?;
        let is_id =
            |id: &str| id.len() == DIGITS && id.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        let mut ids = front
            .splitn(1 + LONGEST_LIST, '+')
            .map(|id| u128::from_str_radix(id, 16).ok().filter(|_| is_id(id)));
        let owner = Owner { grant: ids.next()??, list: ids.collect::<Option<_>>()? };
        *text = rest;
        Some(owner)
    }

    fn of_guest(grant: u128, mut shares: BTreeSet<u128>) -> Owner {
        shares.extend(Some(grant).filter(|&it| it != NO_GRANT));
        if shares.len() <= LONGEST_LIST {
            return Owner { grant, list: Vec::from_iter(shares) };
        }
        let hash = blake3::hash(&Vec::from_iter(shares.into_iter().flat_map(u128::to_be_bytes)));
        Owner {
            grant,
            list: vec![u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))],
        }
    }

    fn listed(&self) -> String {
        self.list.iter().map(|id| format!("+{id:0DIGITS$x}")).collect()
    }

    fn front(&self) -> String {
        format!("{:0DIGITS$x}{}/", self.grant, self.listed())
    }
}

impl CallKey {
    /// Its owners, the latest first, and the rest.
    fn parts(&self) -> (Vec<Owner>, &str) {
        let mut rest = self.as_str();
        (std::iter::from_fn(|| Owner::take(&mut rest)).take(MOST_OWNERS).collect(), rest)
    }

    /// The host's own grant that it has come through.
    pub(crate) fn grant(&self) -> Option<GrantId> {
        GrantId::of_gate_tag(Owner::take(&mut self.as_str())?.grant)
    }

    /// What its receipt is filed under. Which of a guest's grants the host sees last depends on where the folders are.
    pub(crate) fn receipt_name(&self) -> String {
        let (owners, rest) = self.parts();
        let name = |it: &Owner| if it.list.is_empty() { it.front() } else { it.listed() + "/" };
        format!("{}:{rest}", String::from_iter(owners.iter().map(name)))
    }

    /// The same before version 0.5.0, when an owner was only a tenant's own grant. The second is for a key whose own
    /// text looks like an owner.
    pub(crate) fn former_receipt_names(&self) -> BTreeSet<String> {
        let ((owners, rest), front) = (self.parts(), |grant| Owner { grant, list: Vec::new() }.front());
        let mut grants = Vec::from_iter(owners.iter().map(|it| it.grant).filter(|&it| it != NO_GRANT));
        grants.dedup();
        let as_written = self.0.strip_prefix(&front(NO_GRANT)).unwrap_or(&self.0);
        [String::from_iter(grants.into_iter().map(front)) + rest, as_written.into()].into()
    }

    /// For an argument of the running method. An empty key stays empty, to be refused.
    pub(super) fn with_owner(self) -> Self {
        let (gates, grant) = (turn::gates(), crate::grant().map_or(NO_GRANT, GrantId::gate_tag));
        let (all, (owners, _)) = (gates.shares(), self.parts());
        // A forward brings the gates of a caller whom its facet has named already. A call of the facet's own does not.
        let is_passed = |id: &u128| *id == NO_GRANT || all.contains(id) || gates.shares_of(*id).is_some();
        let named = owners.iter().take_while(|it| is_passed(&it.grant) && it.list.iter().all(is_passed));
        let mut unnamed = all.clone();
        for owner in named.clone() {
            let accounted_for = gates.shares_of(owner.grant).into_iter().flatten().chain(&owner.list);
            accounted_for.for_each(|id| _ = unnamed.remove(id));
        }
        let own = BTreeSet::from_iter(gates.shares_of(grant).into_iter().flatten().copied());
        let owner = if !unnamed.is_subset(&own) {
            Owner::of_guest(grant, unnamed)
        } else if named.take(1).any(|latest| latest.grant == grant)
            || grant == NO_GRANT && (owners.is_empty() || turn::is_from_own_peer())
        {
            return self;
        } else {
            Owner { grant, list: Vec::new() }
        };
        let front = owner.front();
        if self.0.is_empty() || self.0.starts_with(&front) { self } else { Self(front + &self.0) }
    }
}
