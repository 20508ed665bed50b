//! What only the nodes of one fleet may ask of each other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use grano_vat::{Contact, Error, ErrorKind, Payload, PublicKey, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::bequests::{self, Removal};
use super::history::{Change, Changes, Digest, Parts};
use super::relief::{self, Leaver};
use super::{census, membership, news, placement, questions, retirement, room, stand_ins};
use crate::data;
use crate::durable::disk::Margin;
use crate::durable::leadership::group::Groups;
use crate::durable::moves::{self, Attempt, Gone, Offer, Page, Report, Tail};
use crate::durable::records::{from_bytes, to_bytes};
use crate::durable::{Services, grants, task_error};
use crate::tickets::requests::request;

/// To a node's root, with a [`Request`].
pub(in crate::durable) const FLEET: &str = "fleet";

/// No longer request from outside the fleet is decoded.
const LONGEST_OPEN: usize = 4096;

const UNLISTED: &str = "does not list the caller";
const RETIRED: &str = ", which has retired";

/// Whether a node has answered that the caller is not in its fleet.
pub(super) fn is_unlisted(error: &Error) -> bool {
    error.kind() == ErrorKind::Refused && error.message().contains(UNLISTED)
}

pub(super) fn says_retired(error: &Error) -> bool {
    is_unlisted(error) && error.message().ends_with(RETIRED)
}

/// [`carry_out`] names the function that answers each.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) enum Request {
    Offer(Offer),
    Page(Attempt, Page),
    Tail(Attempt, Box<Tail>),
    Conclude(Attempt, Option<Gone>),
    Outcome {
        home: PublicKey,
        attempt: Attempt,
        moves: u64,
    },
    Roll {
        asker: Report,
        others: Vec<PublicKey>,
    },
    Keep(#[serde(with = "WrittenContact")] Contact),
    Changed(PublicKey, Change),
    Relieve {
        leaver: Leaver,
        heirs: Vec<PublicKey>,
    },
    /// Like the next, it may come from outside the fleet, since a ledger's members need not share one.
    CanSpare(Leaver),
    Consent,
    Wards,
    Compare(Digest),
    Trade(Parts, Changes),
    List,
    Program(questions::Channel, Vec<u8>),
    Reshares(grants::Wanted),
    /// To a seed, which asks everybody.
    AllReshares(grants::Wanted),
    Trace(PublicKey),
    Revive {
        tenant: PublicKey,
        home: PublicKey,
    },
    Arriving(PublicKey),
    Bequeath(Vec<Removal>),
    /// Only its refusal says anything.
    IsListed,
    Room,
    Add(String),
    Name(String),
    Part(PublicKey),
    /// [`Keep`](Self::Keep), for a home that has yet to start.
    Engage(#[serde(with = "WrittenContact")] Contact),
    Claim(super::claims::Claim),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Contact")]
struct WrittenContact {
    key: PublicKey,
    hints: Vec<String>,
}

impl Services {
    pub fn fleet_node(&self, key: PublicKey) -> Result<Contact> {
        let stranger = || Error::new(ErrorKind::Invalid, format!("node {key} is not in this node's fleet"));
        self.directory.fleet.borrow().everyone().find(|node| node.key == key).cloned().ok_or_else(stranger)
    }
}

impl Groups {
    /// `node` may be this one.
    pub async fn ask<T: DeserializeOwned>(self: &Arc<Self>, node: &Contact, asked: Request) -> Result<T> {
        let services = &self.own.services;
        if node.key == services.key {
            return from_bytes(&carry_out(self, asked).await?);
        }
        let reply = services.call_node(node, request(FLEET, &[&to_bytes(&asked)])).await?;
        from_bytes(&data::decode::<Bytes>(reply)?)
    }

    pub async fn ask_within<T: DeserializeOwned>(
        self: &Arc<Self>,
        patience: Duration,
        node: &Contact,
        asked: Request,
    ) -> Result<T> {
        let late = |_| Error::new(ErrorKind::OutcomeUnknown, format!("no answer within {patience:?}"));
        tokio::time::timeout(patience, self.ask(node, asked)).await.map_err(late)?
    }
}

/// Whether a node that is not in the fleet may ask that.
fn is_open(services: &Services, from: Option<PublicKey>, asked: &Request) -> bool {
    match asked {
        // Every ticket names the keepers.
        Request::CanSpare(_) => from.is_some(),
        Request::Consent => services.keeps_for().iter().any(|home| Some(home.key) == from),
        Request::Claim(claim) => claim.is_proven(services, from),
        _ => false,
    }
}

pub(in crate::durable) async fn answer(
    groups: &Arc<Groups>,
    from: Option<PublicKey>,
    asked: &[u8],
) -> Result<Payload> {
    let services = &groups.own.services;
    let is_open =
        || asked.len() <= LONGEST_OPEN && from_bytes(asked).is_ok_and(|it| is_open(services, from, &it));
    if !from.is_some_and(|from| services.directory.fleet.borrow().has(from)) && !is_open() {
        let why = if from.is_some_and(|from| services.knows_retired(&from)) { RETIRED } else { "" };
        return Err(Error::refused(format_args!("the fleet of node {} {UNLISTED}{why}", services.key)));
    }
    // In a task, so that it ends even if its caller has gone, and holds up no worker.
    let (groups, asked) = (groups.clone(), from_bytes(asked)?);
    let answering = services.runtime.spawn(async move { carry_out(&groups, asked).await });
    data::encode(&Bytes::from(answering.await.map_err(task_error)??))
}

fn carry_out(groups: &Arc<Groups>, asked: Request) -> BoxFuture<'_, Result<Vec<u8>>> {
    let own = &groups.own;
    async move {
        Ok(match asked {
            Request::Offer(offer) => to_bytes(&moves::take_offer(own, offer).await?),
            Request::Page(attempt, page) => {
                to_bytes(&moves::take_page(own, attempt, page, Margin::SecondCopy).await?)
            }
            Request::Tail(attempt, tail) => to_bytes(&moves::take_tail(own, attempt, *tail).await?),
            Request::Conclude(attempt, word) => to_bytes(&moves::take_word(own, attempt, word).await?),
            Request::Outcome { home, attempt, moves } => {
                to_bytes(&moves::outcome(groups, home, attempt, moves)?)
            }
            Request::Roll { asker, others } => to_bytes(&moves::answer_roll(groups, asker, others).await?),
            Request::Trace(tenant) => to_bytes(&moves::traces(groups, tenant)?),
            Request::Revive { tenant, home } => to_bytes(&moves::revive(groups, tenant, home).await?),
            Request::Arriving(source) => to_bytes(&retirement::arriving(groups, source)?),
            Request::Bequeath(removals) => to_bytes(&bequests::inherit(own, removals).await?),
            Request::Reshares(wanted) => to_bytes(&grants::reshares(groups, wanted).await?),
            Request::AllReshares(wanted) => to_bytes(&grants::all_reshares(groups, wanted).await),
            Request::IsListed => to_bytes(&()),
            Request::Keep(home) => to_bytes(&membership::keep_for(groups, home).await?),
            Request::Engage(home) => to_bytes(&membership::engage(groups, home).await?),
            Request::Claim(claim) => to_bytes(&claim.note(&own.services)),
            Request::Changed(node, change) => to_bytes(&news::hear(groups, node, change).await?),
            Request::Relieve { leaver, heirs } => to_bytes(&relief::relieve(groups, leaver, heirs).await?),
            Request::CanSpare(leaver) => to_bytes(&own.services.check_can_spare(leaver)?),
            Request::Consent => to_bytes(&relief::consent(groups)?),
            Request::Wards => to_bytes(&relief::wards(&own.services)),
            Request::Compare(digest) => to_bytes(&news::compare(&own.services, digest)?),
            Request::Trade(parts, told) => to_bytes(&news::trade(groups, parts, told)),
            Request::List => to_bytes(&census::listed(groups)),
            Request::Program(channel, question) => {
                to_bytes(&questions::answer(&own.services, channel, question).await?)
            }
            Request::Room => to_bytes(&room::room(own)?),
            Request::Add(name) => to_bytes(&placement::add(groups, name).await?),
            Request::Name(name) => to_bytes(&placement::findings(groups, &name).await?),
            Request::Part(home) => to_bytes(&stand_ins::part(groups, home)),
        })
    }
    .boxed()
}
