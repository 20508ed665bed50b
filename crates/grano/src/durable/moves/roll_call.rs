//! A restored ledger may hold tenants that have moved since. So it asks every ledger of the fleet how many moves each
//! of them has made, and sets aside those whose last move was to another ledger. It asks the same about those that it has
//! removed, since they may have been restored from their own backups.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result, SecretKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Offer;
use super::rows::{Arrival, Away, Ready, Tail, arrival_key};
use crate::durable::fleet::census::{Answer, Canvass, Census, Gaps};
use crate::durable::fleet::requests::Request;
use crate::durable::group::{Group, Groups};
use crate::durable::records;
use crate::durable::term::LeaderTerm;
use crate::tickets::address::Notice;

const ASK_AGAIN: Duration = Duration::from_millis(250);
const FOR_ANSWER: Duration = Duration::from_secs(3);
/// How long a force is kept for a roll call that it may cause.
const FORCE_LASTS: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(in crate::durable) struct RollCall {
    /// It answers even before it serves, or two restored ledgers would wait for each other.
    term: Mutex<Weak<LeaderTerm>>,
    gaps: Mutex<Option<Gaps>>,
    /// The nodes that the operator has given up on, and when.
    excused: Mutex<HashMap<PublicKey, Instant>>,
}

impl RollCall {
    /// What it waits for, if anything.
    pub fn describe(&self) -> Option<String> {
        self.gaps.lock().as_ref().map(|gaps| {
            let advice = gaps.only_silent().map_or("", |_| ": start them, or force this ledger");
            format!("restored, and waiting for {gaps} to say whether its peers have moved there{advice}")
        })
    }

    /// Goes on without the silent nodes that it [describes](Self::describe). `None` if it is not waiting.
    pub fn force(&self) -> Option<Result<()>> {
        self.gaps.lock().as_ref().map(|gaps| {
            let refusal = || Error::new(ErrorKind::Invalid, format!("no force lets it go on without {gaps}"));
            gaps.only_silent().map(|silent| self.excuse(silent)).ok_or_else(refusal)
        })
    }

    /// Lets this or the next roll call go on without these nodes, if they are silent.
    pub fn excuse(&self, nodes: impl IntoIterator<Item = PublicKey>) {
        self.excused.lock().extend(nodes.into_iter().map(|node| (node, Instant::now())));
    }

    pub fn excuse_nobody(&self) {
        self.excused.lock().clear();
    }

    fn is_excused(&self, node: &PublicKey) -> bool {
        self.excused.lock().get(node).is_some_and(|time| time.elapsed() < FORCE_LASTS)
    }
}

/// Before a term serves.
pub(in crate::durable) async fn call_the_roll(
    groups: &Arc<Groups>,
    group: &Group,
    term: &Arc<LeaderTerm>,
) -> Result<()> {
    *group.roll_call.term.lock() = Arc::downgrade(term);
    if term.read::<()>(records::UNASKED)?.is_none() {
        return Ok(());
    }
    let (tenants, copies) = (term.peer_keys()?, term.ready_copies()?);
    let removed =
        term.scan(records::TOMBSTONES.to_vec()).map(|record| records::from_bytes(&record?.0).map(PublicKey));
    let removed = removed.collect::<Result<Vec<_>>>()?;
    let question = || Request::Roll {
        home: group.home,
        tenants: tenants.values().map(SecretKey::public).collect(),
        others: copies.iter().map(|copy| copy.attempt.tenant).chain(removed.iter().copied()).collect(),
    };
    let mut latest = HashMap::new();
    if !(tenants.is_empty() && copies.is_empty() && removed.is_empty()) {
        let census = ask_fleet(groups, group, question).await;
        let mut notices = Vec::from_iter(census.into_findings().into_values().flatten());
        notices.sort_by_key(|notice| notice.moves);
        latest.extend(notices.into_iter().map(|notice| (PublicKey(notice.host), notice)));
    }
    for (name, secret) in &tenants {
        let key = secret.public();
        let arrival = term.arrival(&key)?;
        let Some(last) = latest.remove(&key).filter(|it| it.moves > arrival.moves) else { continue };
        let mut batch = Batch::new();
        if last.address.nodes[0].key == group.home {
            // It has come back since, so these records are all that is left of it.
            batch.put(&arrival_key(&key), &records::to_bytes(&Arrival { moves: last.moves, ..arrival }));
        } else {
            tracing::warn!(
                peer = name, to = %last.address.nodes[0].key,
                "a restored peer has moved since. Its copy here is dropped once that node says that it has the peer. \
                 If that node has lost it, run `grano tenant force` (`Node::force_arrival`)"
            );
            let offer = Offer::of_records(name, &last, term)?;
            let mut tail = Tail::new(offer, secret, term.closing_of(key)?, Vec::new());
            tail.arrival.ledgers_generation = term.generation;
            batch = Away::at(last.address.clone(), secret, last.moves).leaving(name, &key);
            Ready::set_aside(tail, &last).put(&mut batch);
        }
        term.write(batch)?.await?;
    }
    for key in &removed {
        let arrival = term.arrival(key)?;
        if latest.get(key).is_some_and(|notice| notice.moves > arrival.moves) {
            // Its key went with it, so only the seeds can say where it is.
            let mut batch = Batch::new();
            batch.delete(&records::tombstone_key(key));
            batch.delete(&arrival_key(key));
            term.write(batch)?.await?;
        }
    }
    for copy in copies {
        if let Some(last) = latest.get(&copy.attempt.tenant).filter(|it| it.moves > copy.tail.arrival.moves) {
            let mut batch = Batch::new();
            Ready::set_aside(copy.tail, last).put(&mut batch);
            term.write(batch)?.await?;
        }
    }
    let mut batch = Batch::new();
    batch.delete(records::UNASKED);
    if group.services.directory.fleet.borrow().everyone().any(|node| node.key != group.home) {
        // A tenant that it has never heard of may live there, so absence no longer shows a removal.
        batch.put(records::RECORDS_REMOVALS, &[]);
    }
    term.write(batch)?.await.map(|()| group.roll_call.excuse_nobody())
}

async fn ask_fleet(
    groups: &Arc<Groups>,
    group: &Group,
    question: impl Fn() -> Request,
) -> Census<Vec<Notice>> {
    let (Group { roll_call, services, home, .. }, mut canvass) = (group, Canvass::new(groups));
    scopeguard::defer!(*roll_call.gaps.lock() = None);
    // No tenant can have moved to a keeper that is in no fleet.
    let is_outside = |node: PublicKey| node == services.key && services.fleet_node(node).is_err();
    let may_be_silent = |node: &PublicKey| node == home || is_outside(*node) || roll_call.is_excused(node);
    loop {
        match canvass.round(&question, FOR_ANSWER, may_be_silent).await {
            Ok(census) => return census,
            Err(gaps) => *roll_call.gaps.lock() = Some(gaps),
        }
        sleep(ASK_AGAIN).await;
    }
}

/// For the restored ledger of `home`, which has those tenants and has ready copies of the others or has removed them.
pub(in crate::durable) async fn answer_roll(
    groups: &Groups,
    home: PublicKey,
    tenants: Vec<PublicKey>,
    others: Vec<PublicKey>,
) -> Result<Answer<Vec<Notice>>> {
    let mut findings = BTreeMap::new();
    for group in groups.values().filter(|group| group.home != home) {
        let term = group.roll_call.term.lock().upgrade();
        let Some(term) = term.filter(|term| group.is_leased(term)) else { continue };
        let _deciding = term.moves.deciding.lock().await;
        // The word that it gave before its restore may still be on its way.
        for copy in term.ready_copies()? {
            if copy.tail.offer.source.nodes[0].key == home && tenants.contains(&copy.attempt.tenant) {
                term.write(copy.dropping())?.await?;
            }
        }
        term.moves
            .coming
            .lock()
            .retain(|_, incoming| incoming.source.as_ref().is_none_or(|it| it.nodes[0].key != home));
        let mut notices = Vec::new();
        for key in tenants.iter().chain(&others) {
            notices.extend(match (term.away(key)?, term.arrival(key)?.moves) {
                (Some(away), _) => Some(away.notice()?),
                (None, 0) => None,
                (None, moves) => Some(Notice { host: key.0, moves, address: group.services.address(&term)? }),
            });
        }
        findings.extend(group.is_leased(&term).then_some((group.home, notices)));
    }
    Ok(Answer::new(groups, findings))
}
