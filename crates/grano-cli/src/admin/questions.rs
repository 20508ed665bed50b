//! What one node's operator asks of the others, through it.
//!
//! Questions and answers are JSON, so that nodes of different releases understand each other during an upgrade.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano::{Contact, Error, LedgerStatus, PublicKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::TenantRow;
use super::host::{Host, has_key};
use crate::config::parse_public_key;
use crate::failure::Outcome;
use crate::monitor::NodeReport;

const AT_ONCE: usize = 128;
pub(super) const FOR_ANSWER: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    Summary {
        with_methods: bool,
    },
    Find {
        name: String,
    },
    /// Only that [run](crate::monitor::Summary::run) restarts, so a repeat does nothing.
    Restart {
        run: String,
    },
    Load {
        window: Duration,
    },
    Move(super::placement::Order),
    /// Gives a ticket for each of these kinds and names.
    Furnish {
        tenant: String,
        objects: Vec<(String, String)>,
    },
}

/// Where the tenants of one name are.
#[derive(Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Search {
    pub found: Vec<Found>,
    /// The nodes for whose tenants nobody has answered.
    pub unasked: Vec<String>,
    /// The nodes at which a copy waits for the word of its last home.
    pub arriving: Vec<String>,
}

#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Found {
    pub name: String,
    pub key: String,
    pub home: String,
    /// The node that serves it, which is a keeper while its home is away.
    pub served_by: String,
    pub address: String,
}

/// One node's part of a search.
#[derive(Serialize, Deserialize)]
struct Findings {
    tenants: Vec<TenantRow>,
    /// The homes of the ledgers that it has searched.
    ledgers: Vec<PublicKey>,
    is_arriving: bool,
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it has no maps")
}

fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> grano::Result<T> {
    serde_json::from_slice(bytes)
        .map_err(|error| Error::failed(format!("the two releases differ too much: {error}")))
}

pub(super) fn address(node: &Contact) -> String {
    node.hints.first().cloned().unwrap_or_default()
}

impl Host {
    pub(crate) fn answer_fleet(self: &Arc<Self>) {
        let host = Arc::downgrade(self);
        grano::internals::answer_command(&self.node, move |question| {
            let host = host.upgrade().ok_or_else(|| Error::not_delivered("it has stopped"));
            async move { host?.answer(from_json(&question)?).await }
        });
    }

    async fn answer(&self, question: Question) -> grano::Result<Vec<u8>> {
        Ok(match question {
            Question::Summary { with_methods } => to_json(&self.monitor.summary(with_methods)),
            Question::Find { name } => to_json(&self.findings(&name)),
            Question::Load { window } => to_json(&self.monitor.load(window).await),
            Question::Move(order) => to_json(&self.obey(order).await?),
            Question::Furnish { tenant, objects } => {
                to_json(&self.furnish(&tenant, &objects).await.map_err(Error::failed)?)
            }
            Question::Restart { run } => to_json(&self.restart_if_spared(&run).await.map_err(Error::failed)?),
        })
    }

    fn findings(&self, name: &str) -> Findings {
        let served = || self.node.ledger_status().into_iter().filter(|it| it.is_serving);
        // In this order, since an arrival ends by serving the tenant.
        let (before, mut peers) = (Vec::from_iter(served()), self.node.hosted_peers());
        let is_arriving = before.iter().any(|it| it.arriving.iter().any(|it| it == name));
        let is_steady =
            |now: &LedgerStatus| before.iter().any(|it| (it.home, it.term) == (now.home, now.term));
        let ledgers = Vec::from_iter(served().filter(is_steady).map(|it| it.home));
        // A node that has lost its lease may still host a tenant.
        peers.retain(|peer| peer.home().is_some_and(|home| ledgers.contains(&home)));
        peers.retain(|peer| peer.name() == Some(name) || has_key(peer, name));
        Findings { tenants: peers.iter().map(TenantRow::of).collect(), ledgers, is_arriving }
    }

    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        node: PublicKey,
        question: &Question,
        patience: Duration,
    ) -> grano::Result<T> {
        from_json(&grano::internals::ask_command(&self.node, node, to_json(question), patience).await?)
    }

    /// The answers are in the order of `nodes`.
    pub(super) async fn ask_each<T: DeserializeOwned>(
        &self,
        nodes: Vec<Contact>,
        question: Question,
        patience: Duration,
    ) -> Vec<(Contact, grano::Result<T>)> {
        let question = &question;
        let ask = |(place, node): (usize, Contact)| async move {
            let answer = self.ask(node.key, question, patience).await;
            (place, (node, answer))
        };
        let asks = Vec::from_iter(nodes.into_iter().enumerate().map(ask));
        let mut answers: Vec<_> = stream::iter(asks).buffer_unordered(AT_ONCE).collect().await;
        answers.sort_by_key(|(place, _)| *place);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    /// The nodes with these keys, unless they have left the fleet.
    pub(super) fn nodes_among(&self, keys: &[String]) -> Outcome<Vec<Contact>> {
        let keys =
            std::collections::HashSet::<_>::from_iter(keys.iter().flat_map(|key| parse_public_key(key)));
        Ok(self.fleet()?.everyone().filter(|node| keys.contains(&node.key)).cloned().collect())
    }

    pub(super) async fn survey(&self, keys: &[String], with_methods: bool) -> Outcome<Vec<NodeReport>> {
        let nodes = self.nodes_among(keys)?;
        let report = |(node, answer): (Contact, grano::Result<_>)| NodeReport {
            key: node.key.to_string(),
            address: address(&node),
            silence: answer.as_ref().err().map(|error| error.message().to_owned()),
            summary: answer.ok(),
        };
        Ok(self
            .ask_each(nodes, Question::Summary { with_methods }, FOR_ANSWER)
            .await
            .into_iter()
            .map(report)
            .collect())
    }

    pub(super) async fn find_tenant(&self, name: String) -> Outcome<Search> {
        let search = self.search(&name).await?;
        // One that has moved between two answers is in neither.
        if search.found.is_empty() { self.search(&name).await } else { Ok(search) }
    }

    async fn search(&self, name: &str) -> Outcome<Search> {
        let nodes = Vec::from_iter(self.fleet()?.everyone().cloned());
        let (mut unasked, mut found) = (Vec::from_iter(nodes.iter().map(|node| node.key)), Vec::new());
        let mut arriving = Vec::new();
        for (node, answer) in self.ask_each(nodes, Question::Find { name: name.into() }, FOR_ANSWER).await {
            let Ok(Findings { tenants, ledgers, is_arriving }) = answer else { continue };
            arriving.extend(is_arriving.then(|| node.key.to_string()));
            unasked.retain(|home| !ledgers.contains(home));
            for TenantRow { name, key, home } in tenants {
                found.push(Found {
                    name,
                    key,
                    home,
                    served_by: node.key.to_string(),
                    address: address(&node),
                });
            }
        }
        Ok(Search { found, arriving, unasked: unasked.iter().map(ToString::to_string).collect() })
    }
}
