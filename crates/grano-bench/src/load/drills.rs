//! Races that the load would seldom reach, staged on purpose through the public API.

use std::collections::HashMap;

use grano::{Error, Peer, Ref, Result, Revoker};
use parking_lot::Mutex;

use super::objects::Desk;
use super::{Run, Work, run};
use crate::check::Promise;
use crate::clock::{MILLISECOND, Nanos, SECOND, duration, from_seconds, to_seconds};
use crate::workload::{Fault, FaultKind};

const PERIOD: Nanos = 5 * SECOND;
/// How long an object is kept busy, for a break to come while a message waits for it.
const BUSY: Nanos = 1500 * MILLISECOND;
/// From the clearing of a message to its method's first line, at the most.
const MARGIN: Nanos = 50 * MILLISECOND;
/// The time that a waiting message gets to start, once its object is free.
const SETTLING: Nanos = 250 * MILLISECOND;
/// How long a marked message keeps its object.
const STEP: Nanos = 25 * MILLISECOND;
/// How long before a fault its drill is prepared.
const RUN_UP: Nanos = 3 * SECOND;
/// A queue that takes this long outlasts the run-up and a lease.
const LONGEST_QUEUE: Nanos = 18 * SECOND;
/// On waking, each worker that was in a method races with the one that notices the lapsed leases.
const SLEEPERS: usize = 4;
/// How long before a pause they enter those methods.
const DOZE: Nanos = 50 * MILLISECOND;

/// When a message with each mark was last delivered here.
#[derive(Default)]
pub struct Marks(Mutex<HashMap<u64, Nanos>>);

impl Marks {
    /// The earliest that it can have been, by the run's true clock.
    pub fn take(&self, mark: u64) -> Option<Nanos> {
        Some(self.0.lock().remove(&mark)? - run().clock_error())
    }
}

/// The object of a drill.
pub struct Dummy;

#[grano::object]
impl Dummy {
    /// Keeps other messages waiting until `until`, and from `blocking_from` its thread as well.
    pub async fn hold(&mut self, blocking_from: Nanos, until: Nanos) {
        run().sleep_until(blocking_from).await;
        std::thread::sleep(duration(until - run().now()));
    }

    pub async fn mark(&mut self, mark: u64) {
        run().marks.0.lock().insert(mark, run().now());
        run().sleep(STEP).await;
    }

    pub fn echo(&self, reference: Ref<Dummy>) -> Ref<Dummy> {
        reference
    }

    pub fn another(&self) -> Ref<Dummy> {
        Ref::new(Dummy)
    }

    /// A revocable reference to this object, and the means to revoke it.
    pub fn lend(&self) -> Result<(Ref<Dummy>, Ref<Lender>)> {
        let (lent, revoker) = grano::this::<Dummy>().revocable()?;
        Ok((lent, Ref::new(Lender(revoker))))
    }
}

pub struct Lender(Revoker);

#[grano::object]
impl Lender {
    pub async fn revoke(&self) {
        self.0.revoke().await;
    }
}

impl Run {
    /// A drill whose preparation fails, as it may in a fault, has tested nothing.
    pub(super) fn start_drills(&'static self) {
        let workload = &self.plan.workload;
        for host in self.wards().filter(|_| workload.probe_rate > 0.0) {
            self.work(Work::Probe, async move {
                let mut at = self.now().max(0) + fastrand::i64(0..SECOND);
                while !self.is_draining(at) {
                    self.sleep_until(at).await;
                    _ = self.revoke_what_an_object_returned(host).await;
                    _ = self.leave_with_a_message_queued(host).await;
                    at = self.now().max(at + PERIOD);
                }
            });
            let is_ahead = |fault: &&Fault| {
                fault.nodes.contains(&(host as usize))
                    && !fault.is_brief()
                    && self.now() < from_seconds(fault.at_s)
            };
            for fault in workload.faults.iter().filter(is_ahead).filter(|_| !workload.loses(host as usize)) {
                let drills = match fault.kind {
                    FaultKind::Pause => SLEEPERS,
                    FaultKind::Mute => 1,
                    _ => 0,
                };
                for _ in 0..drills {
                    self.work(Work::Probe, async move { _ = self.outlast_the_lease(host, fault).await });
                }
            }
        }
    }

    async fn dummy(&self, holder: &Peer, host: u32) -> Result<Ref<Dummy>> {
        holder.open::<Desk>(&self.harness.desk_ticket(host).await?).dummy().await
    }

    /// Whatever an object returns must end with the reference that it was asked through.
    async fn revoke_what_an_object_returned(&self, host: u32) -> Result<()> {
        let dummy = self.dummy(&self.prober, host).await?;
        let (lent, lender) = dummy.lend().await?;
        let copy = lent.another().await?;
        lender.revoke().await?;
        for (reference, what) in
            [(lent, "a revoked reference"), (copy, "a reference got through a revoked one")]
        {
            if reference.echo(&dummy).await.is_ok() {
                self.records.violation(Promise::P5, || format!("{what} still works at peer {host}"));
            }
        }
        Ok(())
    }

    /// A session ends on a healthy link, because its holder is removed.
    async fn leave_with_a_message_queued(&self, host: u32) -> Result<()> {
        let name = format!("leaver-{host}");
        let dummy = self.dummy(&self.node.peer(&name).await?, host).await?;
        let (until, mark) = (self.now() + BUSY, fastrand::u64(..));
        dummy.oneway().hold(until, until)?;
        let queued = dummy.mark(mark);
        self.node.remove_peer(&name).await?;
        self.judge_mark(host, mark, queued.await, until).await
    }

    /// Messages are still queued when a fault ends their link.
    async fn outlast_the_lease(&self, host: u32, fault: &Fault) -> Result<()> {
        let (start, end) = (from_seconds(fault.at_s), from_seconds(fault.end_s()));
        self.sleep_until(start - RUN_UP).await;
        let (dummy, mark) = (self.dummy(&self.prober, host).await?, fastrand::u64(..));
        if fault.kind == FaultKind::Pause {
            // The host sleeps through the end of its lease, and wakes with a message next in line.
            dummy.oneway().hold(start - DOZE, end - SECOND)?;
        } else {
            // The host hears on after its sender has stopped, and delivers for as long as it may.
            let steps = (end - self.now()).min(LONGEST_QUEUE) / STEP;
            (0..steps).try_for_each(|_| dummy.oneway().mark(mark))?;
        }
        self.judge_mark(host, mark, dummy.mark(mark).await, end + self.plan.fault_slack).await
    }

    /// `fate` has just come. The marked message's object is busy until `free_at`.
    async fn judge_mark(&self, host: u32, mark: u64, fate: Result<()>, free_at: Nanos) -> Result<()> {
        let broken_at = fate.as_ref().is_err_and(Error::is_broken).then(|| self.now() + self.clock_error());
        self.sleep_until(free_at + SETTLING).await;
        if let (Some(broken_at), Some(at)) =
            (broken_at, self.harness.of(host as usize).take_mark(mark).await?)
            && at > broken_at + MARGIN
        {
            self.records.violation(Promise::P2, || {
                let (at, broken_at) = (to_seconds(at), to_seconds(broken_at));
                format!("peer {host} delivered a queued message at {at:.3} s, though its sender saw a break at {broken_at:.3} s")
            });
        }
        Ok(())
    }
}
