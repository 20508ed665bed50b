//! Finds the saved objects that this program cannot load, before anybody asks for them.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use grano_vat::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::kinds::Kind;
use crate::durable::posts::fitness::{self, Unfit};
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::versions::orphans;
use crate::durable::{Durable, ledger_error};

/// How long the check runs at full speed, and counts as pending.
const FIRST_LOOK: Duration = Duration::from_secs(2);

/// After that it rests this many times as long as it works.
const REST: u32 = 4;

/// How often it looks whether a post that it has reported is gone.
const LOOK_AGAIN: Duration = Duration::from_secs(1);

/// A type that fails usually fails throughout, so only this many of a peer's are reported.
pub(in crate::durable) const FAILURES_PER_TYPE: usize = 10;

/// What a node knows about saved objects that it cannot load. See [`Node::load_check`](crate::Node::load_check).
#[derive(Clone, Debug, Default)]
pub struct LoadCheck {
    /// The node has only just begun to serve a ledger, and is taking a first look. That lasts about 2 s at most.
    /// Or else the ten failures of a type have been dealt with, and it is checking the rest of that type.
    /// It is also set during the trial of a migration.
    pub is_pending: bool,
    /// Up to ten objects of each type for each peer. One leaves the list once it loads or is deleted.
    /// Up to ten more have stored alarms or fallbacks that this program cannot read.
    pub failures: Vec<LoadFailure>,
}

/// A saved object that this program cannot load.
#[derive(Clone, Debug)]
pub struct LoadFailure {
    /// The name of its peer.
    pub peer: String,
    /// Its type and key.
    pub object: ObjectName,
    /// What went wrong.
    pub error: Error,
}

impl Durable {
    pub fn load_check(&self) -> LoadCheck {
        let mut check = LoadCheck::default();
        for term in self.groups.values().filter_map(|group| group.leased()) {
            let Findings { had_first_look, failures, suspicion, .. } = &term.findings;
            let failures = failures.lock();
            let expects_more = Arc::strong_count(suspicion) > 1 && failures.values().all(Vec::is_empty);
            check.is_pending |= expects_more || !had_first_look.load(SeqCst);
            check.failures.extend(failures.values().flatten().cloned());
            check.failures.extend(term.findings.unfit_posts.lock().values().flatten().cloned());
        }
        check.failures.sort_by_cached_key(|failure| (failure.peer.clone(), failure.object.to_string()));
        check
    }
}

#[derive(Default)]
pub(in crate::durable) struct Findings {
    had_first_look: AtomicBool,
    failures: Mutex<HashMap<Space, Vec<LoadFailure>>>,
    unfit_posts: Mutex<HashMap<Space, Vec<LoadFailure>>>,
    shrunk: Notify,
    /// Shared by each unfinished walk that has had to stop for its failures, and each trial that has yet to pass.
    suspicion: Arc<()>,
}

impl Findings {
    /// While this lasts, finding nothing does not count as passing.
    pub fn suspect(&self) -> Arc<()> {
        self.suspicion.clone()
    }

    pub fn forget(&self, space: Space) {
        self.failures.lock().remove(&space);
        self.unfit_posts.lock().remove(&space);
        self.shrunk.notify_one();
    }

    fn has_enough(&self, space: Space, type_name: &str) -> bool {
        let failures = self.failures.lock();
        let of_the_type =
            failures.get(&space).into_iter().flatten().filter(|it| it.object.type_name == type_name);
        of_the_type.count() >= FAILURES_PER_TYPE
    }
}

impl LeaderTerm {
    /// Records how a load went.
    pub fn note_load(&self, tenant: &Tenant, name: &ObjectName, error: Option<&Error>) {
        let is_the_objects_fault =
            |error: &&Error| error.kind() != ErrorKind::Refused && !self.is_ended() && tenant.peer().is_ok();
        let has_enough = self.findings.has_enough(tenant.space, &name.type_name);
        let mut failures = self.findings.failures.lock();
        let Some(error) = error.filter(is_the_objects_fault) else {
            if let Some(known) = failures.get_mut(&tenant.space)
                && known.extract_if(.., |it| it.object == *name).count() > 0
            {
                self.findings.shrunk.notify_one();
            }
            return;
        };
        let known = failures.entry(tenant.space).or_default();
        if !has_enough && known.iter().all(|it| it.object != *name) {
            tracing::error!(peer = tenant.name, object = %name, error = ?error.message(), "cannot load a saved object");
            known.push(LoadFailure { peer: tenant.name.clone(), object: name.clone(), error: error.clone() });
        }
    }
}

/// A walk through one peer's objects of one type.
struct Walk {
    tenant: Arc<Tenant>,
    /// `None` until the first object has been found.
    type_name: Option<String>,
    after: Option<Vec<u8>>,
    suspicion: Option<Arc<()>>,
}

/// Never returns.
pub(in crate::durable) async fn run(tenants: impl Iterator<Item = Arc<Tenant>>, term: &Arc<LeaderTerm>) {
    let had_first_look = &term.findings.had_first_look;
    let tenants = Vec::from_iter(tenants);
    let checking = async {
        for tenant in &tenants {
            check_posts(tenant, term).await;
        }
        let mut walks: VecDeque<_> = tenants
            .iter()
            .cloned()
            .map(|tenant| Walk { tenant, type_name: None, after: None, suspicion: None })
            .collect();
        let mut rest = Duration::ZERO;
        let mut stopped = VecDeque::new();
        loop {
            let Some(walk) = walks.pop_front() else {
                had_first_look.store(true, SeqCst);
                term.findings.shrunk.notified().await;
                walks.append(&mut stopped);
                continue;
            };
            if walk.type_name.as_ref().is_some_and(|name| term.findings.has_enough(walk.tenant.space, name)) {
                stopped.push_back(walk);
                continue;
            }
            let began = Instant::now();
            if let Err(error) = walk.step(term, &mut walks).await {
                tracing::warn!(%error, "could not check a peer's saved objects");
            }
            if had_first_look.load(SeqCst) {
                rest += began.elapsed() * REST;
            }
            // Timers are too coarse for a rest after each small object.
            if rest > Duration::from_millis(20) {
                tokio::time::sleep(std::mem::take(&mut rest)).await;
            }
        }
    };
    let orphans = async {
        for tenant in &tenants {
            orphans::report(tenant, term).await;
        }
    };
    tokio::join!(checking, orphans, async {
        tokio::time::sleep(FIRST_LOOK).await;
        had_first_look.store(true, SeqCst);
    });
}

/// Reports a tenant's objects that have stored posts which this program cannot read, for as long as they have.
pub(in crate::durable) async fn check_posts(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>) {
    let mut keys = report_posts(tenant, term).await;
    if keys.is_empty() {
        return;
    }
    let (tenant, term) = (tenant.clone(), term.clone());
    tokio::spawn(async move {
        while !keys.is_empty() && !term.is_ended() && tenant.peer().is_ok() {
            tokio::time::sleep(LOOK_AGAIN).await;
            if keys.iter().any(|key| term.read::<()>(key) == Ok(None)) {
                keys = report_posts(&tenant, &term).await;
            }
        }
    });
}

/// Returns the key of one such post for each object.
async fn report_posts(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>) -> Vec<Vec<u8>> {
    let (services, reader, space) = (tenant.group.services.clone(), term.clone(), tenant.space);
    let finding = move || {
        let mut senders = HashSet::new();
        let is_first =
            |post: &Result<Unfit>| post.as_ref().map_or(true, |it| senders.insert(it.sender.clone()));
        fitness::unfit(&services.kinds, &reader, space).filter(is_first).take(FAILURES_PER_TYPE).collect()
    };
    let found: Vec<Unfit> = tenant.services().blocking(finding).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "could not check a peer's stored posts");
        Vec::new()
    });
    let report = |Unfit { sender, error, key }| {
        tracing::error!(peer = tenant.name, object = %sender, error = ?error.message(), "cannot read a stored post");
        (key, LoadFailure { peer: tenant.name.clone(), object: sender, error })
    };
    let (keys, failures): (_, Vec<_>) = found.into_iter().map(report).unzip();
    let mut all = term.findings.unfit_posts.lock();
    all.remove(&space);
    all.extend((!failures.is_empty() && tenant.peer().is_ok()).then_some((space, failures)));
    keys
}

impl Walk {
    /// Checks one object, and queues what is left to do.
    async fn step(self, term: &Arc<LeaderTerm>, walks: &mut VecDeque<Self>) -> Result<()> {
        let Self { tenant, type_name, after, mut suspicion } = self;
        let (prefix, leadership) = (tenant.space.objects(), term.leadership.clone());
        let finding = move || {
            let Some((key, value)) =
                leadership.scan(&prefix, after.as_deref(), 1).map_err(ledger_error)?.pop()
            else {
                return Ok(None);
            };
            let is_deleted = matches!(records::from_bytes(&value), Ok(ObjectRecord::Deleted));
            Ok(Some((ObjectName::from_key(&key[prefix.len()..])?, is_deleted)))
        };
        let Some((name, is_deleted)) = tenant.services().blocking(finding).await? else { return Ok(()) };
        match type_name {
            Some(type_name) if type_name != name.type_name => return Ok(()),
            Some(_) => {}
            None => {
                // In a key the type's name is followed by 0.
                let after = Some([&tenant.space.objects(), name.type_name.as_bytes(), &[1]].concat());
                walks.push_front(Self { tenant: tenant.clone(), type_name: None, after, suspicion: None });
            }
        }
        match tenant.kind(&name) {
            _ if is_deleted => {}
            Some(Kind::Saved(kind)) => tenant.try_loading(term, &name, kind).await,
            Some(Kind::Restored(_)) | None => {
                let error = Error::failed(format!("this program has no saved type named {}", name.type_name));
                term.note_load(&tenant, &name, Some(&error));
            }
        }
        if term.findings.has_enough(tenant.space, &name.type_name) {
            suspicion = Some(term.findings.suspect());
        }
        let after = Some(tenant.space.object(&name));
        walks.push_back(Self { tenant, type_name: Some(name.type_name), after, suspicion });
        Ok(())
    }
}
