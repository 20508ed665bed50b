//! Whose a key is. Each tenant that it reaches puts an *owner* and a slash in front.
//!
//! | Owner | The call came |
//! |---|---|
//! | `D` | through the tenant's own grant D |
//! | `D+A+D` | through other grants too, as of a folder. The list has all of them, with their ancestors, in order. |
//! | Zeros in the place of the first D | through none of its own |
//!
//! A caller chooses only what follows her owner, and can take no grant out of it. Another node can add the grants that it
//! has learnt of. So a key whose owners rest on such a claim alone starts with a *mark*: [`CLAIMED`], and the
//! [route](grano_vat::Route) of that claim as its list.

use std::collections::BTreeSet;

use grano_vat::{Gates, turn};

use super::CallKey;
use crate::GrantId;

const DIGITS: usize = 32;
const NO_GRANT: u128 = 0;
const CLAIMED: u128 = u128::MAX;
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

    fn of(grant: u128) -> Owner {
        Owner { grant, list: Vec::new() }
    }

    fn of_guest(grant: u128, shares: BTreeSet<u128>) -> Owner {
        if shares.len() <= LONGEST_LIST {
            return Owner { grant, list: Vec::from_iter(shares) };
        }
        Owner { grant, list: vec![hash_of(shares)] }
    }

    fn listed(&self) -> String {
        self.list.iter().map(|id| format!("+{id:0DIGITS$x}")).collect()
    }

    fn front(&self) -> String {
        format!("{:0DIGITS$x}{}/", self.grant, self.listed())
    }
}

fn hash_of(ids: impl IntoIterator<Item = u128>) -> u128 {
    let hash = blake3::hash(&Vec::from_iter(ids.into_iter().flat_map(u128::to_be_bytes)));
    u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))
}

impl CallKey {
    /// Its owners, the latest first, and the rest.
    fn parts(&self) -> (Vec<Owner>, &str) {
        let mut rest = self.as_str();
        (std::iter::from_fn(|| Owner::take(&mut rest)).take(MOST_OWNERS).collect(), rest)
    }

    /// The host's own grant that it has come through.
    pub(crate) fn grant(&self) -> Option<GrantId> {
        GrantId::of_gate_tag(Owner::take(&mut self.as_str())?.grant).filter(|_| !self.is_claimed())
    }

    /// Whether its owner rests on another node's claim.
    pub(crate) fn is_claimed(&self) -> bool {
        self.marked().is_some()
    }

    /// The route in its mark, and the rest.
    fn marked(&self) -> Option<(u128, &str)> {
        let mut rest = self.as_str();
        match Owner::take(&mut rest)? {
            Owner { grant: CLAIMED, list } if list.len() == 1 => Some((list[0], rest)),
            _ => None,
        }
    }

    fn unclaimed(&self) -> Self {
        Self::new(self.marked().map_or(self.as_str(), |(_, rest)| rest))
    }

    /// What it would be filed under with no claim, if it has an owner. A folder's move can change its mark, but not this.
    pub(crate) fn unclaimed_receipt_name(&self) -> Option<String> {
        Owner::take(&mut self.as_str()).map(|_| self.unclaimed().receipt_name())
    }

    /// What its receipt is filed under. Which of a guest's grants the host sees last depends on where the folders are.
    pub(crate) fn receipt_name(&self) -> String {
        let (owners, rest) = self.parts();
        let name = |it: &Owner| {
            if it.list.is_empty() || it.grant == CLAIMED { it.front() } else { it.listed() + "/" }
        };
        format!("{}:{rest}", String::from_iter(owners.iter().map(name)))
    }

    /// If a facet has passed this text on as a guest's key: its lasting name, and the text before version 0.5.0.
    pub(crate) fn spellings(text: &[u8]) -> Option<[String; 2]> {
        let is_owned = matches!(text.get(DIGITS), Some(b'+' | b'/'));
        let key = Self::new(str::from_utf8(is_owned.then_some(text)?).ok()?);
        if let Some((_, rest)) = key.marked().filter(|_| !key.unclaimed().is_claimed()) {
            return Self::spellings(rest.as_bytes()).or_else(|| Some([rest.into(), rest.into()]));
        }
        let (owners, rest) = key.parts();
        owners.iter().find(|it| !it.list.is_empty() || it.grant == NO_GRANT)?;
        let mut grants = Vec::from_iter(owners.iter().map(|it| it.grant).filter(|&it| it != NO_GRANT));
        grants.dedup();
        Some([
            key.receipt_name(),
            String::from_iter(grants.into_iter().map(|it| Owner::of(it).front())) + rest,
        ])
    }

    /// What it may have been filed under before version 0.5.0, when an owner was only the last of a tenant's own grants.
    pub(crate) fn former_receipt_names(&self) -> BTreeSet<String> {
        // Its own text may look like an owner.
        let as_written = self.0.strip_prefix(&Owner::of(NO_GRANT).front()).unwrap_or(&self.0);
        [self.unclaimed().former_name(crate::grant().or(self.grant())), as_written.into()].into()
    }

    /// The same, had a guest's folders been on other nodes then. Such a receipt may as well be another holder's.
    pub(crate) fn doubtful_receipt_names(&self) -> BTreeSet<String> {
        let key = self.unclaimed();
        if key == *self && Owner::take(&mut self.as_str()).is_none_or(|it| it.list.is_empty()) {
            return BTreeSet::new();
        }
        let (gates, host) = (turn::gates(), turn::peer().map(|it| it.key()));
        let own = gates.iter().map(|gate| gate.spec()).filter(|it| it.tag != NO_GRANT && it.host == host);
        own.map(|it| key.former_name(GrantId::of_gate_tag(it.tag))).collect()
    }

    fn former_name(&self, latest: Option<GrantId>) -> String {
        let (owners, rest) = self.parts();
        let earlier = owners.iter().skip(1).map(|it| it.grant).filter(|&it| it != NO_GRANT);
        let mut grants = Vec::from_iter(latest.map(GrantId::gate_tag).into_iter().chain(earlier));
        grants.dedup();
        String::from_iter(grants.into_iter().map(|it| Owner::of(it).front())) + rest
    }

    /// For an argument of the running method. An empty key stays empty, to be refused.
    pub(super) fn with_owner(self) -> Self {
        let gates = turn::gates();
        let own = gates.telling_route().filter(|_| !self.0.is_empty()).map(|route| u128::from(route.0));
        let route = match (self.marked().map(|(route, _)| route), own) {
            (None, None) => return self.owned_by(&gates),
            (None, Some(route)) => route,
            (Some(earlier), _) if own.map_or_else(turn::is_from_own_peer, |it| it == earlier) => earlier,
            // A facet's callers stay apart, and nobody gets another's mark by spelling it.
            (Some(earlier), _) => hash_of([earlier].into_iter().chain(own)),
        };
        Self(Owner { grant: CLAIMED, list: vec![route] }.front() + &self.unclaimed().owned_by(&gates).0)
    }

    /// The order of the gates, and so [`grant`](crate::grant), depends on which tenants share a node. Their set does not.
    fn owned_by(self, gates: &Gates) -> Self {
        let (host, (owners, _)) = (turn::peer().map(|it| it.key()), self.parts());
        let own = || gates.iter().map(|gate| gate.spec()).filter(|it| it.tag != NO_GRANT && it.host == host);
        let first_contacts =
            gates.innermost().into_iter().map(|gate| gate.spec()).filter(|it| !it.is_membrane);
        let mut unnamed = gates.shares();
        unnamed.extend(first_contacts.filter(|it| it.tag != NO_GRANT && it.host == host).map(|it| it.tag));

        // A forward brings the gates of a caller whom its facet has named already. A call of the facet's own does not.
        let (all, is_trusted) = (unnamed.clone(), turn::is_from_own_peer());
        let is_passed = |id: &u128| *id == NO_GRANT || all.contains(id) || gates.shares_of(*id).is_some();
        if is_trusted || owners.first().is_some_and(|latest| own().all(|it| it.tag != latest.grant)) {
            for owner in owners.iter().take_while(|it| is_passed(&it.grant) && it.list.iter().all(is_passed))
            {
                let ancestors = gates.shares_of(owner.grant).into_iter().flatten();
                ancestors.chain([&owner.grant]).chain(&owner.list).for_each(|id| _ = unnamed.remove(id));
            }
        }

        let accounts_for_all = |grant: &u128| {
            unnamed
                .is_subset(&gates.shares_of(*grant).into_iter().flatten().chain([grant]).copied().collect())
        };
        let owner = match own().map(|it| it.tag).find(|it| unnamed.contains(it)).filter(accounts_for_all) {
            Some(grant) => Owner::of(grant),
            None if !unnamed.is_empty() => {
                Owner::of_guest(crate::grant().map_or(NO_GRANT, GrantId::gate_tag), unnamed)
            }
            None if owners.is_empty() || is_trusted => return self,
            None => Owner::of(NO_GRANT),
        };
        let front = owner.front();
        if self.0.is_empty() || self.0.starts_with(&front) { self } else { Self(front + &self.0) }
    }
}
