//! Adding a tenant to the fleet, unless some ledger has one of that name.
//!
//! No list of names is kept, so none can be out of date. The ledger that would take the tenant *claims* the name, and
//! then takes a census. It writes only if no other ledger has the name or claims it. Of two that claim at once, the later
//! census meets the other's claim or its tenant. A claim is part of a term, so it ends when that can write no more.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano_vat::{Contact, Error, ErrorKind, PublicKey, Result, SecretKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::census::{Answer, Canvass, Need};
use super::requests::Request;
use super::room::Room;
use crate::durable::leadership::group::{Group, Groups};
use crate::durable::leadership::peers;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::moves::Namesake;
use crate::durable::{Durable, records};

/// A takeover ends well within this.
const PATIENCE: Duration = Duration::from_secs(15);
const FOR_ANSWER: Duration = Duration::from_secs(2);
const ASK_AGAIN: Duration = Duration::from_millis(20);
/// A new tenant goes to the best of so many nodes, which are the first to answer of twice as many.
const CHOICES: usize = 4;
/// How long the others may take once one has answered.
const FOR_OTHER_CHOICES: Duration = Duration::from_millis(100);

/// Where a peer is, from [`Node::add_to_fleet`](crate::Node::add_to_fleet). It may move at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Placement {
    /// The peer's own key.
    pub key: PublicKey,
    /// The node that it belongs to.
    pub home: PublicKey,
    /// Its home, or a keeper while that is away.
    pub served_by: PublicKey,
}

/// The names that a ledger is about to give to new tenants.
#[derive(Default)]
pub(in crate::durable) struct Claims(Mutex<HashSet<String>>);

impl Claims {
    /// `None` if it is claimed already.
    fn take<'a>(&'a self, name: &'a str) -> Option<impl Send + 'a> {
        let is_free = self.0.lock().insert(name.to_owned());
        is_free.then(|| scopeguard::guard((), move |()| _ = self.0.lock().remove(name)))
    }
}

/// What one ledger knows of a name.
#[derive(Serialize, Deserialize)]
pub(super) struct Finding {
    served_by: PublicKey,
    is_claimed: bool,
    namesake: Option<Namesake>,
}

/// By the homes of the ledgers that this node serves.
pub(super) async fn findings(groups: &Groups, name: &str) -> Result<Answer<Finding>> {
    let mut findings = BTreeMap::new();
    for group in groups.values() {
        let Some(term) = group.leased() else { continue };
        // In this order, since a claim outlasts its write.
        let is_claimed = term.moves.claims.0.lock().contains(name);
        let mut namesake = term.namesake(name)?;
        if !matches!(namesake, Some(Namesake::Here(_))) {
            let _none_leaves_or_comes = group.names.lock(name.to_owned()).await;
            namesake = term.namesake(name)?;
        }
        let finding = Finding { served_by: group.services.key, is_claimed, namesake };
        findings.extend(group.is_leased(&term).then_some((group.home, finding)));
    }
    Ok(Answer::new(groups, findings))
}

impl Durable {
    pub async fn add_to_fleet(&self, name: &str) -> Result<Placement> {
        records::check_name("the peer's name", name)?;
        self.spawn(place(self.groups.clone(), name.to_owned())).await
    }
}

/// Any node will do for each try, since each looks for the others' work.
async fn place(groups: Arc<Groups>, name: String) -> Result<Placement> {
    let (end, mut may_be_added) = (Instant::now() + PATIENCE, false);
    loop {
        let trying = async {
            let node = choose(&groups).await?;
            groups.ask_within(2 * PATIENCE, &node, Request::Add(name.clone())).await
        };
        let error = match trying.await {
            Ok(placement) => return Ok(placement),
            Err(error) => error,
        };
        may_be_added |= error.kind() == ErrorKind::OutcomeUnknown;
        if error.kind() == ErrorKind::Invalid || Instant::now() >= end {
            let kind = if may_be_added { ErrorKind::OutcomeUnknown } else { error.kind() };
            return Err(Error::new(kind, error.message()));
        }
        sleep(10 * ASK_AGAIN).await;
    }
}

/// A few at random spread tenants nearly as well as all would, and those who add at once do not all pick one.
async fn choose(groups: &Arc<Groups>) -> Result<Contact> {
    let services = &groups.own.services;
    let mut nodes = Vec::from_iter(services.directory.fleet.borrow().everyone().cloned());
    if nodes.is_empty() {
        nodes.push(Contact { key: services.key, hints: Vec::new() });
    }
    nodes.sort_by_cached_key(|_| services.core.random());
    let asks = nodes.into_iter().take(2 * CHOICES).map(|node| {
        let groups = groups.clone();
        async move { (groups.ask_within::<Room>(FOR_ANSWER, &node, Request::Room).await, node) }
    });
    let mut answers = stream::FuturesUnordered::from_iter(asks);
    let (mut rooms, mut refusal, mut end) = (Vec::new(), None, Instant::now() + 2 * FOR_ANSWER);
    while rooms.len() < CHOICES
        && let Ok(Some((room, node))) = tokio::time::timeout_at(end, answers.next()).await
    {
        match room {
            Ok(room) => {
                end = end.min(Instant::now() + FOR_OTHER_CHOICES);
                rooms.push((room, node));
            }
            Err(error) => refusal = Some(error),
        }
    }
    let why = refusal.as_ref().map_or("none has answered", Error::message);
    let full = || Error::not_delivered(format_args!("no node takes a new peer just now: {why}"));
    rooms.into_iter().min_by_key(|(room, _)| *room).map(|(_, node)| node).ok_or_else(full)
}

/// What a census says of a name.
enum Verdict {
    Found(Placement),
    /// No ledger has it. These have seen a tenant of that name leave.
    Absent(Vec<(PublicKey, Namesake)>),
    /// The lowest of the other homes that claim it.
    Claimed(PublicKey),
    Unsettled(String),
}

async fn ask_fleet(groups: &Arc<Groups>, name: &str) -> Verdict {
    let mut canvass = Canvass::<Finding>::new(groups).of_ledgers_only();
    let question = || Request::Name(name.to_owned());
    let (findings, gaps) = match canvass.round(question, FOR_ANSWER, |_| Need::Answer).await {
        Ok(census) => (census.into_findings(), None),
        Err(gaps) => (canvass.into_incomplete(), Some(gaps)),
    };
    let (mut departures, mut rival, mut unsettled) = (Vec::new(), None, None);
    for (&home, &Finding { served_by, is_claimed, namesake }) in &findings {
        rival = rival.or(Some(home).filter(|&it| is_claimed && it != groups.own.home));
        match namesake {
            Some(Namesake::Here(key)) => return Verdict::Found(Placement { key, home, served_by }),
            Some(left @ Namesake::Left { .. }) => departures.push((home, left)),
            Some(Namesake::Arriving) => {
                unsettled = Some(format!("{name:?} is still arriving at node {home}"))
            }
            Some(Namesake::Withdrawn) => {
                unsettled = Some(format!(
                    "{name:?} waits to be restored at node {home}: restore it, or remove it for good"
                ));
            }
            None => {}
        }
    }
    let unsettled = unsettled.or(gaps.map(|gaps| format!("{gaps} has not said whether it has {name:?}")));
    unsettled.map(Verdict::Unsettled).or(rival.map(Verdict::Claimed)).unwrap_or(Verdict::Absent(departures))
}

/// At the node that was chosen. It must run to its end.
pub(super) async fn add(groups: &Arc<Groups>, name: String) -> Result<Placement> {
    records::check_name("the peer's name", &name)?;
    let (own, began) = (&groups.own, Instant::now());
    // It may have just started.
    let _ = tokio::time::timeout(FOR_ANSWER, own.serving()).await;
    let term = own.leased().ok_or_else(moved)?;
    let (mut claim, mut earlier, mut yields) = (None, Vec::new(), false);
    loop {
        claim = claim.or_else(|| term.moves.claims.take(&name)).filter(|_| !yields);
        let verdict = ask_fleet(groups, &name).await;
        yields = matches!(verdict, Verdict::Claimed(rival) if rival < own.home);
        let why = match verdict {
            Verdict::Found(placement) => return Ok(placement),
            // Until the departures repeat, it may have slipped from a ledger that answered late to one that answered early.
            Verdict::Absent(departures) if claim.is_some() && departures == earlier => {
                #[cfg(test)]
                crate::durable::moves::tests::placing::reach_write(&name).await;
                return create(own, &term, &name).await;
            }
            Verdict::Absent(departures) if claim.is_some() => {
                earlier = departures;
                format!("{name:?} keeps moving")
            }
            Verdict::Absent(_) | Verdict::Claimed(_) => format!("another caller is adding {name:?}"),
            Verdict::Unsettled(why) => why,
        };
        if began.elapsed() >= PATIENCE || term.is_ended() {
            return Err(Error::not_delivered(format_args!("nothing was added, since {why}")));
        }
        sleep((began.elapsed() / 4).clamp(ASK_AGAIN, FOR_ANSWER / 2)).await;
    }
}

async fn create(own: &Arc<Group>, term: &LeaderTerm, name: &str) -> Result<Placement> {
    let _name = own.names.lock(name.to_owned()).await;
    let _not_retiring = term.may_add_peer()?;
    // `Node::peer` asks nobody.
    if term.namesake(name)?.is_some_and(|it| !matches!(it, Namesake::Left { .. })) {
        return Err(Error::not_delivered(format_args!("another caller is adding {name:?}")));
    }
    let secret = SecretKey::from_seed(own.services.random_seed());
    let (key, mut batch) = (secret.public(), peers::entering(term, name, secret.seed())?);
    term.note_newcomer(&key, &mut batch);
    Namesake::forget(name, &mut batch);
    let unsure = |error: Error| Error::new(ErrorKind::OutcomeUnknown, error.message());
    term.write(batch)?.await.and_then(|()| own.adopt(term, name.to_owned(), secret)).map_err(unsure)?;
    tracing::info!(peer = name, "a peer has been added to the fleet");
    Ok(Placement { key, home: own.home, served_by: own.home })
}
