//! Whoever serves a tenant tells the seeds its signed address. They keep that in their ledgers, and give it to anybody.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::future::join_all;
use grano_ledger::Batch;
use grano_vat::{Contact, Error, ErrorKind, Payload, PublicKey, Result};
use tokio::time::{sleep, timeout};

use crate::durable::leadership::group::{Group, Groups, Tenant};
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::{Services, contact, ledger_error, records};
use crate::tickets::address::{Address, Notice, written};
use crate::tickets::follow::Whereabouts;
use crate::tickets::requests::request;
use crate::{Peer, data};

/// To a seed's root, with signed notices. Replies once it has saved them.
pub(in crate::durable) const ANNOUNCE: &str = "announce";

const LOOK_EVERY: Duration = Duration::from_secs(1);
const TRY_AGAIN: Duration = Duration::from_secs(5);
/// A seed may have lost its disk, and its greeting too.
const REPEAT: Duration = Duration::from_secs(3600);
/// Checking this many takes a few milliseconds of the seed's worker.
const AT_ONCE: usize = 64;
const MAX_NOTICE_BYTES: usize = 8192;

impl Services {
    /// Where to look for this ledger's tenants from now on.
    pub fn address(&self, term: &LeaderTerm) -> Result<Address> {
        let mut members = term.leadership.members();
        // A ticket will outlast the wait for keepers that have yet to join.
        if members.len() == 1 {
            members.extend(self.ledger.keepers());
        }
        let mut nodes = members.into_iter().map(|member| self.directory.locate(contact(member)));
        let home = nodes.next().ok_or_else(|| Error::failed("the ledger has no members"))?;
        Ok(Address::new(home, nodes, self.directory.seeds()))
    }
}

/// Keeps every seed told, for as long as the term lasts.
pub(in crate::durable) async fn announce(group: &Group, term: &LeaderTerm) {
    let services = &group.services;
    let news = || (services.directory.seeds(), services.address(term).ok());
    loop {
        drop(services.directory.fleet.subscribe().wait_for(|fleet| !fleet.seeds.is_empty()).await);
        let told = news();
        let others = || told.0.iter().filter(|seed| seed.key != services.key);
        let telling =
            told.1.iter().flat_map(|address| others().map(move |seed| tell(group, term, seed, address)));
        let telling = join_all(telling);
        let until_outdated = async {
            while news() == told {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            _ = telling => sleep(LOOK_EVERY).await,
            _ = timeout(REPEAT, until_outdated) => {}
        }
    }
}

/// Tells one seed of each tenant once, and again if it may have started with an empty disk. It never returns.
async fn tell(group: &Group, term: &LeaderTerm, seed: &Contact, address: &Address) {
    let greetings = || group.services.directory.greetings.lock().get(&seed.key).copied();
    loop {
        let (greeted, mut told) = (greetings(), HashSet::new());
        let mut seen = term.moves.newly_removed.lock().len();
        let mut removed = term.removed_tenants().unwrap_or_default();
        while greetings() == greeted {
            let untold = Vec::from_iter(
                tenants(group)
                    .filter(|it| !told.contains(&(it.key, it.moves)))
                    .map(|it| (it.secret.clone(), it.moves)),
            );
            for some in untold.chunks(AT_ONCE) {
                let notices =
                    some.iter().map(|(secret, moves)| Notice::sign(secret, *moves, address.clone()));
                send(group, term, seed, notices.collect()).await;
                told.extend(some.iter().map(|(secret, moves)| (secret.public(), *moves)));
            }
            let newly = term.moves.newly_removed.lock()[seen..].to_vec();
            seen += newly.len();
            for some in [std::mem::take(&mut removed), newly].concat().chunks(AT_ONCE) {
                let notices = some.iter().filter_map(|it| term.read_bytes(&records::notice_key(it)).ok()?);
                send(group, term, seed, notices.collect()).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Returns once the seed has them.
async fn send(group: &Group, term: &LeaderTerm, seed: &Contact, notices: Vec<Vec<u8>>) {
    let mut failures = 0u64;
    while !notices.is_empty() {
        if !group.is_leased(term) {
            sleep(LOOK_EVERY).await;
            continue;
        }
        let call = request(ANNOUNCE, &[&records::to_bytes(&notices)]);
        let Err(error) = group.services.call_node(seed, call).await else { return };
        failures += 1;
        // Nodes start in any order, so one failure is usual.
        if failures == if error.kind() == ErrorKind::Refused { 1 } else { 3 } {
            tracing::warn!(seed = %seed.key, error = ?error.message(), "cannot tell a seed where tenants are yet");
        }
        sleep(TRY_AGAIN).await;
    }
}

/// At a seed, whose own ledger this is.
pub(in crate::durable) async fn keep(
    own: &Group,
    from: Option<PublicKey>,
    notices: &[u8],
) -> Result<Payload> {
    if !from.is_some_and(|from| own.services.directory.fleet.borrow().has(from)) {
        return Err(Error::new(ErrorKind::Refused, "this seed's fleet does not list the caller"));
    }
    let invalid =
        || Error::new(ErrorKind::Invalid, "those are not a few addresses that their tenants have signed");
    let notices = Some(records::from_bytes::<Vec<Vec<u8>>>(notices)?).filter(|it| it.len() <= AT_ONCE);
    let term =
        own.leased().ok_or_else(|| Error::failed("this seed does not serve its own ledger just now"))?;
    let mut batch = Batch::new();
    for signed in notices.ok_or_else(invalid)? {
        let notice =
            Notice::check(&signed).filter(|_| signed.len() <= MAX_NOTICE_BYTES).ok_or_else(invalid)?;
        let kept = kept(&own.services, notice.host)?;
        if kept.is_none_or(|kept| {
            kept != signed && Notice::check(&kept).is_none_or(|it| it.moves <= notice.moves)
        }) {
            batch.put(&records::notice_key(&PublicKey(notice.host)), &signed);
        }
    }
    if !batch.is_empty() {
        term.write(batch)?.await?;
    }
    data::encode(&())
}

fn kept(services: &Services, host: [u8; 32]) -> Result<Option<Vec<u8>>> {
    services.ledger.peek(&records::notice_key(&PublicKey(host))).map_err(ledger_error)
}

/// The count of moves in the notice that this ledger keeps as a seed's.
pub(in crate::durable) fn announced_moves(term: &LeaderTerm, host: &PublicKey) -> Result<Option<u64>> {
    let signed = term.read_bytes(&records::notice_key(host))?;
    signed.map(|signed| Ok(records::from_bytes::<Notice>(&signed)?.moves)).transpose()
}

/// Answers anybody who has a ticket that names this home and this host.
pub(in crate::durable) fn where_is(groups: &Groups, home: PublicKey, host: PublicKey) -> Result<Payload> {
    let services = &groups.own.services;
    let served_here = || {
        let tenant = Tenant::of(&Peer::from_raw(services.core.peer(&host)?)).ok()?;
        Some(tenant.sign(services.address(&*tenant.group.leased()?).ok()?))
    };
    let latest = || {
        let notices = groups.values().filter_map(|group| group.forwarding_notice(&host));
        let of_removed = groups
            .values()
            .filter_map(|group| group.leased()?.read_bytes(&records::notice_key(&host)).ok()?);
        let moves = |signed: &Vec<u8>| records::from_bytes::<Notice>(signed).map_or(0, |it| it.moves);
        notices.chain(of_removed).chain(kept(services, host.0).ok().flatten()).max_by_key(moves)
    };
    let signed = served_here().or_else(latest);
    // A home whose records are from before its keepers knows those only from its configuration.
    let mut members = if home == services.key { services.ledger.keepers() } else { Vec::new() };
    members.extend(
        services.ledger.status().into_iter().filter(|it| it.home.0 == home.0).flat_map(|it| it.members),
    );
    let members = members.into_iter().map(|member| services.directory.locate(contact(member)));
    let others: Vec<_> = members.chain(services.directory.seeds()).collect();
    let whereabouts: Whereabouts = (signed.map(Into::into), written(&others));
    data::encode(&whereabouts)
}
