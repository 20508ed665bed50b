//! Checking saved objects. Each node's first peer hosts a diary, which one other node writes and reads back.

use std::sync::atomic::Ordering::Relaxed;

use grano::{ErrorKind, Peer, Result, Table, Ticket};

use super::objects::Desk;
use super::repair::RETRY;
use super::tokens::is_refusal;
use super::{Plant, Run, Work, run};
use crate::check::{Count, Kind, Promise};
use crate::clock::{MILLISECOND, Nanos, SECOND, from_seconds};

const KEY: &str = "diary";
const PERIOD: Nanos = SECOND;
/// For this long before its host's fault a diary is written without a rest, so that a save is under way.
const FLURRY: Nanos = 200 * MILLISECOND;
/// Older rows are removed.
const ROWS: u64 = 16;

/// A field and a table, which are stored apart and must stay in step.
#[derive(Default, grano::Data)]
pub struct Diary {
    entries: u64,
    rows: Table<u64, u64>,
}

#[grano::object]
impl Diary {
    /// Adds an entry. Says how many it had before, and whether the rows were those of that many.
    pub fn append(&mut self) -> (u64, bool) {
        let before = self.entries;
        let expected = (before.saturating_sub(ROWS)..before).map(|entry| (entry, !entry));
        let is_whole = self.rows.iter().map(|(&entry, &row)| (entry, row)).eq(expected);
        if !run().strikes(Plant::LostSave) {
            self.entries += 1;
            self.rows.insert(before, !before);
            before.checked_sub(ROWS).and_then(|oldest| self.rows.remove(&oldest));
        }
        (before, is_whole)
    }
}

/// A ticket for the peer's diary. If that was lost, its writer finds an empty one.
pub async fn mint_diary(host: Peer) -> Result<Ticket> {
    match host.create(KEY, Diary::default()).await {
        // `Invalid` says that it exists.
        Err(error) if error.kind() != ErrorKind::Invalid => Err(error),
        _ => Ok(host.mint::<Diary>(KEY).outright().await?.into_ticket()),
    }
}

/// A diary's only writer.
struct Writer {
    run: &'static Run,
    host: u32,
    ticket: Option<Ticket>,
    /// The most entries that it can have. Unknown after a restart, until it has answered.
    most: Option<u64>,
}

impl Run {
    pub(super) fn start_diaries(&'static self) {
        for host in self.wards().filter(|_| std::env::var("X_NO_DIARY").is_err()) {
            let writer = Writer { run: self, host, ticket: None, most: (self.life == 0).then_some(0) };
            self.work(Work::Probe, writer.write());
        }
    }
}

impl Writer {
    async fn write(mut self) {
        let (run, end) = (self.run, self.run.plan.load_end());
        run.sleep_until(fastrand::i64(0..PERIOD)).await;
        while run.now() < end {
            let rest = if self.append().await { self.rest(run.now()) } else { RETRY };
            run.sleep_until(end.min(run.now() + rest)).await;
        }
        // The last entry reads back all the others.
        let deadline = run.last_verdict() - SECOND;
        let keep_trying = async {
            while !self.append().await {
                run.sleep(RETRY).await;
            }
        };
        let unanswered =
            tokio::time::timeout_at(run.clock.instant(deadline).into(), keep_trying).await.is_err();
        if unanswered && !run.plan.schedule.excuses(&[run.index as u32, self.host], deadline, deadline) {
            self.violation("is unusable at the end".into());
        }
    }

    fn violation(&self, what: String) {
        self.run.records.violation(Promise::P5, || format!("peer {}'s saved object {what}", self.host));
    }

    fn rest(&self, now: Nanos) -> Nanos {
        let plan = self.run.plan;
        let faults = plan.workload.faults.iter().filter(|fault| fault.nodes.contains(&(self.host as usize)));
        let ahead =
            faults.map(|fault| from_seconds(fault.at_s)).filter(|at| now < at + FLURRY + plan.fault_slack);
        ahead.map(|at| at - FLURRY - plan.fault_slack - now).fold(PERIOD, Nanos::min).max(0)
    }

    /// Adds an entry, and says whether the host gave an answer.
    async fn append(&mut self) -> bool {
        let Self { run, host, .. } = *self;
        if self.ticket.is_none() {
            self.ticket = self.ask(Kind::Upkeep, self.fetch_ticket()).await.ok();
        }
        let Some(ticket) = &self.ticket else { return false };
        let result = self.ask(Kind::Save, run.harness.peer.open::<Diary>(ticket).append()).await;
        let (entries, is_whole) = match result {
            Ok(answer) => answer,
            Err(error) if is_refusal(&error) => {
                self.ticket = None;
                self.violation(format!("is gone: {error}"));
                return true;
            }
            Err(error) => {
                let may_have_run = matches!(error.kind(), ErrorKind::OutcomeUnknown | ErrorKind::Failed);
                self.most = self.most.map(|most| most + u64::from(may_have_run));
                return false;
            }
        };
        run.records.count(Count::Saves);
        let acknowledged = run.records.saves[host as usize].swap(entries + 1, Relaxed);
        if entries < acknowledged {
            self.violation(format!("has {entries} entries, though {acknowledged} were acknowledged"));
        }
        if let Some(most) = self.most.replace(entries + 1).filter(|&most| entries > most) {
            self.violation(format!("has {entries} entries, though at most {most} can have been made"));
        }
        if !is_whole {
            self.violation(format!("has rows that do not match its {entries} entries"));
        }
        true
    }

    /// Runs one exchange with the host, as an operation that only a fault may make fail.
    async fn ask<T>(&self, kind: Kind, exchange: impl Future<Output = Result<T>>) -> Result<T> {
        let Self { run, host, .. } = *self;
        let operation = run.begin(kind, run.now(), [run.index as u32, host, host], false);
        let result = exchange.await;
        run.end(&operation, kind, result.as_ref().err(), run.now());
        result
    }

    async fn fetch_ticket(&self) -> Result<Ticket> {
        let harness = &self.run.harness;
        harness.peer.open::<Desk>(&harness.desk_ticket(self.host).await?).diary().await
    }
}
