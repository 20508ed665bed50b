//! Adding many tenants at once, each with its objects and their tickets.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use grano::{Peer, Ticket};

use super::checked_name;
use super::host::{Host, bad_input};
use super::questions::Question;
use crate::args::GrantOptions;
use crate::failure::{Failure, Outcome};

/// Their tickets must fit in one reply.
const MOST_LINES: usize = 20_000;
/// So many share each sync.
const AT_ONCE: usize = 256;
/// Each asks the whole fleet.
const PLACED_AT_ONCE: usize = 16;
const FOR_OBJECTS: Duration = Duration::from_secs(60);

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

    /// Each tenant of the list, with the kinds and names of its objects.
    fn parse_list<'a>(
        &self,
        entries: &'a [(usize, Cow<'a, str>)],
        may_mint: bool,
    ) -> Outcome<BTreeMap<&'a str, Vec<(&'a str, &'a str)>>> {
        let mut lines = BTreeSet::new();
        for (number, line) in entries {
            lines.insert(self.parse(line).map_err(|why| wrong_line(*number, why))?);
        }
        if lines.len() > MOST_LINES {
            return Err(bad_input(format!("a list can have {MOST_LINES} lines; split it")));
        } else if !may_mint && lines.iter().any(|(_, object)| object.is_some()) {
            return Err(bad_input("the list names objects, so give --out FILE for their tickets".into()));
        }
        let mut tenants = BTreeMap::<_, Vec<_>>::new();
        lines.into_iter().for_each(|(tenant, object)| tenants.entry(tenant).or_default().extend(object));
        Ok(tenants)
    }

    /// Returns each line that names an object, with a new ticket. What exists stays as it is, so it can be repeated.
    pub(super) async fn import(&self, list: &str, may_mint: bool) -> Outcome<Vec<(String, Ticket)>> {
        let entries = entries(list)?;
        let tenants = self.parse_list(&entries, may_mint)?;
        let _making = self.making.read().await;
        self.node.peers().await?;
        let adding = async {
            let peers = all(Vec::from_iter(tenants.keys().map(|name| self.add_tenant(name)))).await?;
            let mut objects = Vec::new();
            for (peer, its) in peers.iter().zip(tenants.values()) {
                objects.extend(its.iter().map(|&(kind, name)| (peer, kind, name)));
            }
            self.provide_all(&objects).await
        };
        adding.await.map_err(partly)
    }

    /// The same, for tenants that are anywhere in the fleet or are to be spread over it.
    pub(super) async fn import_to_fleet(&self, list: &str, may_mint: bool) -> Outcome<Vec<(String, Ticket)>> {
        let entries = entries(list)?;
        let tenants = self.parse_list(&entries, may_mint)?;
        let steps = Vec::from_iter(tenants.iter().map(|(name, objects)| self.place(name, objects)));
        stream::iter(steps).buffered(PLACED_AT_ONCE).try_concat().await.map_err(partly)
    }

    async fn place(&self, name: &str, objects: &[(&str, &str)]) -> Outcome<Vec<(String, Ticket)>> {
        let (placement, mut tickets) = (self.add_to_fleet(name).await?, Vec::new());
        for some in objects.chunks(AT_ONCE) {
            let objects = some.iter().map(|&(kind, name)| (kind.into(), name.into())).collect();
            let question = Question::Furnish { tenant: placement.key.to_string(), objects };
            for (line, ticket) in
                self.ask::<Vec<(String, String)>>(placement.served_by, &question, FOR_OBJECTS).await?
            {
                tickets.push((line, ticket.parse()?));
            }
        }
        Ok(tickets)
    }

    /// For the node that imports a list. The tenant is named by its key.
    pub(super) async fn furnish(
        &self,
        tenant: &str,
        objects: &[(String, String)],
    ) -> Outcome<Vec<(String, String)>> {
        let (_making, peer) = (self.making.read().await, self.tenant(tenant).await?);
        let objects = Vec::from_iter(objects.iter().map(|(kind, name)| (&peer, &**kind, &**name)));
        Ok(self.provide_all(&objects).await?.into_iter().map(|(line, it)| (line, it.to_string())).collect())
    }

    async fn provide_all(&self, objects: &[(&Peer, &str, &str)]) -> Outcome<Vec<(String, Ticket)>> {
        all(Vec::from_iter(objects.iter().map(|&(peer, kind, name)| self.provide(peer, kind, name)))).await?;
        all(Vec::from_iter(objects.iter().map(|&(peer, kind, name)| self.ticket(peer, kind, name)))).await
    }

    async fn provide(&self, peer: &Peer, kind: &str, name: &str) -> Outcome {
        let storage = self.kinds.storage(kind)?;
        if (storage.object_id)(peer.clone(), name.into()).await.is_err() {
            (storage.create)(peer.clone(), name.into()).await?;
        }
        Ok(())
    }

    async fn ticket(&self, peer: &Peer, kind: &str, name: &str) -> Outcome<(String, Ticket)> {
        let tenant = peer.name().unwrap_or_default();
        let grant = self.kinds.get(kind)?.mint(peer.clone(), name.into(), GrantOptions::default()).await?;
        tracing::info!(?tenant, ?kind, ?name, grant = %grant.id(), "ticket minted");
        Ok((format!("{tenant}/{kind}/{name}"), grant.into_ticket()))
    }
}

/// Each with the number of its line.
fn entries(list: &str) -> Outcome<Vec<(usize, Cow<'_, str>)>> {
    let mut entries = Vec::new();
    for (line, number) in list.lines().zip(1..) {
        let entry = crate::list::entry(line, entries.is_empty());
        entries
            .extend(entry.map_err(|why| wrong_line(number, bad_input(why.into())))?.map(|it| (number, it)));
    }
    Ok(entries)
}

fn wrong_line(number: usize, why: Failure) -> Failure {
    why.context(format_args!("nothing was added, because of line {number}"))
}

fn partly(why: Failure) -> Failure {
    why.for_started().context("part of the list may have been added, so repeat it")
}

async fn all<T>(steps: Vec<impl Future<Output = Outcome<T>>>) -> Outcome<Vec<T>> {
    stream::iter(steps).buffered(AT_ONCE).try_collect().await
}
