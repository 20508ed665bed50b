//! What the manual says of each grant, with no notion of nodes.
//!
//! Where the manual leaves a choice, the model keeps every state that a grant may be in.

use std::collections::{BTreeMap, BTreeSet};

pub type TenantId = usize;
pub type GrantId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Open,
    /// By its host's latest restore.
    Closed,
    /// Only its name reopens it.
    LeftClosed,
    Gone,
}

/// A ticket's, or the hidden one of a saved reference.
pub struct Grant {
    pub host: TenantId,
    pub parents: Vec<GrantId>,
    /// It is hidden, and is closed only through a parent of its own host's.
    follows: bool,
}

/// All that a backup has of one tenant.
#[derive(Clone, Debug)]
pub struct Records {
    pub edits: u32,
    /// The references in its drawer.
    pub saved: BTreeSet<GrantId>,
    grants: BTreeMap<GrantId, BTreeSet<State>>,
    /// Whether a grant has been minted or reopened since its latest restore.
    is_decided: BTreeSet<bool>,
    /// That restore, if it was of a whole node and the tenant has not moved since.
    shared_restore: Option<usize>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Works,
    Refused,
    /// It was cut off for a while, so it may have been deleted.
    WorksOrRefused,
    /// A tenant that it depends on is lost, so perhaps nobody can refuse it.
    Fails,
}

#[derive(Default)]
pub struct Model {
    pub grants: Vec<Grant>,
    pub living: BTreeMap<TenantId, Records>,
    /// Those whose removal no loss can have erased.
    removed: BTreeSet<TenantId>,
    /// A backup may bring their removal back.
    pub once_removed: BTreeSet<TenantId>,
}

impl Records {
    pub fn note_move(&mut self) {
        self.shared_restore = None;
    }

    fn change(&mut self, grant: GrantId, next: impl Fn(State) -> State) {
        self.grants.entry(grant).and_modify(|states| *states = states.iter().copied().map(next).collect());
    }
}

impl Model {
    pub fn add(&mut self, tenant: TenantId) {
        let (saved, grants) = Default::default();
        let records = Records { edits: 0, saved, grants, is_decided: [true].into(), shared_restore: None };
        self.living.insert(tenant, records);
    }

    pub fn records(&mut self, tenant: TenantId) -> &mut Records {
        self.living.get_mut(&tenant).expect("it lives")
    }

    pub fn mint(&mut self, host: TenantId, parents: Vec<GrantId>, is_hidden: bool) -> GrantId {
        let follows = is_hidden && parents.iter().any(|&parent| self.grants[parent].host == host);
        let id = self.grants.len();
        self.grants.push(Grant { host, parents, follows });
        self.records(host).grants.insert(id, [State::Open].into());
        self.decide(host, !is_hidden);
        id
    }

    fn decide(&mut self, tenant: TenantId, is_certain: bool) {
        let restore = self.living[&tenant].shared_restore;
        for (_, records) in self
            .living
            .iter_mut()
            .filter(|(id, it)| **id == tenant || restore.is_some() && it.shared_restore == restore)
        {
            records.is_decided.retain(|_| !is_certain);
            records.is_decided.insert(true);
        }
    }

    pub fn revoke(&mut self, grant: GrantId) {
        self.records(self.grants[grant].host).change(grant, |_| State::Gone);
        self.sweep();
    }

    pub fn reopen(&mut self, grant: GrantId) {
        let (host, states) = (self.grants[grant].host, self.states(grant));
        self.records(host).change(grant, |state| if state == State::Gone { state } else { State::Open });
        self.decide(host, states.is_subset(&[State::Closed, State::LeftClosed].into()));
    }

    pub fn reopen_all(&mut self, tenant: TenantId) {
        let records = self.records(tenant);
        let is_certain = records.grants.values().any(|states| states.iter().eq([&State::Closed]));
        for grant in Vec::from_iter(records.grants.keys().copied()) {
            records.change(grant, |state| if state == State::Closed { State::Open } else { state });
        }
        self.decide(tenant, is_certain);
    }

    /// As one of all the tenants of its node.
    pub fn reopen_with_neighbours(&mut self, tenant: TenantId) {
        let before = self.living[&tenant].clone();
        if before.shared_restore.is_some() || before.is_decided.contains(&false) {
            self.reopen_all(tenant);
        }
        if before.shared_restore.is_none() && before.is_decided.contains(&true) {
            self.records(tenant).grants.iter_mut().for_each(|(id, states)| states.extend(&before.grants[id]));
        }
    }

    pub fn remove(&mut self, tenant: TenantId) {
        self.living.remove(&tenant);
        self.removed.insert(tenant);
        self.once_removed.insert(tenant);
        self.sweep();
    }

    /// A ledger is lost with these tenants, and with whatever removals it had.
    pub fn lose(&mut self, tenants: &[TenantId]) {
        self.living.retain(|tenant, _| !tenants.contains(tenant));
        self.removed.clear();
        self.sweep();
    }

    pub fn restore(&mut self, tenant: TenantId, mut records: Records, shared_restore: Option<usize>) {
        for (_, states) in records.grants.iter_mut().filter(|(id, _)| !self.grants[**id].follows) {
            let close = |state| {
                records.is_decided.iter().map(move |&is_decided| match state {
                    State::Open => State::Closed,
                    State::Closed if is_decided => State::LeftClosed,
                    _ => state,
                })
            };
            *states = states.iter().copied().flat_map(close).collect();
        }
        self.removed.remove(&tenant);
        self.living.insert(tenant, Records { is_decided: [false].into(), shared_restore, ..records });
        self.sweep();
    }

    /// A grant whose parent has ended may be deleted at any time, and then no restore of that parent brings it back.
    fn sweep(&mut self) {
        for id in 0..self.grants.len() {
            let Grant { host, parents, .. } = &self.grants[id];
            if parents.iter().any(|&parent| self.may_have_ended(parent))
                && let Some(states) = self.living.get_mut(host).and_then(|it| it.grants.get_mut(&id))
            {
                states.insert(State::Gone);
            }
        }
    }

    fn may_have_ended(&self, grant: GrantId) -> bool {
        self.line(grant).into_iter().any(|it| match self.grants[it].host {
            host if self.living.contains_key(&host) => self.states(it).contains(&State::Gone),
            host => self.once_removed.contains(&host),
        })
    }

    fn states(&self, grant: GrantId) -> BTreeSet<State> {
        let records = self.living.get(&self.grants[grant].host);
        records.and_then(|it| it.grants.get(&grant).cloned()).unwrap_or([State::Gone].into())
    }

    /// It and its ancestors.
    fn line(&self, grant: GrantId) -> BTreeSet<GrantId> {
        self.grants[grant].parents.iter().flat_map(|&parent| self.line(parent)).chain([grant]).collect()
    }

    pub fn verdict(&self, grant: GrantId) -> Verdict {
        let line = self.line(grant);
        let is_lost = |host| !self.living.contains_key(host) && !self.removed.contains(host);
        if line.iter().any(|&it| is_lost(&self.grants[it].host)) {
            Verdict::Fails
        } else if line.iter().any(|&it| !self.states(it).contains(&State::Open)) {
            Verdict::Refused
        } else if line.iter().all(|&it| self.states(it).len() == 1) {
            Verdict::Works
        } else {
            Verdict::WorksOrRefused
        }
    }

    pub fn explain(&self, grant: GrantId) -> String {
        let describe =
            |it: GrantId| format!("grant {it} of tenant {} is {:?}", self.grants[it].host, self.states(it));
        Vec::from_iter(self.line(grant).into_iter().rev().map(describe)).join(", ")
    }
}
