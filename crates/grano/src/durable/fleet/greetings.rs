//! Neighbours tell each other where they are, so that a node can change its address and nobody's configuration has to.
//!
//! A node's neighbours are the members of its ledgers and its fleet's seeds. A seed's are the whole fleet, and it
//! passes each new address on to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use grano_ledger::Phase;
use grano_vat::{Contact, Error, ErrorKind, Payload, PublicKey, Result};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::directory::Entries;
use crate::data;
use crate::durable::{Services, contact, records};
use crate::tickets::Routes;
use crate::tickets::requests::request;

/// To a neighbour's root, with the entries that concern both. Replies its own.
pub(in crate::durable) const GREET: &str = "greet";

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A neighbour that was down greets this node when it starts, so there is no hurry.
const TRY_AGAIN: Duration = Duration::from_secs(20);

/// The members of each ledger that this node may call. A copy that is being tried out must not call the real keepers.
fn ledgers(services: &Services) -> Vec<Vec<Contact>> {
    let mut ledgers = vec![services.ledger.keepers()];
    for status in services.ledger.status() {
        let has_joined =
            matches!(status.phase, Phase::Leading | Phase::Following | Phase::Behind | Phase::CutOff);
        if has_joined || status.home.0 != services.key.0 && status.phase != Phase::Outside {
            ledgers.push(status.members);
        }
    }
    ledgers.into_iter().map(|members| members.into_iter().map(contact).collect()).collect()
}

/// The members of the ledgers that have `other`.
fn shared(ledgers: &[Vec<Contact>], other: PublicKey) -> Vec<PublicKey> {
    let common = ledgers.iter().filter(|members| members.iter().any(|member| member.key == other));
    common.flatten().map(|member| member.key).collect()
}

/// Greets each neighbour when this node starts, and again whenever it has news for that one.
pub(in crate::durable) async fn run(services: Arc<Services>) {
    let (directory, mut greetings) = (&services.directory, JoinSet::new());
    if services.ledger.keepers().is_empty() && services.ledger.status().len() == 1 {
        drop(directory.fleet.subscribe().wait_for(|fleet| !fleet.seeds.is_empty()).await);
    }
    // What each was last sent, and when to try again if that failed.
    let mut sent = HashMap::<PublicKey, (Entries, Option<Instant>)>::new();
    loop {
        while let Some(outcome) = greetings.try_join_next() {
            if let Ok(Err(key)) = outcome {
                sent.entry(key).and_modify(|(_, retry)| *retry = Some(Instant::now() + TRY_AGAIN));
            }
        }
        sent.retain(|_, (_, retry)| retry.is_none_or(|time| time > Instant::now()));
        *Routes::of(&services.core).fleet_seeds.write() = directory.seeds();
        let (ledgers, mut fleet) = (ledgers(&services), directory.fleet.borrow().seeds.clone());
        let mut for_all = vec![services.key];
        if directory.fleet.borrow().is_seed(services.key) {
            for_all.extend(directory.readdressed());
            fleet.extend_from_slice(&directory.fleet.borrow().nodes);
        }
        for node in ledgers.iter().flatten().chain(&fleet).filter(|node| node.key != services.key) {
            let concerned = [shared(&ledgers, node.key), for_all.clone(), vec![node.key]].concat();
            let entries = directory.about(&concerned);
            if sent.get(&node.key).is_none_or(|(earlier, _)| *earlier != entries) {
                sent.insert(node.key, (entries, None));
                let (services, node) = (services.clone(), node.clone());
                greetings
                    .spawn(async move { greet(&services, &node, &concerned).await.map_err(|_| node.key) });
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn greet(services: &Services, node: &Contact, concerned: &[PublicKey]) -> Result<()> {
    let entries = records::to_bytes(&services.directory.about(concerned));
    let reply: Bytes = data::decode(services.call_node(node, request(GREET, &[&entries])).await?)?;
    // A new machine has only its configuration, whose addresses may all be old.
    let mut wanted = concerned.to_vec();
    if services.directory.fleet.borrow().is_seed(node.key) {
        wanted.extend(ledgers(services).iter().flatten().map(|member| member.key));
        wanted.extend(services.directory.fleet.borrow().everyone().map(|other| other.key));
    }
    learn(services, &reply, &wanted).await
}

pub(in crate::durable) async fn answer(
    services: &Services,
    from: Option<PublicKey>,
    told: &[u8],
) -> Result<Payload> {
    let refusal =
        || Error::new(ErrorKind::Refused, "only a node of the same ledger or fleet may say where it is");
    let from = from.ok_or_else(refusal)?;
    let mut concerned = shared(&ledgers(services), from);
    if concerned.is_empty() && !services.directory.fleet.borrow().has(from) {
        return Err(refusal());
    }
    concerned.extend([services.key, from]);
    let mut wanted = concerned.clone();
    if services.directory.fleet.borrow().is_seed(from) {
        *services.directory.greetings.lock().entry(from).or_default() += 1;
        wanted.extend(services.directory.fleet.borrow().everyone().map(|other| other.key));
    }
    learn(services, told, &wanted).await?;
    let fleet = services.directory.fleet.borrow();
    if fleet.is_seed(services.key) {
        concerned.extend(fleet.everyone().map(|node| node.key));
    }
    data::encode(&Bytes::from(records::to_bytes(&services.directory.about(&concerned))))
}

async fn learn(services: &Services, told: &[u8], concerned: &[PublicKey]) -> Result<()> {
    let (mut told, directory): (Entries, _) = (records::from_bytes(told)?, services.directory.clone());
    told.retain(|key, _| concerned.contains(key));
    if directory.learn(told) {
        let _ = services.runtime.spawn_blocking(move || directory.save()).await;
    }
    Ok(())
}
