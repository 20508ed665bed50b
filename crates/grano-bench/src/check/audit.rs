//! Judging one node's frees and deliveries against what every node claims, after the drain.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use super::claims::read_claims;
use super::openers::Openers;
use super::{Claim, ClaimKind, Count, Deliveries, ObjectId, Promise, Records, inbox_path};
use crate::clock::{MILLISECOND, NEVER, Nanos, SECOND, from_seconds, to_seconds};
use crate::plan::Plan;
use crate::workload::{Fault, FaultKind};

const RECLAIM_LIMIT: Nanos = 60 * SECOND;
/// A pause or a cut has broken its sessions this long after it began, if it ever does.
const BREAK_LIMIT_S: f64 = 12.0;
/// A turn cleared just before SIGSTOP starts within this long of SIGCONT.
const WAKING: Nanos = SECOND;
const UNSET: i32 = i32::MIN;

/// What is known of one object. Times are in milliseconds.
#[derive(Clone)]
struct Biography {
    /// The object had to live until then.
    needed_until: i32,
    /// The node that has said so, and whether for a hand-off that it had yet to redeem.
    needed_by: (u16, bool),
    /// When the clock for reclaiming starts, if every holder is accounted for.
    unneeded_from: i32,
    freed_at: i32,
    /// Holders given the object, less those who let go. `None` for a permanent object.
    holders: Option<i16>,
}

struct Audit<'a> {
    plan: &'a Plan,
    records: &'a Records,
    /// By how much two nodes' clocks may differ.
    tolerance: Nanos,
    /// The objects of each of the node's lives.
    objects: Vec<Vec<Biography>>,
    /// Messages delivered after their senders saw a break: sender, number and time of delivery.
    late: HashSet<(usize, u32, Nanos)>,
    /// Messages that the next on their reference went past, by sender and number.
    gaps: BTreeSet<(usize, u32)>,
    /// Those of them that their senders have accounted for, and whether that excuses the gap.
    explained: HashMap<(usize, u32), bool>,
    /// By object and giver, the shares claimed less those received, where the giver's claims may be lost.
    /// Such a loss could leave the count of holders at zero, but not this as well.
    unmatched: BTreeMap<(u32, usize), i32>,
    /// By an object's short name, the waits for a slow peer that have not ended.
    stalls: HashMap<u32, i32>,
    /// By serial, the short names of the originals of objects that were made again for a token.
    originals: HashMap<u32, u32>,
    openers: Openers,
}

/// Adds to `records` the violations, leaks and reclaim times that follow from the routed claims.
/// `end` is when the run stopped.
pub fn audit(plan: &Plan, records: &Records, folder: &Path, end: Nanos, tolerance: Nanos) -> io::Result<()> {
    let blank = Biography {
        needed_until: UNSET,
        needed_by: (0, false),
        unneeded_from: UNSET,
        freed_at: UNSET,
        holders: Some(1),
    };
    let objects = records.lives.iter().map(|life| vec![blank.clone(); life.created.load(Relaxed) as usize]);
    let (late, gaps, explained, unmatched, stalls, originals, openers) = Default::default();
    let mut audit = Audit {
        plan,
        records,
        tolerance,
        objects: objects.collect(),
        late,
        gaps,
        explained,
        unmatched,
        stalls,
        originals,
        openers,
    };
    for sender in 0..plan.workload.nodes {
        let path = inbox_path(folder, records.node, sender);
        if path.try_exists()? {
            read_claims(&path, |claim| {
                audit.hear(sender, claim);
                Ok(())
            })?;
        }
    }
    audit.judge_late_deliveries();
    audit.judge_gaps(end);
    audit.judge_objects(end);
    Ok(())
}

impl Audit<'_> {
    fn hear(&mut self, sender: usize, claim: Claim) {
        match claim.kind {
            ClaimKind::Skipped => _ = self.gaps.insert((claim.name() as usize, claim.subject)),
            ClaimKind::Declined | ClaimKind::NeverDelivered | ClaimKind::BrokenAt => {
                self.hear_of_message(sender, claim)
            }
            ClaimKind::Opened => self.openers.open(sender, claim),
            ClaimKind::Closed => self.openers.close(sender, claim),
            _ => self.hear_of_object(sender, claim),
        }
    }

    fn hear_of_object(&mut self, sender: usize, claim: Claim) {
        let per_life = self.plan.numbers_per_life(self.records.node);
        let life = self.objects.get_mut((claim.subject / per_life) as usize);
        // An object is unknown only if its records were lost with an earlier machine.
        let Some(object) = life.and_then(|life| life.get_mut((claim.subject % per_life) as usize)) else {
            return;
        };
        let at = (claim.at() / MILLISECOND) as i32;
        let (holders, needed) = match claim.kind {
            ClaimKind::Permanent => return object.holders = None,
            ClaimKind::Freed => return object.freed_at = at,
            ClaimKind::Received => {
                return *self.unmatched.entry((claim.subject, claim.name() as usize)).or_default() -= 1;
            }
            ClaimKind::Restored => return self.originals.extend([(claim.subject, claim.name())]),
            ClaimKind::Stalled | ClaimKind::Resumed => {
                let change = if claim.kind == ClaimKind::Stalled { 1 } else { -1 };
                let id = ObjectId { node: claim.node.into(), serial: claim.subject };
                *self.stalls.entry(id.short_name()).or_default() += change;
                (0, false)
            }
            ClaimKind::Shared => {
                if self.plan.may_lose_claims(sender, self.records.node) {
                    *self.unmatched.entry((claim.subject, sender)).or_default() += 1;
                }
                (1, false)
            }
            ClaimKind::Released => (-1, true),
            ClaimKind::Abandoned => (-1, false),
            ClaimKind::Pinned => (0, true),
            ClaimKind::Used
            | ClaimKind::Opened
            | ClaimKind::Closed
            | ClaimKind::Skipped
            | ClaimKind::Declined
            | ClaimKind::NeverDelivered
            | ClaimKind::BrokenAt => (0, false),
        };
        object.holders = object.holders.map(|count| count.wrapping_add(holders));
        object.unneeded_from = object.unneeded_from.max(at);
        if needed && at > object.needed_until {
            (object.needed_until, object.needed_by) = (at, (sender as u16, claim.kind == ClaimKind::Pinned));
        }
    }

    fn hear_of_message(&mut self, sender: usize, claim: Claim) {
        let (number, deliveries) = (claim.subject, Deliveries::new(self.plan, self.records));
        if deliveries.is_overtaken(sender, number) {
            // A break can swallow the word that a call was turned away.
            *self.explained.entry((sender, number)).or_default() |= claim.kind != ClaimKind::NeverDelivered;
        }
        let Some(at) = deliveries.delivered_at(sender, number) else { return };
        if claim.kind != ClaimKind::BrokenAt {
            self.records.violation(Promise::P2, || {
                let at = to_seconds(at);
                format!("message {number} from node {sender} failed as undelivered, but was delivered at {at:.3} s")
            });
        } else if at > claim.at() + MILLISECOND + self.tolerance {
            self.late.insert((sender, number, at));
        }
    }

    /// A message may be left out only if its sender is told that it was turned away.
    fn judge_gaps(&self, end: Nanos) {
        let (plan, deliveries) = (self.plan, Deliveries::new(self.plan, self.records));
        // One that came after all has been reported as a swap.
        for &(sender, number) in self.gaps.iter().filter(|gap| deliveries.is_overtaken(gap.0, gap.1)) {
            let life = (number / plan.numbers_per_life(sender)) as usize;
            let was_silenced = life < plan.schedule.life(sender, end)
                || plan.schedule.is_stopped(sender, end)
                || plan.may_lose_claims(sender, self.records.node);
            if !self.explained.get(&(sender, number)).copied().unwrap_or(was_silenced) {
                self.records.violation(Promise::P2, || {
                    format!("message {number} from node {sender} was lost, though the next on its reference was delivered")
                });
            }
        }
    }

    fn own_faults(&self) -> impl Iterator<Item = &Fault> {
        self.plan.workload.faults.iter().filter(|fault| fault.nodes.contains(&self.records.node))
    }

    /// A message is delivered when it is cleared to start. SIGSTOP can fall between that and the
    /// method's first instruction, for one turn on each worker thread and no more.
    fn judge_late_deliveries(&self) {
        let threads = self.records.board.worker_threads.load(Relaxed);
        let pauses = self.own_faults().filter(|fault| fault.kind == FaultKind::Pause);
        let mut excuses: Vec<_> = pauses.map(|pause| (from_seconds(pause.end_s()), threads)).collect();
        for &(sender, number, at) in &self.late {
            let fits = |(woken, left): &&mut (Nanos, u64)| {
                *left > 0 && (at - woken).abs() <= WAKING + self.plan.fault_slack
            };
            match excuses.iter_mut().find(fits) {
                Some((_, left)) => *left -= 1,
                None => self.records.violation(Promise::P2, || {
                    let at = to_seconds(at);
                    format!("message {number} from node {sender} was delivered at {at:.3} s, after its sender saw a break")
                }),
            }
        }
    }

    fn judge_objects(&self, end: Nanos) {
        let node = self.records.node;
        let mut stops: Vec<_> = self
            .own_faults()
            .filter(|fault| fault.kind.kills() || (!fault.kind.cuts() && from_seconds(fault.end_s()) > end))
            .map(|fault| from_seconds(fault.at_s) - self.plan.fault_slack)
            .collect();
        stops.sort_unstable();
        for (life, objects) in self.objects.iter().enumerate() {
            let first_serial = life as u32 * self.plan.numbers_per_life(node);
            for (serial, object) in (first_serial..).zip(objects) {
                let id = ObjectId { node: node as u32, serial };
                self.judge_object(id, object, stops.get(life).copied(), end);
            }
        }
    }

    /// `stopped` is when the process that made the object was killed or frozen for good.
    fn judge_object(&self, id: ObjectId, object: &Biography, stopped: Option<Nanos>, end: Nanos) {
        let Some(holders) = object.holders else { return };
        let nanos = |millis: i32| Nanos::from(millis) * MILLISECOND;
        let freed = object.freed_at != UNSET;
        let lived_until = if freed { nanos(object.freed_at) } else { stopped.unwrap_or(end) };
        let name = self.originals.get(&id.serial).copied().unwrap_or(id.short_name());
        let mut shares = self.unmatched.range((id.serial, 0)..=(id.serial, usize::MAX));
        let lost_a_holder = holders != 0
            || shares.any(|(_, &unmatched)| unmatched != 0)
            || self.openers.lost_one(name, lived_until);
        if freed {
            self.records.count(Count::Frees);
            if lived_until + self.tolerance < nanos(object.needed_until) {
                self.records.violation(Promise::P4, || {
                    let (at, until) = (to_seconds(lived_until), to_seconds(nanos(object.needed_until)));
                    let (node, is_hand_off) = object.needed_by;
                    let how = if is_hand_off { "by a hand-off to" } else { "at" };
                    format!("object {id} was freed at {at:.3} s, though it was held until {until:.3} s {how} node {node}")
                });
            }
        } else if self.is_stalled(name) {
            return;
        } else if stopped.is_none() {
            self.records.count(Count::Leaked);
        } else if lost_a_holder {
            return;
        }
        let mut from = nanos(object.unneeded_from).max(self.last_stall_before(lived_until)).max(0);
        from = from.max(self.openers.last_release(name, lived_until));
        if lost_a_holder {
            from = from.max(self.last_forced_release_before(lived_until));
        }
        let wait = lived_until - from;
        if freed {
            self.records.board.slowest_reclaim_ms.fetch_max((wait / MILLISECOND).max(0) as u64, Relaxed);
        }
        if wait > RECLAIM_LIMIT + self.tolerance {
            self.records.violation(Promise::P4, || {
                let (wait, from) = (to_seconds(wait), to_seconds(from));
                format!("object {id} outlived its last holder, who let go at {from:.3} s, by {wait:.1} s")
            });
        }
    }

    /// Whether a message that a slow peer has yet to take holds the object, or its sender does.
    fn is_stalled(&self, name: u32) -> bool {
        self.stalls.get(&name).is_some_and(|&waits| waits > 0)
    }

    /// A holder that never said it let go was lost in some fault: the latest, for all we know.
    fn last_forced_release_before(&self, time: Nanos) -> Nanos {
        let release = |fault: &Fault| match fault.kind.kills() {
            true => fault.at_s,
            false => fault.at_s + BREAK_LIMIT_S,
        };
        let faults = self.plan.workload.faults.iter().enumerate();
        let begun = faults.filter(|(index, fault)| {
            from_seconds(fault.at_s) <= time && !self.plan.schedule.is_harmless(*index)
        });
        begun.map(|(_, fault)| from_seconds(release(fault)) + self.plan.fault_slack).max().unwrap_or(-NEVER)
    }

    /// A paused host frees nothing, and the messages queued for a slow one hold their targets.
    fn last_stall_before(&self, time: Nanos) -> Nanos {
        let workload = &self.plan.workload;
        let pauses = self.own_faults().filter(|fault| fault.kind == FaultKind::Pause);
        let slow = workload.slow_peers.iter().filter(|slow| workload.node_of(slow.peer) == self.records.node);
        let ends = pauses.map(Fault::end_s).chain(slow.map(|slow| slow.at_s + slow.for_s));
        ends.map(from_seconds).filter(|&end| end <= time).max().unwrap_or(-NEVER)
    }
}
