//! A keeper goes on delivering what a peer had sent after that peer has left it, but not once the home has removed it.
//!
//! It does so under a lease from the member that serves. A removal tells each keeper, and outlasts the lease of one that
//! does not answer. When a whole cluster stops nobody serves, so the others' word that they have stopped renews the
//! lease for a while. A process that a keeper has yet to meet allows for that.
//!
//! While the lease is out, the messages wait at their hosts. They go on if it is granted again.
//!
//! A node that a tenant has [moved](crate::durable::moves) from does the same. Its lease follows the tenant from ledger to ledger,
//! as do those of the keepers that it has left behind. Nobody tells those of a removal, which outlasts them.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use grano_ledger::{Batch, GroupStatus};
use grano_vat::{Contact, LONGEST_LAPSE, Payload, Peer, PublicKey, Result, Time};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout, timeout_at};

use crate::data;
use crate::durable::leadership::group::Group;
use crate::durable::leadership::loans::longest_loan;
use crate::durable::leadership::node_bootstrap::{delivers_call, follow_call, forget_call, renew_call};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::moves::report_losses;
use crate::durable::records::Space;
use crate::durable::{Durable, contact, records};
use crate::tickets::address::Notice;

const RENEW_EVERY: Duration = Duration::from_millis(250);

/// How long a move waits for the keepers to say that they deliver nothing of its tenant's.
const FOR_KEEPERS: Duration = Duration::from_millis(500);

/// How long the other members' word that they have stopped goes on renewing a lease.
const DESERTED: Duration = Duration::from_secs(52);

/// Stands for the keepers that a term does not know, since they were replaced or forced out.
pub(in crate::durable) const DROPPED: PublicKey = PublicKey([0; 32]);

/// The peers among those asked about that have left the ledger: each with its signed address, or none if it was removed.
/// `None` from a member that does not serve.
pub(in crate::durable) type Renewal = Option<Vec<([u8; 32], Option<Bytes>)>>;

/// `None` once its home has retired.
fn status(group: &Group) -> Option<GroupStatus> {
    group.services.ledger.status().into_iter().find(|status| status.home.0 == group.home.0)
}

fn members(group: &Group) -> impl Iterator<Item = Contact> {
    status(group).into_iter().flat_map(|status| status.members).map(contact)
}

pub(in crate::durable) fn other_members(group: &Group) -> Vec<Contact> {
    members(group).filter(|member| member.key != group.services.key).collect()
}

pub(in crate::durable) fn is_member(group: &Group, node: PublicKey) -> bool {
    node == group.home || members(group).any(|member| member.key == node)
}

/// The members that may still go by an earlier process's word that it had stopped.
pub(in crate::durable) fn unmet(group: &Group) -> Vec<PublicKey> {
    status(group).into_iter().flat_map(|status| status.unmet).map(|member| PublicKey(member.0)).collect()
}

/// The last renewal that such a word can give. It took at most a link's lease to arrive.
fn word_ends(group: &Group, term: &LeaderTerm) -> Instant {
    group.started + term.longest_lease(&term.core) + DESERTED
}

/// As a term begins: notes the last renewal that each unmet keeper can have had.
pub(in crate::durable) fn allow_for_unmet(group: &Group, term: &LeaderTerm) {
    let last = word_ends(group, term);
    let keepers = unmet(group).into_iter().filter(|member| term.was_kept && *member != group.home);
    term.stays.lock().extend(keepers.map(|keeper| (keeper, last)));
    let last = term.began + term.longest_lease(&term.core) + DESERTED;
    term.stays.lock().extend(term.has_dropped.then_some((DROPPED, last)));
}

/// At a home that is about to replace this keeper. Later terms will not know it, so a mark has them allow for the word.
pub(in crate::durable) async fn before_dropping(group: &Group, keeper: PublicKey) -> Result<()> {
    if !unmet(group).contains(&keeper) {
        return Ok(());
    }
    let term = group.serving().await?;
    if term.was_kept && Instant::now() < word_ends(group, &term) {
        let mut batch = Batch::new();
        batch.put(records::DROPPED, &[]);
        term.write(batch)?.await?;
    }
    Ok(())
}

pub(in crate::durable) fn delivers_for(group: &Group, key: PublicKey) -> bool {
    group.moved_peers().iter().any(|peer| peer.key() == key && peer.may_still_deliver())
}

/// Whether each keeper that may have a lease says that it has nothing of this tenant's to deliver. That stays so for
/// the rest of the term.
pub(in crate::durable) async fn have_keepers_finished(
    group: &Group,
    own: &LeaderTerm,
    tenant: PublicKey,
) -> bool {
    let Some(node) = group.services.core.peer(&group.services.key) else { return false };
    if own.stays_end(|key| *key != group.home) <= Instant::now()
        || own.stays.lock().keys().any(|it| !is_member(group, *it))
    {
        return false;
    }
    let keepers = other_members(group).into_iter().filter(|member| member.key != group.home);
    let asking =
        keepers.map(|keeper| node.root_of(&keeper, keeper.key).call(delivers_call(group.home, tenant)));
    let answers = timeout(FOR_KEEPERS, join_all(Vec::from_iter(asking))).await;
    answers.is_ok_and(|all| all.into_iter().all(|it| it.and_then(data::decode::<bool>) == Ok(false)))
}

/// For how long after a tenant has left this term's ledger, and after each later renewal, what it has sent from its
/// earlier hosts may start. `None` if nothing can.
pub(in crate::durable) fn left_behind(
    group: &Group,
    own: &LeaderTerm,
    have_keepers_finished: bool,
) -> Option<Duration> {
    let (tenancy, now) = (own.tenancy.as_ref()?, Instant::now());
    let lease = longest_loan(own.longest_lease(&own.core));
    let here = delivers_for(group, tenancy.key);
    let at_keepers = own.stays_end(|key| *key != group.home).duration_since(now);
    let at_keepers = (!at_keepers.is_zero()).then(|| match have_keepers_finished {
        // An earlier leader may have replaced one.
        true => lease,
        // A keeper may hear that the others have stopped before it hears of the move.
        false => lease.max(at_keepers + LONGEST_LAPSE + DESERTED),
    });
    let earlier = tenancy.arrival.stay.filter(|_| tenancy.may_have_old_stays());
    here.then_some(lease).max(at_keepers).max(earlier)
}

/// For peers that have just left this node: keeps the lease for as long as anything of theirs may start.
pub(in crate::durable) fn keep_leased(
    group: &Arc<Group>,
    peers: Vec<Weak<Peer>>,
    expiry: Time,
    elsewhere: Option<Notice>,
) {
    if elsewhere.is_none() {
        report_losses(group, &peers);
    }
    group.later_hosts.lock().extend(elsewhere.iter().flat_map(|it| &*it.address.nodes).map(|node| node.key));
    group.services.runtime.spawn(keep_renewing(group.clone(), peers, expiry, elsewhere));
}

/// With `elsewhere` there is one peer, which is in that ledger now.
async fn keep_renewing(
    group: Arc<Group>,
    mut peers: Vec<Weak<Peer>>,
    mut expiry: Time,
    elsewhere: Option<Notice>,
) {
    let core = &group.services.core;
    let (mut ticks, mut asked) = (interval(RENEW_EVERY), FuturesUnordered::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut has_lapsed = false;
    loop {
        let answer: Option<(Time, Renewal)> = tokio::select! {
            biased;
            Some(answer) = asked.next() => Some(answer),
            _ = ticks.tick() => None,
        };
        peers.retain(|peer| peer.upgrade().is_some_and(|peer| peer.may_still_deliver()));
        if peers.is_empty() || core.peer(&group.services.key).is_none() {
            return;
        }
        let (now, staying) = (core.now(), Vec::from_iter(peers.iter().filter_map(Weak::upgrade)));
        // A removal may have returned during a lapse, which only a member that serves can say.
        let deserted_for = status(&group).filter(|_| !group.is_own() && elsewhere.is_none() && !has_lapsed);
        if deserted_for.and_then(|it| it.deserted_for).is_some_and(|span| span < DESERTED) {
            expiry = now + LONGEST_LAPSE;
        }
        match answer {
            // A stop counts them.
            _ if now >= expiry && core.has_stopped_work() => {
                tracing::warn!(home = %group.home, "nobody serves the ledger, so what its peers had sent from here is dropped");
                return staying.iter().for_each(|peer| group.end_stay(peer));
            }
            Some((since, Some(left))) => {
                for peer in &staying {
                    let Some((_, signed)) = left.iter().find(|(key, _)| *key == peer.key().0) else {
                        continue;
                    };
                    let weak = Arc::downgrade(peer);
                    peers.retain(|other| !other.ptr_eq(&weak));
                    match signed.as_deref().and_then(Notice::check) {
                        Some(notice) => keep_leased(&group, vec![weak], expiry, Some(notice)),
                        None => group.end_stay(peer),
                    }
                }
                expiry = expiry.max(since + LONGEST_LAPSE);
            }
            Some((_, None)) => {}
            None => {
                let keys = Vec::from_iter(staying.iter().map(|peer| peer.key()));
                let calls = match &elsewhere {
                    Some(notice) => Vec::from_iter(
                        notice.address.nodes.iter().map(|it| (it.clone(), follow_call(notice))),
                    ),
                    None => {
                        // This node may be serving again.
                        let own = renew(&group, group.services.key, &keys).ok().flatten();
                        asked.push(ready((now, own)).left_future());
                        // Or it may have stopped just after a move. That news renews nothing.
                        let moved =
                            |key: &PublicKey| Some((key.0, Some(group.forwarding_notice(key)?.into())));
                        asked.push(
                            ready((Time(0), Some(keys.iter().filter_map(moved).collect()))).left_future(),
                        );
                        Vec::from_iter(
                            other_members(&group).into_iter().map(|it| (it, renew_call(group.home, &keys))),
                        )
                    }
                };
                for (member, call) in calls {
                    asked.push(ask(&group, member, call).map(move |renewal| (now, renewal)).right_future());
                }
            }
        }
        if !std::mem::replace(&mut has_lapsed, now >= expiry) && has_lapsed {
            tracing::warn!(home = %group.home, "what peers had sent before they left this node waits until their ledger answers it");
        }
        peers.iter().filter_map(Weak::upgrade).for_each(|peer| peer.suspend_flushes(has_lapsed));
    }
}

impl Durable {
    /// At a node that is stopping, and has left its ledgers: goes on renewing while the messages of its guests and its
    /// former tenants start.
    pub async fn see_guests_off(&self) {
        let (mut members, mut guests) = (Vec::new(), Vec::new());
        for group in self.groups.values() {
            // In the order in which they pass from one to the other.
            let mut own: Vec<_> =
                group.peers().iter().filter(|_| !group.is_own()).map(|peer| peer.raw().clone()).collect();
            own.extend(group.moved_peers().into_iter().filter(|peer| peer.may_still_deliver()));
            if !own.is_empty() {
                members.extend(other_members(&group).iter().map(|member| member.key));
                members.extend(group.later_hosts.lock().iter());
                guests.extend(own);
            }
        }
        if !guests.is_empty() {
            let mut is_over = self.services.core.linger(&self.system, members, guests);
            while !is_over() {
                sleep(Duration::from_millis(20)).await;
            }
        }
    }
}

async fn ask(group: &Group, member: Contact, call: Payload) -> Renewal {
    let node = group.services.core.peer(&group.services.key)?;
    let answer = node.root_of(&member, member.key).call(call).await;
    answer.and_then(data::decode::<Renewal>).ok()?
}

/// For a node that may be cut off from the member that serves. Its lease counts from when it asked, so a detour is safe.
pub(in crate::durable) async fn ask_server(group: &Group, call: Payload) -> Renewal {
    let status = status(group)?;
    let server = status.members.into_iter().find(|it| Some(it.id) == status.serving).map(contact);
    timeout(LONGEST_LAPSE, ask(group, server.filter(|it| it.key != group.services.key)?, call)).await.ok()?
}

/// Answers a keeper. One that has since been replaced may keep a lease that it has.
pub(in crate::durable) fn renew(group: &Group, keeper: PublicKey, peers: &[PublicKey]) -> Result<Renewal> {
    let Some(term) =
        group.leased().filter(|term| is_member(group, keeper) || term.stays.lock().contains_key(&keeper))
    else {
        return Ok(None);
    };
    // First, so that a removal is either seen below or sees this.
    let now = Instant::now();
    term.stays.lock().entry(keeper).and_modify(|last| *last = now.max(*last)).or_insert(now);
    // Later terms allow for a keeper only by the mark, which is now made again if it has gone.
    if keeper != group.home && !term.is_marked_kept.load(SeqCst) {
        return Ok(None);
    }
    who_has_left(group, &term, peers)
}

/// Answers a node that a tenant has sent from, before it came to this ledger with this count of moves.
///
/// That node may have retired, so anybody may ask. They can only have a lease that the tenant came with.
pub(in crate::durable) fn follow(group: &Group, tenant: PublicKey, moves: u64) -> Result<Renewal> {
    let Some(term) = group.leased() else { return Ok(None) };
    let tenancy = term.of(Space::of(&tenant)).and_then(|own| own.tenancy.clone());
    // First, so that a removal is either seen below or sees this.
    let is_renewed = tenancy.is_some_and(|it| it.arrival.moves >= moves && it.renew_old_stays());
    // Until it has arrived, this ledger may say that it is where it comes from.
    let is_news = |signed: &Bytes| Notice::check(signed).is_some_and(|notice| notice.moves > moves);
    let is_answer = |left: &Vec<_>| match left.first() {
        Some((_, signed)) => Option::as_ref(signed).is_none_or(is_news),
        None => is_renewed,
    };
    Ok(who_has_left(group, &term, &[tenant])?.filter(is_answer))
}

fn who_has_left(group: &Group, term: &LeaderTerm, peers: &[PublicKey]) -> Result<Renewal> {
    let mut left = Vec::new();
    for peer in peers {
        left.extend(term.has_removed(peer)?.then_some((peer.0, None)));
        left.extend(term.away(peer)?.map(|away| (peer.0, Some(away.notice.into()))));
    }
    Ok(group.is_leased(term).then_some(left))
}

/// Once a removal has committed: returns when no other keeper can be delivering what that peer sent.
pub(in crate::durable) async fn end_all(group: &Group, term: &LeaderTerm, removed: PublicKey) {
    let Some(node) = group.services.core.peer(&group.services.key) else { return };
    let mut keepers = other_members(group);
    keepers.retain(|member| member.key != group.home);
    let tell = async |keeper: &Contact| {
        let telling = async {
            while node.root_of(keeper, keeper.key).call(forget_call(group.home, removed)).await.is_err() {
                sleep(RENEW_EVERY).await;
            }
        };
        // If it never answers, its lease runs out.
        let _ = timeout_at(term.stays_end(|key| *key == keeper.key), telling).await;
    };
    // This term need not have heard of one that an earlier leader replaced.
    let is_replaced = |key: &PublicKey| *key != group.services.key && keepers.iter().all(|it| it.key != *key);
    tokio::join!(join_all(keepers.iter().map(tell)), sleep_until(term.stays_end(is_replaced)));
}
