//! Reserves room for a ledger's uploads and arriving tenants on the disk of each of its members.
//!
//! The term counts the bytes that it lets through. A member's free room allows only for those that it had applied when
//! it answered, so the rest are taken off that.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano_vat::{Contact, Error, Payload, PublicKey, Result};
use grano_vat::dep::Mutex;
use tokio::time::{Instant, timeout};

use super::quota::Quota;
use crate::data;
use crate::durable::contact;
use crate::durable::disk::{Margin, no_room, room, second_copy};
use crate::durable::leadership::group::{Group, Groups};
use crate::durable::leadership::stays;
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::moved;
use crate::tickets::requests::request;

pub(in crate::durable) const ROOM: &str = "room";

/// The members are asked again after so many bytes, or so long.
const LARGEST_STEP: u64 = 16 << 20;
const FRESH: Duration = Duration::from_secs(10);

/// The store copies a write that is shorter than this into its tables later, and again when it merges those.
const SMALL: u64 = 33 << 10;
const MOST_UNCOPIED: u64 = 64 << 20;

/// After this, a member's last answer stands.
const PATIENCE: Duration = Duration::from_secs(5);

/// A member that lags by more askings than this keeps its last limit.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(in crate::durable) struct Room {
    /// Held while the members are asked.
    credit: tokio::sync::Mutex<Credit>,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Credit {
    reserved: u64,
    /// The part of that in small writes.
    small: u64,
    /// Up to which count, and until when, nobody need be asked.
    granted: Option<(u64, Instant)>,
}

#[derive(Default)]
struct Counts {
    /// The bytes whose writes have ended.
    ended: u64,
    /// For each asking: how many entries had been applied here, and `ended` just before.
    history: VecDeque<(u64, u64)>,
    limits: HashMap<PublicKey, Limit>,
}

#[derive(Clone, Copy)]
struct Limit {
    /// The count at which its disk has no more room.
    bytes: u64,
    /// The part of that which a [`second_copy`] needs.
    for_copy: u64,
    /// How many ledgers share that.
    ledgers: u64,
}

#[derive(crate::Data)]
struct Report {
    room: u64,
    second_copy: u64,
    applied: u64,
    ledgers: u64,
}

impl Report {
    fn of(group: &Group) -> Result<Self> {
        let all = group.services.ledger.status();
        let applied = all.iter().find(|it| it.home.0 == group.home.0).ok_or_else(moved)?.applied;
        Ok(Self {
            applied,
            ledgers: all.len() as u64,
            room: room(&group.services)?,
            second_copy: second_copy(&group.services),
        })
    }
}

/// Tells a member of `home`'s ledger of this node's disk.
pub(in crate::durable) fn tell_room(
    groups: &Groups,
    from: Option<PublicKey>,
    home: PublicKey,
) -> Result<Payload> {
    let group = groups.get(&home).filter(|group| from.is_some_and(|from| stays::is_member(group, from)));
    let group = group.ok_or_else(|| Error::refused("only a member of the same ledger may ask that"))?;
    data::encode(&Report::of(&group)?)
}

/// Whether `spare` says that it has less room than this ledger's files take.
pub(in crate::durable) async fn lacks_room(group: &Group, spare: &Contact) -> bool {
    let compare = async {
        let report = group.services.call_node(spare, request(ROOM, &[&group.home.0])).await?;
        let (Report { room, .. }, mut files) = (data::decode(report)?, 0);
        for tenant in tenants(group) {
            if let Ok(term) = tenant.leased() {
                files += Quota::used(&tenant, &term).await?.bytes();
            }
        }
        Ok::<_, Error>(room < files)
    };
    matches!(timeout(PATIENCE, compare).await, Ok(Ok(true)))
}

impl Counts {
    fn note(&mut self, member: PublicKey, Report { room, second_copy, applied, ledgers }: Report) {
        let written = self.history.iter().rev().find(|(entries, _)| *entries <= applied).map(|it| it.1);
        if written.is_some() || !self.limits.contains_key(&member) {
            // Each byte is written twice.
            let limit = Limit {
                bytes: written.unwrap_or(0) + room / 2,
                for_copy: second_copy / 2,
                ledgers: ledgers.max(1),
            };
            self.limits.insert(member, limit);
        }
    }
}

impl Room {
    /// Keep the result until the write has ended. Run this in a task of its own, since other uploads wait for it.
    pub async fn reserve(&self, group: &Group, bytes: u64, margin: Margin) -> Result<impl Send + use<>> {
        let mut credit = self.credit.lock().await;
        let wanted = credit.reserved + bytes;
        let small = credit.small + if bytes < SMALL { bytes } else { 0 };
        let needed = wanted + MOST_UNCOPIED.min(2 * small);
        if !credit.granted.is_some_and(|(most, until)| needed <= most && Instant::now() < until) {
            let mut step = LARGEST_STEP;
            for (member, Limit { bytes, for_copy, ledgers }) in self.limits(group).await? {
                let bytes = match margin {
                    Margin::Spare => bytes,
                    Margin::SecondCopy => bytes.saturating_sub(for_copy),
                };
                step = step.min(bytes.checked_sub(needed).ok_or_else(|| no_room(member))? / ledgers);
            }
            credit.granted = Some((needed + step, Instant::now() + FRESH));
        }
        (credit.reserved, credit.small) = (wanted, small);
        Ok(scopeguard::guard(self.counts.clone(), move |counts| counts.lock().ended += bytes))
    }

    /// Those of the members that have answered in this term. Uploads go on beside one that has been dead throughout.
    async fn limits(&self, group: &Group) -> Result<Vec<(PublicKey, Limit)>> {
        let (services, ended) = (&group.services, self.counts.lock().ended);
        let (own, node) = (Report::of(group)?, services.core.peer(&services.key).ok_or_else(moved)?);
        {
            let mut counts = self.counts.lock();
            if counts.history.len() == REMEMBERED {
                counts.history.pop_front();
            }
            counts.history.push_back((own.applied, ended));
            counts.note(services.key, own);
        }
        let status =
            services.ledger.status().into_iter().find(|it| it.home.0 == group.home.0).ok_or_else(moved)?;
        let mut answers = Vec::new();
        for member in status.members.iter().filter(|it| it.id.0 != services.key.0) {
            let (other, counts) = (services.directory.to_dial(contact(member.clone())), self.counts.clone());
            let report = node.root_of(&other, other.key).call(request(ROOM, &[&group.home.0]));
            let noting = services.runtime.spawn(async move {
                report.await.and_then(data::decode).map(|report| counts.lock().note(other.key, report))
            });
            answers.extend((!status.absent.contains(&member.id)).then_some(noting));
        }
        let _ = timeout(PATIENCE, join_all(answers)).await;
        let (members, counts) = (status.members.iter().map(|it| PublicKey(it.id.0)), self.counts.lock());
        Ok(members.filter_map(|member| Some((member, *counts.limits.get(&member)?))).collect())
    }
}
