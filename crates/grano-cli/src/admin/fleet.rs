//! The fleet's nodes as an operator names them.

use grano::{Contact, Error, PublicKey};
use serde::{Deserialize, Serialize};

use super::host::{Host, bad_input};
use crate::config::format_contact;
use crate::failure::Outcome;

/// A node that has not taken a change to the fleet.
#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct Untold {
    pub node: String,
    pub why: String,
    /// It is only silent, and nothing waits for it.
    pub catches_up: bool,
}

impl Untold {
    /// The command is not done without the word of those that are `needed`.
    pub(super) fn all(nodes: Vec<(PublicKey, Error)>, needed: &[PublicKey]) -> Vec<Self> {
        let describe = |(key, why): (PublicKey, Error)| Self {
            node: key.to_string(),
            why: why.message().into(),
            catches_up: why.is_broken() && !needed.contains(&key),
        };
        nodes.into_iter().map(describe).collect()
    }
}

/// How a retirement has ended.
#[derive(grano::Data)]
pub(crate) struct Retired {
    pub key: String,
    /// Otherwise it may have been unable to say which ledgers it keeps.
    pub by_itself: bool,
    pub untold: Vec<Untold>,
}

/// Each node as `KEY@HOST:PORT`.
#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct FleetIds {
    pub seeds: Vec<String>,
    pub nodes: Vec<String>,
}

fn names_key(name: &str, key: PublicKey) -> bool {
    let start = name.split('@').next().unwrap_or_default().trim().to_lowercase();
    !start.is_empty() && key.to_string().starts_with(&start)
}

impl Host {
    pub(super) fn fleet(&self) -> Outcome<grano::Fleet> {
        let none =
            || bad_input("this node has no fleet; name a fleet file as `fleet` in its configuration".into());
        Some(self.node.fleet()).filter(|fleet| !fleet.seeds.is_empty()).ok_or_else(none)
    }

    /// Returns the ids of its keepers: those that are named, or else two that agree.
    pub(super) async fn add_node(
        &self,
        node: Contact,
        keepers: &[String],
    ) -> Outcome<(Vec<String>, Vec<Untold>)> {
        let named = keepers.iter().map(|name| self.fleet_node(name)).collect::<Outcome<Vec<_>>>()?;
        let mut others = Vec::from_iter(self.fleet()?.everyone().filter(|it| it.key != node.key).cloned());
        if let Some(other) = others.iter().find(|it| it.hints.iter().any(|hint| node.hints.contains(hint))) {
            return Err(bad_input(format!("node {} has that address; retire it first", other.key)));
        }
        others.retain(|it| named.is_empty() || named.contains(&it.key));
        if others.len() < 2 {
            return Err(bad_input("a new node needs two different nodes as its keepers".into()));
        }
        let mut untold = self.node.add_node(node.clone()).await?;
        others.sort_by_key(|it| untold.iter().all(|(silent, _)| *silent != it.key));
        let mut chosen = Vec::new();
        while let Some(keeper) = others.pop().filter(|_| chosen.len() < 2) {
            // A repeat of the command engages one that is silent now.
            if untold.iter().all(|(silent, _)| *silent != keeper.key) {
                match self.node.engage_keeper(keeper.clone(), node.clone()).await {
                    Err(_) if chosen.len() + others.len() >= 2 => continue,
                    Err(error) if error.is_broken() => untold.push((keeper.key, error)),
                    outcome => outcome?,
                }
            }
            chosen.push(keeper);
        }
        let keys = Vec::from_iter(chosen.iter().map(|keeper| keeper.key));
        Ok((chosen.iter().map(format_contact).collect(), Untold::all(untold, &keys)))
    }

    /// The key of a node that has left the fleet, by its id or by that key as listings shorten it.
    pub(super) fn retired_node(&self, name: &str) -> Option<String> {
        let mut retired = grano::internals::retired_nodes(&self.node).into_iter();
        retired.find(|key| name.len() >= 12 && names_key(name, *key)).map(|key| key.to_string())
    }

    /// By its address, its id or the start of its key.
    pub(super) fn fleet_node(&self, name: &str) -> Outcome<PublicKey> {
        let mut found = Vec::from_iter(self.fleet()?.everyone().filter_map(|node| {
            (names_key(name, node.key) || node.hints.iter().any(|hint| hint == name)).then_some(node.key)
        }));
        found.dedup();
        let [key] = found[..] else {
            return Err(bad_input(format!(
                "`{name}` is not one node of the fleet, or has retired; see `grano fleet list`"
            )));
        };
        Ok(key)
    }
}
