//! Asking other tenants about shares: who can reach a saved reference, and what a grant descends from.
//!
//! A tenant answers only from its own ledger, and marks each entry that *leads* to a further tenant. The asker follows
//! one by asking again with that route, and each tenant on it passes the question one step on. So only the asker
//! loops, and she can ask a further tenant only while the route to it stands.
//!
//! # On the wire
//!
//! `inquire` on a peer's root takes a secret of an id and its seal, as `parent` does. The id is a grant's, or that
//! of the holder's record of a saved reference.
//! `ask` on the result takes, in postcard, the question and a *route*. The question is that grant's ancestors, or
//! the grants of the objects that hold that saved reference.
//! The reply has entries from that ledger alone, and marks those that lead to another tenant. A route is a list of
//! such entries' ids: each tenant on it finds the first among its own, and asks that tenant with the rest.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::FutureExt;
use grano_vat::{Cap, Error, ErrorKind, Payload, PublicKey, Result, Role, turn};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::bars::Saving;
use super::open::unknown;
use super::remote::{RemoteParent, reach_of_caller};
use super::{OneMethod, Stored, has_ended};
use crate::data;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::node_bootstrap::arguments;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records;
use crate::tickets::requests::{INQUIRE, request};
use crate::tickets::{GrantId, Secret, Ticket};

const ASK: &str = "ask";

/// How long an answer may take. A keeper takes over within this.
const PATIENCE: Duration = Duration::from_secs(10);

const LONGEST_ROUTE: usize = 64;

/// The most entries in one answer.
pub(super) const MAX_ENTRIES: usize = 10_000;

/// How many questions one asker has open at once.
pub(super) const AT_ONCE: usize = 64;

/// One grant, as [`Access::path`](crate::Access::path) and [`Peer::holders`](crate::Peer::holders) show it.
///
/// If it is another node's, all of this is only that node's word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The peer that minted it, and alone can revoke it.
    pub host: PublicKey,
    /// Its id there.
    pub id: GrantId,
    /// The grants that it was minted under.
    pub parents: Vec<GrantId>,
    /// The type of the object that it opens.
    pub type_name: String,
    /// Whom it is for. This and the type are empty unless its host is asking, or
    /// [shows](crate::NodeBuilder::show_holders) that type's holders.
    pub label: String,
    /// It allows only what all of these do. Those of its ancestors are among them.
    #[serde(default)]
    pub roles: Vec<Role>,
    /// When it ends by itself. One of its parents may end sooner.
    #[serde(default)]
    pub expires: Option<SystemTime>,
    /// On a path: this node has not seen its host put it on the reference. The call ends with it, but any node that its
    /// holder has called could have added it. So never take such a grant for the caller's own.
    #[serde(default)]
    pub is_claimed: bool,
}

crate::data::serde::trusted!(Share: "share", MAP;);

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Question {
    /// The secret is a remote parent's.
    Ancestors,
    /// The secret names a saved reference's row.
    Holders,
    /// The secret is a remote parent's, under which the asker is about to mint. See [`stubs`](super::stubs).
    KeepStub(RemoteParent),
    /// The secret is a stub's.
    Reshares,
    /// The secret is a remote parent's, under which the asker is about to save. See [`bars`](super::bars).
    IsBarred(Saving),
}

/// A grant in this ledger, or one that it names in another.
pub(super) struct Finding {
    pub entry: Entry,
    /// Whom to ask for more.
    pub lead: Option<Ticket>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub share: Share,
    /// The tenant that knows more.
    pub leads_to: Option<PublicKey>,
}

impl Finding {
    pub fn new(share: Share, lead: Option<Ticket>) -> Self {
        Self { entry: Entry { share, leads_to: lead.as_ref().map(Ticket::host) }, lead }
    }
}

/// A question for the tenant that one of the asker's own findings leads to, or for one further on.
#[derive(Clone)]
pub(super) struct Route {
    first: Ticket,
    further: Vec<GrantId>,
}

impl Route {
    pub fn to(first: Ticket) -> Self {
        Self { first, further: Vec::new() }
    }

    /// The route that goes on by an entry of this one's answer.
    pub fn by(&self, entry: &Entry) -> Option<Self> {
        let further = entry.leads_to.map(|_| [&self.further[..], &[entry.share.id]].concat())?;
        Some(Self { first: self.first.clone(), further })
    }
}

impl Tenant {
    /// A grant as the tenant `asker` may see it, or else any other.
    pub(super) fn share(&self, (key, record): &Stored, asker: Option<PublicKey>) -> Share {
        let is_shown = asker == Some(key.host) || self.services().kinds.shows_holders(&record.object);
        let shown = |text: &String| if is_shown { text.clone() } else { String::new() };
        Share {
            host: key.host,
            id: key.id,
            parents: record.access(key.host).parents.keys().map(|parent| parent.id).collect(),
            type_name: shown(&record.object.type_name),
            label: shown(&record.label),
            roles: record.roles(),
            expires: record.expiry(),
            is_claimed: false,
        }
    }

    /// The answer is `None` if that tenant keeps it to itself. [`ErrorKind::Refused`] says that the route has ended.
    pub(super) async fn inquire(&self, question: Question, route: Route) -> Result<Option<Vec<Entry>>> {
        self.ask(question, route).await
    }

    pub(super) async fn ask<T: DeserializeOwned>(&self, question: Question, route: Route) -> Result<T> {
        if route.further.len() >= LONGEST_ROUTE {
            return Err(Error::overloaded(format_args!("it is over {LONGEST_ROUTE} steps away")));
        }
        let (peer, call) = (self.peer()?, request(ASK, &[&records::to_bytes(&(question, route.further))]));
        let late = |_| Error::not_delivered(format_args!("no answer came within {PATIENCE:?}"));
        let answer = self.apart(async move {
            let answer = peer.ask_host(&route.first, INQUIRE).call(call);
            tokio::time::timeout(PATIENCE, answer).await.map_err(late)?
        });
        records::from_bytes(&data::decode::<Bytes>(answer.await?)?)
    }

    /// An object that answers questions about what this secret names.
    pub fn informant(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (tenant, term, subject) = (self.clone(), term.clone(), self.unseal(secret)?);
        let answer = move |call: Payload| tenant.clone().answer(term.clone(), subject, call).boxed();
        Ok(self.peer()?.raw().host(Box::new(OneMethod(ASK, answer))))
    }

    async fn answer(
        self: Arc<Self>,
        term: Arc<LeaderTerm>,
        subject: [u8; 16],
        call: Payload,
    ) -> Result<Payload> {
        let [argument] = arguments(&call)?;
        let (question, route): (Question, Vec<GrantId>) = records::from_bytes(argument)?;
        let findings = match &question {
            Question::KeepStub(stub) => {
                let caller = turn::caller().map(|it| it.peer);
                let stub = stub.clone().confined(reach_of_caller(&term.core));
                return encode(&self.keep_stub(&term, GrantId(subject), stub, caller).await?);
            }
            Question::IsBarred(saving) => {
                let is_barred = saving.is_barred_at(&term, self.space)?;
                return if self.group.is_leased(&term) { encode(&is_barred) } else { Err(moved()) };
            }
            Question::Reshares => {
                let entries = self.tell_reshares(&term, subject).await?;
                return if self.group.is_leased(&term) { encode(&entries) } else { Err(moved()) };
            }
            Question::Ancestors => {
                Some(self.ancestors(&term, vec![self.grant_key(GrantId(subject))], None).await?)
            }
            Question::Holders => self.holders_of_row(&term, subject).await?,
        };
        let answer = match (findings, route.split_first()) {
            _ if !self.group.is_leased(&term) => return Err(moved()),
            (None, _) => None,
            (Some(findings), None) => Some(findings.into_iter().map(|it| it.entry).collect()),
            (Some(findings), Some((next, further))) => {
                let lead = findings.into_iter().find_map(|it| it.lead.filter(|_| it.entry.share.id == *next));
                self.inquire(question, Route { first: lead.ok_or_else(unknown)?, further: further.to_vec() })
                    .await?
            }
        };
        encode(&answer)
    }
}

fn encode(answer: &impl Serialize) -> Result<Payload> {
    data::encode(&Bytes::from(records::to_bytes(answer)))
}

/// For a question about a grant that a call came through.
pub(super) fn ended_meanwhile(error: Error) -> Error {
    match has_ended(&error) {
        true => Error::new(ErrorKind::Revoked, "a grant that this access came through has ended"),
        false => error,
    }
}
