//! Telling a member's processes apart.
//!
//! A process that was paused or cut off may come back after another has started under its key. It has then
//! forgotten what that one promised, just as if its disk were old. So each start begins a *run* with a random
//! name, and the other members refuse a run once they have met a later one.
//!
//! A member may never have met the earlier one, and names have no order. So a start tells every member of the runs
//! that the others have retired, and a run that is past its start replaces only one that it knew to be retired by then.
//! Even a starting run may be the older, so it replaces just any run only once it has undertaken to hear every member.
//!
//! A run that stops cleanly leaves word of all that it has promised with one member, for the next run alone.
//! Every later start must hear that member, so it cannot be passed over. A run that has had such word has
//! forgotten nothing, so it can leave its own however early it stops.
//!
//! A run that crashes leaves only its [pledge](crate::raft::Pledge). That counts as such word, with a member that met it last.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures_util::future::join_all;

use super::Group;
use crate::{
    Error, MemberId, Phase,
    raft::{Farewell, Promises},
    rule::Rule,
    time::{BUSY_TICK, Time, ms},
    wire::{Claim, Report, Request, Run, Speaker},
};

const REMEMBERED: usize = 64;
/// The longest that a stop waits to leave word.
pub(crate) const FAREWELL_TIMEOUT: Duration = ms(500);

pub(super) struct Runs {
    pub own: Run,
    /// A member has refused this one.
    pub is_refused: bool,
    /// `None` until it has insisted or started.
    pub claim: Option<Claim>,
    /// The members that have accepted this one.
    pub known_to: BTreeSet<MemberId>,
    /// The member whose word showed that this one had forgotten nothing when it started.
    pub voucher: Option<MemberId>,
    /// When each member's latest run said that it had stopped, if it has, and in what state.
    pub stopped: BTreeMap<MemberId, (Time, Option<Farewell>)>,
    /// The run that crashed, if this one has found all that it had pledged.
    predecessor: Option<Run>,
    /// For each member whose latest run has claimed that, the run that was its latest before any did.
    succeeded: BTreeMap<MemberId, Run>,
    latest: BTreeMap<MemberId, Run>,
    retired: VecDeque<Run>,
    /// Each with the run that came next, once one has.
    farewells: BTreeMap<MemberId, (Farewell, Option<Run>)>,
}

impl Runs {
    pub(super) fn new(own: Run) -> Self {
        let (known_to, stopped, latest, retired, farewells) = Default::default();
        Self {
            own,
            is_refused: false,
            claim: None,
            known_to,
            stopped,
            voucher: None,
            predecessor: None,
            succeeded: BTreeMap::new(),
            latest,
            retired,
            farewells,
        }
    }

    fn has_started(&self) -> bool {
        matches!(self.claim, Some(Claim::Started(_)))
    }

    /// A run that it hears of after this may be a later one.
    pub(super) fn end_start(&mut self) {
        if !self.has_started() {
            self.claim = Some(Claim::Started(self.retired.iter().copied().collect()));
        }
    }

    pub(super) fn latest(&self, member: MemberId) -> Option<Run> {
        self.latest.get(&member).copied()
    }

    /// Whether the speaker may be older than the member's latest run.
    pub(super) fn doubts(&self, member: MemberId, speaker: &Speaker) -> bool {
        let is_replaced = |latest| match &speaker.claim {
            Claim::Resumes(state) => {
                let left = self.stopped.get(&member).and_then(|&(_, left)| left);
                (state.is_some() && *state == left) || !Rule::OneHeir.holds()
            }
            Claim::Succeeds(run) => self.met_last(member, *run),
            Claim::Insists => true,
            Claim::Started(earlier) => earlier.contains(&latest) || !Rule::ShowSuccession.holds(),
        };
        let has_rival = self.latest(member).is_some_and(|it| it != speaker.run && !is_replaced(it));
        has_rival && !self.retired.contains(&speaker.run)
    }

    fn met_last(&self, member: MemberId, run: Run) -> bool {
        [&self.latest, &self.succeeded].iter().any(|runs| runs.get(&member) == Some(&run))
            || !Rule::MetLast.holds()
    }

    pub(super) fn successors(&self) -> Vec<Run> {
        self.succeeded.keys().filter_map(|&member| self.latest(member)).collect()
    }

    /// Takes a run that it has not met before for the member's latest. Returns false for one that was replaced.
    pub(super) fn meet(&mut self, member: MemberId, speaker: &Speaker) -> bool {
        let run = speaker.run;
        if self.retired.contains(&run) {
            return !Rule::RefuseOldRuns.holds();
        }
        if !self.has_started() || Rule::TellOfOldRuns.holds() {
            speaker.retired.iter().for_each(|&run| self.retire(run));
        }
        match speaker.claim {
            Claim::Succeeds(crashed) if self.met_last(member, crashed) => {
                self.succeeded.insert(member, crashed)
            }
            _ => self.succeeded.remove(&member),
        };
        if let Some(earlier) = self.latest.insert(member, run).filter(|&earlier| earlier != run) {
            self.retire(earlier);
            self.stopped.remove(&member);
            if let Some((farewell, heir)) = self.farewells.remove(&member)
                && (heir.is_none() || !Rule::OneHeir.holds())
            {
                self.farewells.insert(member, (farewell, Some(run)));
            }
        }
        true
    }

    pub(super) fn retire(&mut self, run: Run) {
        if !self.retired.contains(&run) {
            self.retired.push_front(run);
            self.retired.truncate(REMEMBERED);
        }
    }

    /// A node that is no member is told of no starts, so what it knows would go out of date.
    pub(super) fn forget_members(&mut self) {
        self.latest.clear();
        self.succeeded.clear();
    }

    /// Whether the report's member has retired every run that this one has.
    pub(super) fn has_no_news_for(&self, report: &Report) -> bool {
        self.retired.iter().all(|run| report.speaker.retired.contains(run)) || !Rule::TellOfOldRuns.holds()
    }

    pub(super) fn keep(&mut self, member: MemberId, farewell: Farewell) {
        self.farewells.insert(member, (farewell, None));
    }

    pub(super) fn bequests(&self) -> Vec<(Run, Farewell)> {
        self.farewells.values().filter_map(|&(farewell, heir)| Some((heir?, farewell))).collect()
    }
}

impl Group {
    pub(crate) fn own_run(&self) -> Run {
        self.state.lock().runs.own
    }

    /// How this one speaks in a request to a member, or else in a report.
    pub(super) fn speaker(&self, to: Option<MemberId>) -> Speaker {
        let state = self.state.lock();
        let (runs, run) = (&state.runs, state.runs.own);
        if runs.has_started() && to.is_some_and(|to| runs.known_to.contains(&to)) {
            return Speaker { run, claim: Claim::Started(Vec::new()), retired: Vec::new() };
        }
        let claim = runs.claim.clone().or(runs.predecessor.map(Claim::Succeeds));
        let retired = runs.retired.iter().rev().copied().collect();
        drop(state);
        Speaker { run, claim: claim.unwrap_or_else(|| Claim::Resumes(self.farewell())), retired }
    }

    pub(super) fn note_rival(&self, run: Run) {
        let runs = &mut self.state.lock().runs;
        if run == runs.own && runs.claim.is_none() {
            runs.claim = Some(Claim::Insists);
        }
    }

    /// A report promises nothing, so one from a doubted run is read, though that does not become the latest.
    pub(super) fn may_read(&self, member: MemberId, report: &Report) -> bool {
        let runs = &mut self.state.lock().runs;
        runs.doubts(member, &report.speaker) || runs.meet(member, &report.speaker)
    }

    pub(super) fn note_acceptance(&self, run: Run, member: MemberId) {
        let runs = &mut self.state.lock().runs;
        runs.known_to.extend((run == runs.own).then_some(member));
    }

    pub(super) fn note_refusal(&self, run: Run) {
        let mut state = self.state.lock();
        if run == state.runs.own && !std::mem::replace(&mut state.runs.is_refused, true) {
            drop(state);
            tracing::error!(home = %self.home, "another process has started with this node's key: stop one of the two");
            self.resign(replaced());
            self.wake();
        }
    }

    /// Returns whether it had to begin a new run, which has heard nobody.
    pub(super) fn renew_run(&self) -> bool {
        let runs = &mut self.state.lock().runs;
        if runs.is_refused {
            (runs.own, runs.voucher, runs.claim, runs.predecessor) = (self.host.random(), None, None, None);
            runs.known_to.clear();
        }
        std::mem::take(&mut runs.is_refused)
    }

    /// What this member has promised, unless it may have forgotten some of that.
    fn farewell(&self) -> Option<Farewell> {
        let is_intact = self.voucher().is_some() || self.floor().is_none();
        self.holdings().filter(|_| is_intact && self.doubt().is_none())
    }

    fn holdings(&self) -> Option<Farewell> {
        let (history, vote) = (self.history_id()?, self.log.vote()?.leader_id);
        Some(Farewell { history, term: vote.term, voted_for: vote.voted_for, last_log: self.last_log() })
    }

    /// Before Raft runs. Unless it is known to have forgotten nothing, it may have promised all of the best log.
    pub(super) fn pledge(&self) {
        self.log.pledge.set(self.holdings().map(|held| {
            let last_log = held.last_log.max(self.floor().filter(|_| self.voucher().is_none()));
            Promises { run: self.own_run(), least: Farewell { last_log, ..held } }
        }));
    }

    /// Before it says anything.
    pub(super) fn claim_succession(&self) {
        let is_kept =
            |(pledged, disk): &(Promises, _)| pledged.are_kept_by(*disk) || !Rule::MatchPledge.holds();
        let pledged = self.log.pledge.read().zip(self.farewell()).filter(is_kept);
        self.state.lock().runs.predecessor = pledged.map(|(pledged, _)| pledged.run);
    }

    fn voucher(&self) -> Option<MemberId> {
        self.state.lock().runs.voucher
    }

    /// Returns whether the report shows that this member's disk is as its last run left it, and it may go by that.
    pub(super) fn take_word(&self, member: MemberId, report: &Report, trusts_pledge: bool) -> bool {
        let is_successor = trusts_pledge && report.successors.contains(&self.own_run());
        let is_intact =
            self.farewell().is_some_and(|it| is_successor || report.bequests.contains(&(self.own_run(), it)));
        let mut state = self.state.lock();
        let runs = &mut state.runs;
        let is_vouched = is_intact && runs.claim != Some(Claim::Insists);
        if is_vouched {
            (runs.voucher, runs.claim) = (Some(member), Some(Claim::Started(report.speaker.retired.clone())));
            drop(state);
            // Its next request uses the earlier run's pledge up.
            self.pledge();
        }
        is_vouched
    }

    /// Returns once a member that is starting should stop, and has word to leave.
    pub(super) async fn may_leave_early(&self) {
        self.leaving.wait().await;
        while self.voucher().is_none() {
            tokio::time::sleep(BUSY_TICK).await;
        }
    }

    /// Stops Raft for good, tells the others, and leaves word with the one that was heard from last. It never returns.
    pub(super) async fn leave<T>(&self) -> T {
        let contact = self.latest_contact().or(self.voucher());
        self.halt(Error::shut_down(), Phase::CutOff).await;
        // Or a start here and one elsewhere could each go on with another member.
        if Rule::ErasePledge.holds() {
            self.log.pledge.set(None);
        }
        let (members, state) = (self.members(), self.farewell());
        let telling = members.iter().filter(|member| member.id != self.me()).map(|member| {
            self.call(
                member,
                Request::Farewell { state, may_vouch: Some(member.id) == contact },
                FAREWELL_TIMEOUT,
            )
        });
        join_all(telling).await;
        let _ = self.left.set(());
        std::future::pending().await
    }

    pub(super) fn deserted_for(&self) -> Option<Duration> {
        let (members, state) = (self.members(), self.state.lock());
        let stops = members.iter().filter(|it| it.id != self.me()).map(|it| state.runs.stopped.get(&it.id));
        Some(self.host.now() - stops.map(|stop| stop.map(|&(time, _)| time)).min()??)
    }

    pub(super) fn unmet(&self) -> Vec<MemberId> {
        let (members, state) = (self.members(), self.state.lock());
        members
            .iter()
            .map(|it| it.id)
            .filter(|id| *id != self.me() && !state.runs.known_to.contains(id))
            .collect()
    }

    /// Returns once a member has left. One that is starting may have used up its last run's word by asking.
    pub(crate) async fn ask_to_leave(&self) {
        if (self.raft().is_some() || matches!(self.phase(), Phase::Starting(_))) && !self.is_alone() {
            let _ = self.leaving.set(());
            self.left.wait().await;
        }
    }
}

pub(super) fn replaced() -> Error {
    Error::Ended("another process has started with this node's key".into())
}
