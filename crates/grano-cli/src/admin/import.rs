//! Adding many tenants at once, each with its objects and their tickets.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use grano::Ticket;

use super::checked_name;
use super::host::{Host, bad_input};
use crate::args::GrantOptions;
use crate::failure::{Failure, Outcome};

/// Their tickets must fit in one reply.
const MOST_LINES: usize = 20_000;
/// So many share each sync.
const AT_ONCE: usize = 256;

/// A tenant's name, and perhaps the kind and name of a saved object.
type Line<'a> = (&'a str, Option<(&'a str, &'a str)>);

impl Host {
    fn parse<'a>(&self, line: &'a str) -> Outcome<Line<'a>> {
        match Vec::from_iter(line.split('/'))[..] {
            [tenant] => Ok((checked_name(tenant)?, None)),
            [tenant, kind, name] => {
                self.kinds.storage(kind)?;
                Ok((checked_name(tenant)?, Some((kind, checked_name(name)?))))
            }
            _ => Err(bad_input("write TENANT or TENANT/KIND/NAME".into())),
        }
    }

    /// Returns each line that names an object, with a new ticket. What exists stays as it is, so it can be repeated.
    pub(super) async fn import(&self, list: &str, may_mint: bool) -> Outcome<Vec<(String, Ticket)>> {
        let mut lines = BTreeSet::new();
        for (index, line) in list.lines().enumerate().filter(|(_, line)| !line.is_empty()) {
            let wrong =
                |why: Failure| why.context(format_args!("nothing was added, because of line {}", index + 1));
            lines.insert(self.parse(line).map_err(wrong)?);
        }
        let objects = Vec::from_iter(lines.iter().filter_map(|&(tenant, object)| Some((tenant, object?))));
        if lines.len() > MOST_LINES {
            return Err(bad_input(format!("a list can have {MOST_LINES} lines; split it")));
        } else if !may_mint && !objects.is_empty() {
            return Err(bad_input("the list names objects, so give --out FILE for their tickets".into()));
        }
        let _making = self.making.read().await;
        let tenants = BTreeSet::from_iter(lines.iter().map(|&(tenant, _)| tenant));
        self.node.peers().await?;
        let partly =
            |why: Failure| why.for_started().context("part of the list may have been added, so repeat it");
        self.add_all(tenants, &objects).await.map_err(partly)
    }

    async fn add_all(
        &self,
        tenants: BTreeSet<&str>,
        objects: &[(&str, (&str, &str))],
    ) -> Outcome<Vec<(String, Ticket)>> {
        all(Vec::from_iter(tenants.into_iter().map(|name| self.add_tenant(name)))).await?;
        all(Vec::from_iter(objects.iter().map(|&(tenant, (kind, name))| self.provide(tenant, kind, name))))
            .await?;
        all(Vec::from_iter(objects.iter().map(|&(tenant, (kind, name))| self.ticket(tenant, kind, name))))
            .await
    }

    async fn provide(&self, tenant: &str, kind: &str, name: &str) -> Outcome {
        let (peer, storage) = (self.node.peer(tenant).await?, self.kinds.storage(kind)?);
        if (storage.object_id)(peer.clone(), name.into()).await.is_err() {
            (storage.create)(peer, name.into()).await?;
        }
        Ok(())
    }

    async fn ticket(&self, tenant: &str, kind: &str, name: &str) -> Outcome<(String, Ticket)> {
        let peer = self.node.peer(tenant).await?;
        let grant = self.kinds.get(kind)?.mint(peer, name.into(), GrantOptions::default()).await?;
        tracing::info!(?tenant, ?kind, ?name, grant = %grant.id(), "ticket minted");
        Ok((format!("{tenant}/{kind}/{name}"), grant.into_ticket()))
    }
}

async fn all<T>(steps: Vec<impl Future<Output = Outcome<T>>>) -> Outcome<Vec<T>> {
    stream::iter(steps).buffered(AT_ONCE).try_collect().await
}
