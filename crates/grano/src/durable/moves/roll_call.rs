//! A restored ledger may hold tenants that have since moved, or been restored elsewhere. So it asks every ledger of the
//! fleet about them, and sets aside those that [must give way](super::sightings). It asks the same about those that it
//! has removed, and those whose moves it may have left unfinished.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result, SecretKey};
use grano_vat::dep::Mutex;
use tokio::time::{Instant, sleep};

use super::Offer;
use super::lines::moves_after_restore;
use super::rows::{Arrival, Away, Ready, Tail, arrival_key};
use super::sightings::{Report, Seen, Sighting, Sightings};
use crate::durable::fleet::census::{Answer, Canvass, Census, Gaps, Need};
use crate::durable::fleet::requests::Request;
use crate::durable::fleet::seeds;
use crate::durable::leadership::group::{Group, Groups};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};

const ASK_AGAIN: Duration = Duration::from_millis(250);
const FOR_ANSWER: Duration = Duration::from_secs(3);
const AT_ONCE: usize = 256;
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
    let (tenants, copies, words) = (term.peer_keys()?, term.ready_copies()?, term.words_given()?);
    let (removed, inherited) = (term.removed_tenants()?, term.inherited_removals()?);
    let claim = |tenant| Ok(Sighting { tenant, moves: term.arrival(&tenant)?.moves, seen: Seen::Here });
    let sightings = tenants.values().map(SecretKey::public).map(claim);
    let sightings = sightings.chain(copies.iter().map(|copy| Ok(copy.sighting()))).collect::<Result<_>>()?;
    let own = Report { ledger: group.services.address(term)?, is_asking: true, sightings };
    let others = words.iter().map(|(key, _)| key).chain(inherited.iter().map(|it| &it.tenant));
    let others = Vec::from_iter(others.chain(&removed).copied());
    let mut reports = gather(groups, group, own, others).await;

    // Another restored ledger has either asked by now, or hears what is decided here.
    let _deciding = term.moves.deciding.lock().await;
    reports.extend(std::mem::take(&mut *term.moves.askers.lock()).into_values());
    let (sightings, mut staying) = (Sightings::new(&reports), Vec::new());
    for (name, secret) in &tenants {
        let key = secret.public();
        let arrival = term.arrival(&key)?;
        if let Some(last) = sightings.successor(&key, arrival.moves, group.home) {
            tracing::warn!(
                peer = name, to = %last.address.nodes[0].key,
                "a restored peer has had another home since. Its copy here is dropped once that node says that it has all \
                 of it. A copy that stays may be the newer: `grano tenant force` (`Node::force_arrival`) serves it if the \
                 peer has no home, and otherwise drops it"
            );
            let offer = Offer::of_records(name, &last, term)?;
            let mut tail = Tail::new(offer, secret, term.closing_of(key)?, Vec::new());
            tail.arrival.ledgers_generation = term.generation;
            let mut batch = Away::at(last.address.clone(), secret, last.moves).leaving(name, &key);
            Ready::set_aside(tail, arrival.moves, &last).put(&mut batch);
            term.write(batch)?.await?;
        } else {
            let moves = moves_after_restore(sightings.most_moves(&key).max(arrival.moves));
            staying.push((key, Arrival { moves, ..arrival }));
        }
    }
    for some in staying.chunks(AT_ONCE) {
        let mut batch = Batch::new();
        some.iter().for_each(|(key, arrival)| batch.put(&arrival_key(key), &records::to_bytes(arrival)));
        term.write(batch)?.await?;
    }
    for key in &removed {
        if sightings.successor(key, term.arrival(key)?.moves, group.home).is_some() {
            term.forget_removal(key).await?;
        }
    }
    for removal in inherited {
        if sightings.successor(&removal.tenant, removal.moves, group.home).is_some() {
            term.forget_inherited_removal(&removal.tenant).await?;
        }
    }
    for copy in copies {
        // The count that it had at its source, which will say what has become of it if it is still there.
        let (moves, source) =
            (copy.tail.arrival.moves.saturating_sub(1), copy.tail.offer.source.nodes[0].key);
        let last = sightings.successor(&copy.attempt.tenant, copy.tail.arrival.moves, group.home);
        if let Some(last) = last.filter(|it| it.moves > moves || it.address.nodes[0].key != source) {
            let mut batch = Batch::new();
            Ready::set_aside(copy.tail, moves, &last).put(&mut batch);
            term.write(batch)?.await?;
        }
    }
    // A copy that still waits for such a word would become a second home.
    for some in
        Vec::from_iter(words.into_iter().filter(|(key, _)| sightings.home(key).is_some())).chunks(AT_ONCE)
    {
        let mut batch = Batch::new();
        some.iter().for_each(|(key, away)| away.put_without_word(key, &mut batch));
        term.write(batch)?.await?;
    }
    let mut batch = Batch::new();
    batch.delete(records::UNASKED);
    if group.services.directory.fleet.borrow().everyone().any(|node| node.key != group.home) {
        // A tenant that it has never heard of may live there, so absence no longer shows a removal.
        batch.put(records::RECORDS_REMOVALS, &[]);
    }
    term.write(batch)?.await.map(|()| group.roll_call.excuse_nobody())
}

/// Repeats the census until no tenant of `own` can have moved past it.
async fn gather(groups: &Arc<Groups>, group: &Group, own: Report, others: Vec<PublicKey>) -> Vec<Report> {
    let (mut reports, mut is_sure) = (Vec::new(), own.sightings.is_empty() && others.is_empty());
    while !is_sure {
        let question = || Request::Roll { asker: own.clone(), others: others.clone() };
        let latest = Vec::from_iter(ask_fleet(groups, group, question).await.into_findings().into_values());
        let (now, earlier) = (Sightings::new(&latest), Sightings::new(&reports));
        is_sure = !own.sightings.iter().any(|it| now.may_have_slipped(&it.tenant, &earlier));
        reports = latest;
    }
    reports
}

async fn ask_fleet(groups: &Arc<Groups>, group: &Group, question: impl Fn() -> Request) -> Census<Report> {
    let (Group { roll_call, services, home, .. }, mut canvass) = (group, Canvass::new(groups));
    scopeguard::defer!(*roll_call.gaps.lock() = None);
    // No tenant can have moved to a keeper that is in no fleet.
    let is_outside = |node: PublicKey| node == services.key && services.fleet_node(node).is_err();
    let need = |node: &PublicKey| match node {
        _ if node == home || is_outside(*node) => Need::Nothing,
        _ if roll_call.is_excused(node) => Need::AnswerIfItRuns,
        _ => Need::Answer,
    };
    loop {
        match canvass.round(&question, FOR_ANSWER, need).await {
            Ok(census) => return census,
            Err(gaps) => *roll_call.gaps.lock() = Some(gaps),
        }
        sleep(ASK_AGAIN).await;
    }
}

/// For a restored ledger, about the tenants in its report and those others.
pub(in crate::durable) async fn answer_roll(
    groups: &Groups,
    asker: Report,
    others: Vec<PublicKey>,
) -> Result<Answer<Report>> {
    let asked = HashSet::from_iter(asker.sightings.iter().map(|it| it.tenant).chain(others));
    let mut findings = BTreeMap::new();
    for group in groups.values().filter(|group| group.home != asker.home()) {
        let term = group.roll_call.term.lock().upgrade();
        let Some(term) = term.filter(|term| group.is_leased(term)) else { continue };
        let _locks = (term.moves.forcing.read().await, term.moves.deciding.lock().await);
        make_way(&term, &asker).await?;
        let report = report(&group, &term, &asked)?;
        if report.is_asking {
            term.moves.askers.lock().insert(asker.home(), asker.clone());
        }
        findings.extend(group.is_leased(&term).then_some((group.home, report)));
    }
    Ok(Answer::new(groups, findings))
}

/// Ends whatever rests on what the asker's ledger said before its restore.
async fn make_way(term: &LeaderTerm, asker: &Report) -> Result<()> {
    let claims = asker.sightings.iter().filter(|it| it.seen == Seen::Here);
    let claims: HashMap<_, _> = claims.map(|it| (it.tenant, it.moves)).collect();
    for mut copy in term.ready_copies()? {
        if copy.tail.offer.source.nodes[0].key == asker.home() && claims.contains_key(&copy.attempt.tenant) {
            // Its word may still be on its way.
            let mut batch = Batch::new();
            copy.attempt.id = rand::random();
            copy.put(&mut batch);
            term.write(batch)?.await?;
        }
    }
    term.moves.coming.lock().retain(|tenant, incoming| match &incoming.source {
        Some(source) => source.nodes[0].key != asker.home(),
        None => !claims.contains_key(tenant),
    });
    for (tenant, moves) in claims {
        if term.has_removed(&tenant)? && term.arrival(&tenant)?.moves < moves {
            term.forget_removal(&tenant).await?;
        }
        if term.inherited_removal(&tenant)? <= Some(moves) {
            term.forget_inherited_removal(&tenant).await?;
        }
    }
    Ok(())
}

fn report(group: &Group, term: &LeaderTerm, asked: &HashSet<PublicKey>) -> Result<Report> {
    let unserved = if group.leased().is_some() { HashMap::new() } else { term.peer_keys()? };
    let unserved: HashSet<_> = unserved.values().map(SecretKey::public).collect();
    let copies = term.ready_copies()?;
    let mut sightings =
        Vec::from_iter(copies.iter().map(Ready::sighting).filter(|it| asked.contains(&it.tenant)));
    for &tenant in asked {
        let mut add = |moves, seen| sightings.push(Sighting { tenant, moves, seen });
        if unserved.contains(&tenant) || term.of(Space::of(&tenant)).is_some() {
            add(term.arrival(&tenant)?.moves, Seen::Here);
        } else if let Some(away) = term.away(&tenant)? {
            let notice = away.notice()?;
            add(notice.moves, Seen::Away(notice.address, away.word.map(|(attempt, _)| attempt)));
        } else if term.has_removed(&tenant)? {
            add(term.arrival(&tenant)?.moves, Seen::Removed);
        }
        if let Some(moves) = term.inherited_removal(&tenant)? {
            add(moves, Seen::Removed);
        }
        if let Some(moves) = seeds::announced_moves(term, &tenant)? {
            add(moves, Seen::Announced);
        }
    }
    let is_asking = term.read::<()>(records::UNASKED)?.is_some();
    Ok(Report { ledger: group.services.address(term)?, is_asking, sightings })
}
