//! Grants as the `ticket` commands show them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use grano::{GrantInfo, GrantTree, Trace};
use serde::{Deserialize, Serialize};

use super::host::{Host, PAGE};
use crate::kinds::Kinds;

#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct GrantRow {
    pub id: String,
    pub kind: String,
    pub name: String,
    pub expires: Option<String>,
    pub state: String,
    pub first_contact: bool,
    pub login: bool,
    pub roles: Vec<String>,
    pub label: String,
    pub parents: Vec<String>,
}

pub(super) fn date(time: SystemTime) -> String {
    // The end of the year 9999, which is the last that can be written.
    let last = SystemTime::UNIX_EPOCH + Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(time.min(last)).to_string()
}

impl GrantRow {
    /// Its roles and its expiry, as cells of a table.
    pub(crate) fn limits(&self) -> (String, &str) {
        let roles = if self.roles.is_empty() { "-".into() } else { self.roles.join("+") };
        (roles, self.expires.as_deref().unwrap_or("never"))
    }

    /// Its kind as a cell of a table.
    pub(crate) fn opens(&self) -> String {
        if self.login { format!("{} (login)", self.kind) } else { self.kind.clone() }
    }

    pub(super) fn new(grant: GrantInfo, kinds: &Kinds) -> Self {
        let expired = grant.expires.is_some_and(|expires| expires <= SystemTime::now());
        Self {
            id: grant.id.to_string(),
            kind: kinds.name_of(&grant.type_name),
            name: grant.key,
            expires: grant.expires.map(date),
            state: match (expired, grant.closed) {
                (true, _) => "expired",
                (false, true) => "closed",
                (false, false) => "open",
            }
            .to_owned(),
            first_contact: grant.first_contact,
            login: grant.login,
            roles: grant.roles.iter().map(ToString::to_string).collect(),
            label: grant.label,
            parents: grant.parents.iter().map(ToString::to_string).collect(),
        }
    }
}

#[derive(grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct TreeRow {
    pub depth: usize,
    pub tenant: String,
    #[serde(flatten)]
    pub grant: GrantRow,
}

/// A tree of grants, which may be too large for one reply.
#[derive(Trace)]
pub(crate) struct TreeRows {
    #[trace(skip)]
    pub(super) tree: GrantTree,
    #[trace(skip)]
    pub(super) host: Arc<Host>,
}

#[grano::object]
impl TreeRows {
    /// The next page, which is empty at the end.
    pub async fn next(&mut self) -> grano::Result<Vec<TreeRow>> {
        let page = self.tree.next_page(PAGE).await?;
        let names: HashMap<_, _> =
            self.host.node.hosted_peers().into_iter().map(|peer| (peer.key(), peer)).collect();
        let rows = page.into_iter().map(|entry| {
            let name = names.get(&entry.host).and_then(|peer| peer.name());
            let tenant = name.map_or_else(|| entry.host.to_string(), str::to_owned);
            TreeRow { depth: entry.depth, tenant, grant: GrantRow::new(entry.grant, &self.host.kinds) }
        });
        Ok(rows.collect())
    }
}
