//! Finding who serves a ledger, for a member whose folder is older than that ledger's keepers.

use std::time::Duration;

use grano_vat::{Error, ErrorKind, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::census::{Answer, Canvass, Census, Need};
use super::requests::Request;
use crate::durable::leadership::group::Groups;
use crate::durable::{Services, contact};

const FOR_ANSWER: Duration = Duration::from_secs(2);

/// What the node that serves a ledger says of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Service {
    by: PublicKey,
    /// With their addresses.
    keepers: Vec<(PublicKey, Vec<String>)>,
}

/// Nothing, unless this node serves the ledger of `home`.
pub(super) fn service(groups: &Groups, home: PublicKey) -> Answer<Service> {
    let services = &groups.own.services;
    let is_served = groups.get(&home).is_some_and(|group| group.leased().is_some());
    let status = services.ledger.status().into_iter().find(|it| is_served && it.home.0 == home.0);
    let describe = |status: grano_ledger::GroupStatus| {
        let members = status.members.into_iter().map(|it| services.directory.locate(contact(it)));
        let keepers = members.filter(|it| it.key != home).map(|it| (it.key, it.hints)).collect();
        (home, Service { by: services.key, keepers })
    };
    Answer::new(groups, status.map(describe).into_iter().collect())
}

/// Fails if the ledger is served by a node that this copy of it does not know.
///
/// A force hears only from the members that the copy names. It would put old records in place of those being served.
pub(in crate::durable) async fn check_no_stranger_serves(services: &Services, home: PublicKey) -> Result<()> {
    let Some(mut canvass) = Canvass::<Service>::of(services) else { return Ok(()) };
    let census = canvass.round(|| Request::Service(home), FOR_ANSWER, |_| Need::Nothing).await;
    let mut findings = census.map_or_else(|_| canvass.into_incomplete(), Census::into_findings);
    let Some(Service { by, keepers }) = findings.remove(&home) else { return Ok(()) };
    let copies = services.ledger.status().into_iter().filter(|it| it.home.0 == home.0);
    let mut known = copies.flat_map(|it| it.members.into_iter().map(|member| member.id).chain(it.absent));
    if by == home || known.any(|member| member.0 == by.0) {
        return Ok(());
    }
    let keepers = Vec::from_iter(keepers.iter().map(|(key, hints)| format!("{key}@{}", hints.join(","))));
    Err(Error::new(
        ErrorKind::Invalid,
        format!(
            "nothing was forced, since node {by} serves that ledger and this copy is out of date. \
             Give its home `keepers = {keepers:?}`, and restart that"
        ),
    ))
}
