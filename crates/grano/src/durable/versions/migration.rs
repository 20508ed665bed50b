//! Brings a saved type's objects to this program's version.
//!
//! A trial first migrates them all in memory, one at a time, and only then is the new version recorded. After that,
//! each is migrated when it is first loaded, or else in the background.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{Error, Result};

use crate::durable::leadership::group::Group;
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::{Commit, LeaderTerm};
use crate::durable::posts::fitness::{self, Unfit};
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::slots::Slots;
use crate::durable::state::version_of;
use crate::durable::versions::load_check::FAILURES_PER_TYPE;
use crate::durable::versions::range::{Preparation, SavedType, Versions};

/// How many objects the background migrates at once, so that they share syncs.
const AT_ONCE: usize = 16;

/// How often a failed trial is looked at, in case its objects have been deleted.
const RETRY: Duration = Duration::from_secs(1);

const FOR_ARRIVAL: Duration = Duration::from_secs(5);

/// Whether each type may be used in this term.
#[derive(Default)]
pub(in crate::durable) struct Verdicts {
    types: Slots<&'static str, Readiness>,
    /// By the type's name, or `None` for all those whose version the program has raised.
    trials: Slots<Option<&'static str>, Verdict>,
}

#[derive(Default, PartialEq)]
enum Readiness {
    #[default]
    Unknown,
    /// A task keeps looking.
    Stopped,
    Ready,
}

#[derive(Default)]
enum Verdict {
    #[default]
    Untried,
    Passed,
    /// It stands until all of these objects have been deleted.
    Failed(Vec<(Space, ObjectName)>, String),
}

pub(in crate::durable) enum Stopped {
    /// The trial has listed the objects that are to blame.
    ByOthers(Error),
    Unfit(Error),
}

impl From<Error> for Stopped {
    fn from(error: Error) -> Self {
        Self::Unfit(error)
    }
}

impl From<Stopped> for Error {
    fn from(stopped: Stopped) -> Self {
        let (Stopped::ByOthers(error) | Stopped::Unfit(error)) = stopped;
        error
    }
}

/// Must come before an object of this type is loaded or created. Run it in a task, which no caller can cut short.
pub(in crate::durable) async fn prepare(
    group: &Arc<Group>,
    term: &Arc<LeaderTerm>,
    kind: &Arc<SavedType>,
) -> Result<(), Stopped> {
    let mut readiness = term.verdicts.types.lock(kind.name).await;
    if *readiness == Readiness::Ready {
        return Ok(());
    }
    // It goes on though the tenant that first needed it may leave.
    let term = &term.ledgers();
    let mut versions = stored(term, kind)?;
    let preparation = kind.preparation(&versions).map_err(|error| Error::failed(error.message()))?;
    if preparation == Preparation::Migrate {
        let _pending = term.findings.suspect();
        let mut failure = None;
        // One with no record may be new, or have had no object at the earlier program's version.
        if !versions.is_empty() || kind.version > 1 {
            failure = judge(group, term, None).await?;
        }
        if versions.is_empty() && failure.is_none() {
            failure = judge(group, term, Some(kind)).await?;
        }
        if let Some(why) = failure {
            if std::mem::replace(&mut *readiness, Readiness::Stopped) == Readiness::Unknown {
                in_background(group, term, retry(group.clone(), term.clone(), kind.clone()));
            }
            let why = format!("no {} is served, and none has been changed, since {why}", kind.name);
            return Err(Stopped::ByOthers(Error::failed(why)));
        }
        if !has_outdated(group, term, kind, HashSet::new()).await? {
            if !std::mem::take(&mut versions).is_empty() {
                kind.enter(&mut versions);
                let (commit, kind) = (record(term, kind, &versions)?, kind.clone());
                in_background(group, term, async move { commit.await.map(|()| announce(&kind)) });
            }
        } else if versions.is_empty() {
            versions.insert(0, Default::default());
        }
    }
    if preparation != Preparation::Nothing {
        kind.enter(&mut versions);
        // Writes commit in order, so every save follows this one, and no reader need wait for it.
        drop(record(term, kind, &versions)?);
    }
    if versions.len() > 1 {
        in_background(group, term, finish(group.clone(), term.clone(), kind.clone(), versions));
    }
    *readiness = Readiness::Ready;
    Ok(())
}

/// Prepares the types whose version this program has raised. No load would, if they have no object left.
pub(in crate::durable) async fn prepare_raised(group: &Arc<Group>, term: &Arc<LeaderTerm>) -> Result<()> {
    let _pending = term.findings.suspect();
    for kind in raised(group, term)? {
        let (group, term) = (group.clone(), term.clone());
        let preparing =
            group.services.runtime.clone().spawn(async move { prepare(&group, &term, &kind).await });
        if let Err(Stopped::Unfit(error)) = preparing.await.map_err(crate::durable::task_error)? {
            return Err(error);
        }
    }
    Ok(())
}

fn raised(group: &Group, term: &LeaderTerm) -> Result<Vec<Arc<SavedType>>> {
    let mut kinds = Vec::new();
    for kind in group.services.kinds.saved() {
        let versions = stored(term, kind)?;
        if !versions.is_empty() && kind.preparation(&versions) == Ok(Preparation::Migrate) {
            kinds.push(kind.clone());
        }
    }
    Ok(kinds)
}

/// For objects at these versions that have come from a tenant's backup.
pub(in crate::durable) async fn take_older(
    group: &Arc<Group>,
    term: &Arc<LeaderTerm>,
    kind: &Arc<SavedType>,
    versions: Versions,
) -> Result<()> {
    let versions = record_older(term, kind, versions).await?;
    in_background(group, term, finish(group.clone(), term.clone(), kind.clone(), versions));
    Ok(())
}

/// Adds these to the versions of a type that has been prepared, and returns them all.
pub(in crate::durable) async fn record_older(
    term: &LeaderTerm,
    kind: &SavedType,
    mut versions: Versions,
) -> Result<Versions> {
    term.settle().await?;
    kind.enter(&mut versions);
    versions.extend(stored(term, kind)?);
    record(term, kind, &versions)?.await.map(|()| versions)
}

fn stored(term: &LeaderTerm, kind: &SavedType) -> Result<Versions> {
    Ok(term.read(&records::versions_key(kind.name))?.unwrap_or_default())
}

/// Says why a trial has failed, if it has: that of a type with no record `alone`, or else that of the raised ones.
///
/// Those pass or fail together, since any one's record would keep the earlier program from starting. No program from
/// before those records can open this folder anyway.
async fn judge(
    group: &Group,
    term: &Arc<LeaderTerm>,
    alone: Option<&Arc<SavedType>>,
) -> Result<Option<String>> {
    let mut verdict = term.verdicts.trials.lock(alone.map(|kind| kind.name)).await;
    match &*verdict {
        Verdict::Untried => {}
        Verdict::Passed => return Ok(None),
        Verdict::Failed(objects, why) => {
            for (space, name) in objects {
                if let Some(ObjectRecord::Saved { .. }) = term.read(&space.object(name))? {
                    return Ok(Some(why.clone()));
                }
            }
        }
    }
    let kinds = alone.map_or_else(|| raised(group, term), |kind| Ok(vec![kind.clone()]))?;
    let (mut objects, mut why) = (Vec::new(), None);
    for kind in &kinds {
        for (space, peer, name, error) in trial(group, term, kind).await? {
            let (version, error) = (kind.version, error.message());
            why.get_or_insert_with(|| {
                format!("{name} of {peer:?} cannot be migrated to version {version}: {error}")
            });
            objects.push((space, name));
        }
    }
    *verdict = why.clone().map_or(Verdict::Passed, |why| Verdict::Failed(objects, why));
    Ok(why)
}

fn record(term: &LeaderTerm, kind: &SavedType, versions: &Versions) -> Result<Commit> {
    let mut batch = Batch::new();
    batch.put(&records::versions_key(kind.name), &records::to_bytes(versions));
    term.write(batch)
}

fn in_background(group: &Group, term: &LeaderTerm, work: impl Future<Output = Result<()>> + Send + 'static) {
    let leadership = term.leadership.clone();
    group.services.runtime.spawn(async move {
        tokio::select! {
            biased;
            _ = leadership.ended() => {}
            outcome = work => {
                if let Err(error) = outcome {
                    tracing::warn!(%error, "could not finish a migration");
                }
            }
        }
    });
}

/// Returns the first few objects that cannot be migrated.
async fn trial(
    group: &Group,
    term: &Arc<LeaderTerm>,
    kind: &Arc<SavedType>,
) -> Result<Vec<(Space, String, ObjectName, Error)>> {
    let served: HashMap<_, _> = tenants(group).map(|it| (it.space, it)).collect();
    let (term, kind, services) = (term.clone(), kind.clone(), group.services.clone());
    let trying = move || {
        let mut failures = Vec::new();
        for (space, peer) in term.present_or_coming()? {
            for name in outdated(&term, space, &kind) {
                let name = name?;
                let Err(error) = (kind.try_migrating)(term.clone(), space, &name) else { continue };
                served.get(&space).inspect(|tenant| term.note_load(tenant, &name, Some(&error)));
                failures.push((space, peer.clone(), name, error));
                if failures.len() == FAILURES_PER_TYPE {
                    return Ok(failures);
                }
            }
            // The load check reports these. Only the earlier program can read them, so it must still be able to start.
            for post in fitness::unfit(&services.kinds, &term, space) {
                let Unfit { sender, error, .. } = post?;
                if sender.type_name == kind.name && failures.is_empty() {
                    return Ok(vec![(space, peer, sender, error)]);
                }
            }
        }
        Ok(failures)
    };
    group.services.blocking(trying).await
}

/// Whether an object is at an earlier version, in a tenant that is here or is moving here, and is not among those.
async fn has_outdated(
    group: &Group,
    term: &Arc<LeaderTerm>,
    kind: &Arc<SavedType>,
    except: HashSet<Space>,
) -> Result<bool> {
    let (term, kind) = (term.clone(), kind.clone());
    let looking = move || {
        let spaces = term.present_or_coming()?.into_keys().filter(|space| !except.contains(space));
        Ok(spaces.flat_map(|space| outdated(&term, space, &kind)).next().transpose()?.is_some())
    };
    group.services.blocking(looking).await
}

/// A peer's objects that are at an earlier version. It blocks.
pub(in crate::durable) fn outdated(
    term: &LeaderTerm,
    space: Space,
    kind: &SavedType,
) -> impl Iterator<Item = Result<ObjectName>> + use<> {
    let (type_name, version) = (kind.name, kind.version);
    let prefix = space.object(&ObjectName { type_name: type_name.into(), key: String::new() });
    term.scan(prefix).filter_map(move |record| {
        let name = record.and_then(|(key, value)| match records::from_bytes(&value)? {
            ObjectRecord::Saved { state, .. } if version_of(&state) < version => {
                ObjectName::new(type_name, str::from_utf8(&key).map_err(records::unreadable)?).map(Some)
            }
            _ => Ok(None),
        });
        name.transpose()
    })
}

fn retry(group: Arc<Group>, term: Arc<LeaderTerm>, kind: Arc<SavedType>) -> BoxFuture<'static, Result<()>> {
    let pending = term.findings.suspect();
    Box::pin(async move {
        let _pending = pending;
        loop {
            tokio::time::sleep(RETRY).await;
            match prepare(&group, &term, &kind).await {
                Err(Stopped::ByOthers(_)) => {}
                outcome => return Ok(outcome?),
            }
        }
    })
}

/// Loads each object that is left, and then forgets the earlier versions.
fn finish(
    group: Arc<Group>,
    term: Arc<LeaderTerm>,
    kind: Arc<SavedType>,
    mut versions: Versions,
) -> BoxFuture<'static, Result<()>> {
    Box::pin(async move {
        while has_outdated(&group, &term, &kind, tenants(&group).map(|it| it.space).collect()).await? {
            tracing::info!(r#type = kind.name, "a migration waits for a peer that is arriving");
            tokio::time::sleep(FOR_ARRIVAL).await;
        }
        for tenant in tenants(&group) {
            let mut names = outdated(&term, tenant.space, &kind);
            loop {
                let page =
                    move || Ok((names.by_ref().take(64 * AT_ONCE).collect::<Result<Vec<_>>>()?, names));
                let next;
                (next, names) = group.services.blocking(page).await?;
                if next.is_empty() {
                    break;
                }
                let migrate = async |name| tenant.try_loading(&term, &name, &kind).await;
                stream::iter(next).for_each_concurrent(AT_ONCE, migrate).await;
            }
            let mut left = outdated(&term, tenant.space, &kind);
            if let Some(name) = group.services.blocking(move || left.next().transpose()).await? {
                // A peer that has been removed meanwhile has only records that wait to be swept away.
                if tenant.peer().is_ok() {
                    return Err(Error::failed(format!(
                        "{name} of {:?} is still at an earlier version",
                        tenant.name
                    )));
                }
            }
        }
        record(&term, &kind, &versions.split_off(&kind.version))?.await?;
        announce(&kind);
        Ok(())
    })
}

fn announce(kind: &SavedType) {
    tracing::info!(r#type = kind.name, version = kind.version, "migrated every object of a type");
}
