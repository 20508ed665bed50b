//! Asks receivers how many letters they have taken, since one that is restored cannot know what it has lost.
//!
//! Each receiving tenant gets one question in a round. Only if it has ever been restored are all its streams compared,
//! once in each of its terms.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{Cap, Contact, Payload, PublicKey, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::gaps::{self, Finding, Report, Revision};
use super::losses::Holdings;
use super::opening::{sealed, unsealed};
use super::receipts::{KEPT, Receipts, WINDOW};
use super::rows::{self, Keys, Letter, Reach, Released, Stream, StreamId};
use super::{Millis, horizon, invalid, millis};
use crate::data;
use crate::durable::grants::{OneMethod, has_ended};
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::node_bootstrap::lacks_tenant_call;
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::saved_refs;
use crate::durable::state::SavedId;
use crate::tickets::requests::TALLY;
use crate::tickets::{Routes, Secret, Ticket};

/// The rest between two rounds, and how much longer it is for each saved reference that has had letters.
const REST: Duration = Duration::from_secs(30);
const REST_FOR_EACH: Duration = Duration::from_millis(10);

/// The rest between rounds for the references that are [old](Age::Old).
const REST_FOR_OLD: Duration = Duration::from_secs(3600);

/// How many receivers are asked at once.
const AT_ONCE: usize = 64;

/// The bytes of one round's write for a tenant's old saved references.
const MOST_FORGOTTEN: usize = 1 << 20;

/// Stands for the term of a receiver that is in no ledger.
const NO_TERM: u64 = 0;

#[derive(Serialize, Deserialize)]
struct Tally {
    /// The mark of the receiver's term, if it has ever been restored.
    restored: Option<u64>,
    taken: Taken,
}

#[derive(Serialize, Deserialize)]
enum Taken {
    /// For each stream.
    Counts(Vec<Holdings>),
    /// It has no such saved reference, and has this [horizon].
    Unknown(Option<Millis>),
    /// The object is deleted, or was never saved.
    Moot,
}

impl Tenant {
    /// An object that tells a saved reference's holder how many of her letters it has taken, also after a revocation.
    pub fn teller(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (tenant, term, secret) = (self.clone(), term.clone(), Secret(secret.0));
        let tell = move |call: Payload| {
            let taken = tenant.taken(&term, &secret, unsealed(&call)?)?;
            let tally = Tally { restored: (term.generation > 0).then_some(term.mark), taken };
            let answer = data::encode(&Bytes::from(records::to_bytes(&tally)));
            if tenant.group.is_leased(&term) { answer } else { Err(moved()) }
        };
        let tell = move |call| std::future::ready(tell(call)).boxed();
        Ok(self.peer()?.raw().host(Box::new(OneMethod(TALLY, tell))))
    }

    fn taken(&self, term: &LeaderTerm, secret: &Secret, streams: Vec<StreamId>) -> Result<Taken> {
        if streams.len() > WINDOW {
            return Err(invalid(format_args!("one tally is of {WINDOW} streams at most")));
        }
        let all = self.space.receipts(secret.digest().0);
        match self.check_hidden(term, secret) {
            Ok((_, grant)) if !streams.is_empty() && !is_saved(term, self.space, &grant.object)? => {
                return Ok(Taken::Moot);
            }
            Err(error) if !has_ended(&error) => return Err(error),
            Err(_) if term.read::<()>(&all)?.is_none() => {
                return Ok(Taken::Unknown(horizon::read(term, self.space)?));
            }
            _ => {}
        }
        let count = |stream: &StreamId| {
            Ok(term.read::<Receipts>(&[&all[..], stream].concat())?.unwrap_or_default().holdings())
        };
        streams.iter().map(count).collect::<Result<_>>().map(Taken::Counts)
    }
}

fn is_saved(term: &LeaderTerm, space: Space, name: &ObjectName) -> Result<bool> {
    Ok(matches!(term.read(&space.object(name))?, Some(ObjectRecord::Saved { .. })))
}

#[derive(Clone, Copy, PartialEq)]
enum Age {
    Recent,
    /// It was released over [`KEPT`] ago, so only an old backup lacks its letters.
    Old,
}

/// Never returns.
pub(super) async fn run(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    tokio::join!(
        ask_in_rounds(group, term, Age::Recent, REST),
        ask_in_rounds(group, term, Age::Old, REST_FOR_OLD)
    );
}

async fn ask_in_rounds(group: &Arc<Group>, term: &Arc<LeaderTerm>, age: Age, least_rest: Duration) {
    let (mut compared, mut rest) = (HashMap::new(), REST);
    loop {
        sleep(std::mem::replace(&mut rest, least_rest)).await;
        let mut questions = Vec::new();
        for tenant in tenants(group) {
            let Ok(term) = tenant.term_in(term) else { continue };
            let sender = Sender { tenant, term };
            for (host, references) in sender.reading(move |it| it.receivers(age)).await.unwrap_or_default() {
                rest += REST_FOR_EACH * references.len() as u32;
                let (sender, pair) = (sender.clone(), (sender.term.mark, host));
                let known = compared.get(&pair).copied().flatten();
                questions
                    .push(async move { (pair, sender.check(references, age, known).await.unwrap_or(known)) });
            }
        }
        compared = stream::iter(questions).buffer_unordered(AT_ONCE).collect().await;
    }
}

/// A tenant whose objects have sent letters.
#[derive(Clone)]
struct Sender {
    tenant: Arc<Tenant>,
    term: Arc<LeaderTerm>,
}

/// One stream, as it was before its receiver was asked.
struct Sent {
    keys: Keys,
    id: StreamId,
    /// The letters that have a verdict, and have been deleted.
    settled: Reach,
    /// Those of them that came before any were given up.
    delivered: Reach,
    written: u64,
}

impl Sender {
    async fn reading<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let reader = self.clone();
        self.tenant.services().blocking(move || read(&reader)).await
    }

    /// Returns the receiver's term, if nothing is left to compare in that one, as in `known`.
    async fn check(&self, references: Vec<SavedId>, age: Age, known: Option<u64>) -> Result<Option<u64>> {
        let (restored, finding) = match self.ask(references[0], Vec::new()).await {
            // Others of that age may have been forgotten.
            Ok(tally) if age == Age::Old => (tally.restored, Finding::AtLeast),
            Ok(tally) => (tally.restored, Finding::Exact),
            Err(_) if self.is_host_lost(&references[0]).await? => (Some(NO_TERM), Finding::NoTenant),
            Err(error) => return Err(error),
        };
        let mut is_whole = true;
        if restored.is_some() && restored != known {
            let names = &mut HashMap::new();
            for to in references {
                is_whole &= self.compare(to, finding, names).await?;
            }
        }
        Ok(restored.filter(|_| is_whole))
    }

    /// Whether the ledger that had a saved reference's host was restored, and knows nothing of it.
    async fn is_host_lost(&self, to: &SavedId) -> Result<bool> {
        let (peer, Some(ticket)) = (self.tenant.peer()?, self.ticket(to)?) else { return Ok(false) };
        let asking = async move {
            let ticket = Routes::of(peer.raw().vat()).latest(&ticket);
            let ask = |node: &Contact| peer.raw().root_of(node, node.key).call(lacks_tenant_call(&ticket));
            let answers = join_all(ticket.nodes().iter().map(ask)).await;
            Ok(answers.into_iter().any(|answer| answer.and_then(data::decode) == Ok(true)))
        };
        self.tenant.apart(asking).await
    }

    async fn ask(&self, to: SavedId, streams: Vec<StreamId>) -> Result<Tally> {
        let ticket = self.ticket(&to)?;
        let (peer, ticket) =
            (self.tenant.peer()?, ticket.ok_or_else(|| invalid("it was released long ago"))?);
        let asking = async move { peer.ask_host(&ticket, TALLY).call(sealed(TALLY, &streams)).await };
        records::from_bytes(&data::decode::<Bytes>(self.tenant.apart(asking).await?)?)
    }

    /// Lists just what a receiver lacks. Returns `false` if it lacks a letter that may have a verdict, and is not yet deleted.
    async fn compare(
        &self,
        to: SavedId,
        finding: Finding,
        names: &mut HashMap<Keys, ObjectName>,
    ) -> Result<bool> {
        let mut is_whole = true;
        for page in self.reading(move |it| it.streams(&to)).await?.chunks(WINDOW) {
            let taken = match finding {
                Finding::NoTenant => Taken::Unknown(Some(0)),
                _ => self.ask(to, page.iter().map(|it| it.id).collect()).await?.taken,
            };
            let (counts, since) = match taken {
                Taken::Counts(counts) => (counts, 0),
                // It is newer than the backup, unless it has ended and been forgotten.
                Taken::Unknown(horizon) => (
                    vec![Holdings::default(); page.len()],
                    horizon::by_age(&self.term).min(horizon.unwrap_or(u64::MAX)),
                ),
                Taken::Moot => break,
            };
            for (&Sent { keys, id, settled, delivered, written }, holdings) in page.iter().zip(counts) {
                is_whole &= holdings.taken.max(settled.count) >= written;
                if delivered.stamp.time() < since {
                    continue;
                }
                let key = keys.gap(&to, &id);
                let report = Report::Count { holdings, delivered: delivered.count };
                if !Revision::of(&self.term, &key, report.clone())?.changes_list() {
                    continue;
                }
                if !names.contains_key(&keys) {
                    *names = self.reading(move |it| it.names(&to, keys)).await?;
                }
                if let Some(sender) = names.get(&keys) {
                    gaps::list(&self.tenant, &self.term, sender, &key, report, finding).await?;
                }
            }
        }
        Ok(is_whole)
    }
}

/// These block.
impl Sender {
    fn ticket(&self, to: &SavedId) -> Result<Option<Ticket>> {
        // In this order, since the first becomes the second.
        match saved_refs::ticket(&self.term, self.tenant.space, to)? {
            None => {
                let released = self.term.read::<Released>(&rows::streams_on(self.tenant.space, to))?;
                released.map(|it| it.ticket.parse()).transpose()
            }
            ticket => Ok(ticket),
        }
    }

    /// The saved references of this age that have had letters, by their hosts. Past a quota it forgets the oldest,
    /// but not the one with its host's latest letter.
    fn receivers(&self, age: Age) -> Result<HashMap<PublicKey, Vec<SavedId>>> {
        let (space, mut found, mut after) = (self.tenant.space, Vec::new(), None::<Vec<u8>>);
        let (now, mut forgotten) = (millis(self.term.core.date()), Vec::new());
        while let Some(row) = self.term.scan_after(rows::streams(space), after.as_deref(), 1).next() {
            let (key, value) = row?;
            let to: SavedId = *key.first_chunk().ok_or_else(|| records::unreadable("a stream's key"))?;
            let released = (key == to).then(|| records::from_bytes::<Released>(&value)).transpose()?;
            let old = released.map(|it| it.time).filter(|time| time + KEPT <= now);
            if old.is_some() == (age == Age::Old) {
                match self.ticket(&to)? {
                    Some(ticket) => found.push((Reverse(old), to, ticket.host())),
                    None => forgotten.push(to),
                }
            }
            after = Some([to, [0xff; 16]].concat());
        }
        if age == Age::Old {
            found.sort_unstable();
            let most = found.len().min(self.term.core.config().quotas.saved_refs);
            let surplus = found.split_off(most);
            // A restore that loses any of a receiver's letters loses its latest too.
            let mut latest = HashMap::<_, _>::from_iter(surplus.iter().map(|(.., host)| (*host, None)));
            for (_, to, host) in found.iter().chain(&surplus) {
                if let Some(latest) = latest.get_mut(host) {
                    let stamp = self.streams(to)?.iter().map(|it| it.delivered.stamp).max();
                    *latest = Some((stamp, *to)).max(*latest);
                }
            }
            for reference @ (_, to, host) in surplus {
                let is_latest = latest[&host].is_some_and(|(_, latest)| latest == to);
                if is_latest { found.push(reference) } else { forgotten.push(to) }
            }
        }
        let (mut outdated, mut hosts) = (Batch::new(), HashMap::<_, Vec<_>>::new());
        while let Some(to) = forgotten.pop().filter(|_| outdated.size() < MOST_FORGOTTEN) {
            outdated.put(&records::trash_key(&rows::streams_on(space, &to)), &[]);
        }
        found.into_iter().for_each(|(_, to, host)| hosts.entry(host).or_default().push(to));
        if !outdated.is_empty() {
            drop(self.term.write(outdated)?);
        }
        Ok(hosts)
    }

    fn streams(&self, to: &SavedId) -> Result<Vec<Sent>> {
        let mut all = Vec::new();
        for row in self.term.scan(rows::streams_on(self.tenant.space, to)) {
            let (key, stream) = row?;
            let Some(keys) = Keys::of_stream(self.tenant.space, &key) else { continue };
            let Stream { id, start, end, stamp, .. } = records::from_bytes(&stream)?;
            let after = start.checked_sub(1).map(u64::to_be_bytes);
            let first = self.term.scan_after(keys.letters(to), after.as_ref().map(|it| &it[..]), 1).next();
            let first = first.map(|row| records::from_bytes::<Letter>(&row?.1)).transpose()?;
            let settled = first.filter(|it| it.stream == id).map(|it| it.earlier());
            let written = end - start;
            let settled = settled.unwrap_or(Reach { count: written, stamp });
            let delivered = gaps::read(&self.term, &keys.gap(to, &id))?.given_up.unwrap_or(settled);
            all.push(Sent { keys, id, settled, delivered, written });
        }
        Ok(all)
    }

    fn names_under(&self, prefix: Vec<u8>) -> impl Iterator<Item = Result<ObjectName>> {
        let start = prefix.len();
        self.term.keys_under(prefix).map(move |key| ObjectName::from_key(&key?[start..]))
    }

    /// Those of the objects that hold a saved reference, or of all if `wanted` has passed it on.
    fn names(&self, to: &SavedId, wanted: Keys) -> Result<HashMap<Keys, ObjectName>> {
        let space = self.tenant.space;
        let under = |prefix| -> Result<HashMap<_, _>> {
            self.names_under(prefix).map(|name| name.map(|name| (Keys::of(space, &name), name))).collect()
        };
        let users = under(space.uses_of(to))?;
        if users.contains_key(&wanted) { Ok(users) } else { under(space.objects()) }
    }
}
