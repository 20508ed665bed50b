//! Finding who keeps a ledger, for a member whose folder may be older than that ledger's keepers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_ledger::{GroupStatus, Member, Phase};
use grano_vat::{Contact, Error, ErrorKind, PublicKey, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use super::census::{Answer, Canvass, Gaps, Need};
use super::claims::FOR_CLAIMS;
use super::requests::Request;
use crate::durable::leadership::group::Groups;
use crate::durable::{Services, contact, member};

const FOR_ANSWER: Duration = Duration::from_secs(2);

/// What a node that takes part in a ledger says of it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    is_serving: bool,
    /// An operator has engaged it for a home that had yet to start, and it has had no records since.
    is_for_newcomer: bool,
    /// Its term, and how many entries it has applied.
    progress: (u64, u64),
    /// With their addresses.
    keepers: BTreeMap<PublicKey, Vec<String>>,
}

fn status(services: &Services, home: PublicKey) -> Option<GroupStatus> {
    services.ledger.status().into_iter().find(|it| it.home.0 == home.0)
}

/// This node's part in the ledger of `home`. It answers for itself, whoever serves its own ledger.
pub(super) fn part(groups: &Groups, home: PublicKey) -> Answer<Option<Part>> {
    Answer::new(groups, [(groups.own.services.key, own_part(groups, home))].into())
}

pub(super) fn own_part(groups: &Groups, home: PublicKey) -> Option<Part> {
    let services = &groups.own.services;
    let describe = |status: GroupStatus| {
        let members = status.members.into_iter().map(|it| services.directory.locate(contact(it)));
        Part {
            is_serving: groups.get(&home).is_some_and(|group| group.leased().is_some()),
            is_for_newcomer: (status.term, status.applied) == (0, 0)
                && services.newcomers.lock().contains(&home),
            progress: (status.term, status.applied),
            keepers: members.filter(|it| it.key != home).map(|it| (it.key, it.hints)).collect(),
        }
    };
    status(services, home).filter(|it| it.phase != Phase::Outside).map(describe)
}

/// The keepers that this node's copy of the ledger does not know, or else the silent nodes that may be those. With
/// no fleet file it cannot name any.
///
/// One node may be silent. The copy's own members can tell of later ones unless both keepers have been replaced,
/// and then two other nodes know. Any may be silent if both keepers know that the home is new.
async fn strangers(
    services: &Services,
    home: PublicKey,
) -> Result<BTreeMap<PublicKey, Part>, BTreeSet<PublicKey>> {
    let copy = status(services, home).into_iter();
    let members = copy.flat_map(|it| it.members.into_iter().map(|member| member.id).chain(it.absent));
    let known = BTreeSet::from_iter(members.map(|id| PublicKey(id.0)).chain([home, services.key]));
    let need = |node: &PublicKey| if known.contains(node) { Need::Nothing } else { Need::Answer };
    let canvass = Canvass::<Option<Part>>::of(services);
    let has_fleet = canvass.is_some();
    let (findings, mut silent) = match canvass {
        None => Default::default(),
        Some(mut canvass) => match canvass.round(|| Request::Part(home), FOR_ANSWER, need).await {
            Ok(census) => (census.into_findings(), BTreeSet::new()),
            Err(Gaps::NoFleet) => return Err(BTreeSet::new()),
            Err(Gaps::Of(gaps)) => (canvass.into_incomplete(), gaps.into_keys().collect()),
        },
    };
    silent.retain(|node| !known.contains(node));
    let mut parts = BTreeMap::from_iter(findings.into_iter().filter_map(|(node, part)| Some((node, part?))));
    let is_new =
        parts.iter().filter(|(node, part)| known.contains(node) && part.is_for_newcomer).count() >= 2;
    if let Some(groups) =
        services.groups.get().and_then(Weak::upgrade).filter(|_| home == services.key && !is_new)
    {
        if has_fleet {
            sleep_until(groups.own.started + FOR_CLAIMS).await;
        }
        services.claims.recent().into_iter().for_each(|(node, part)| _ = parts.entry(node).or_insert(part));
    }
    parts.retain(|node, part| !known.contains(node) && part.keepers.contains_key(node));
    if silent.len() > 1 && !is_new { Err(silent) } else { Ok(parts) }
}

/// Those that a start of this node's own ledger must hear, beside the members that it knows.
pub(in crate::durable) async fn find_keepers(
    groups: &Arc<Groups>,
) -> Result<Vec<Member>, BTreeSet<PublicKey>> {
    let services = groups.own.services.clone();
    // In a task, since the ledger's own thread renews every lease.
    let asking = services.runtime.clone().spawn(async move { strangers(&services, services.key).await });
    let found = asking.await.unwrap_or_else(|_| Err(BTreeSet::new()))?;
    let locate = |(key, mut part): (PublicKey, Part)| {
        member(Contact { key, hints: part.keepers.remove(&key).unwrap_or_default() })
    };
    Ok(found.into_iter().map(locate).collect())
}

/// Fails unless the fleet shows that no node which this copy does not know has later records of the ledger.
///
/// A force hears only from the members that the copy names. It would put old records in place of those.
pub(in crate::durable) async fn check_no_stranger_keeps(services: &Services, home: PublicKey) -> Result<()> {
    let refusal = |why: String| Error::new(ErrorKind::Invalid, format!("nothing was forced, since {why}"));
    let strangers = strangers(services, home).await.map_err(|silent| {
        if silent.is_empty() {
            return refusal(format!("it must first ask {}", Gaps::NoFleet));
        }
        refusal(format!(
            "nodes {} do not answer, and may hold later records of that ledger. \
             Start them, or delete any that are lost for good from every fleet file",
            Vec::from_iter(silent.iter().map(PublicKey::to_string)).join(" and ")
        ))
    })?;
    let own = status(services, home).map_or((0, 0), |it| (it.term, it.applied));
    // An empty keeper knows no members. Its force finds its fellow, and goes on from that one's records.
    let is_fellow = |part: &Part| own.1 == 0 && part.keepers.contains_key(&services.key);
    let is_later = |part: &Part| part.is_serving || (part.progress > own && !is_fellow(part));
    let Some((by, part)) = strangers.iter().find(|(_, part)| is_later(part)) else {
        return Ok(());
    };
    let keepers =
        Vec::from_iter(part.keepers.iter().map(|(key, hints)| format!("{key}@{}", hints.join(","))));
    Err(refusal(format!(
        "node {by} keeps that ledger and this copy is out of date. \
         Give its home `keepers = {keepers:?}`, and restart that"
    )))
}
