//! When to stand for election.
//!
//! A member asks the others first, and stands only if it would win. So one that was paused or cut
//! off disturbs nobody when it returns, and the home wins whenever its log allows.

use std::{cmp::Reverse, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};

use super::{Group, verdict::Reports};
use crate::{
    Member, MemberId,
    raft::{self, Raft},
    rule::Rule,
    time::{BUSY_TICK, ELECTION, Time, ms},
    wire::{Ballot, Report},
};

const ANSWER_TIMEOUT: Duration = ms(1500);
/// How long to wait for the other answers once one has come.
const STRAGGLERS: Duration = ms(200);
const ASK_AGAIN: Duration = ms(100);
/// How long a member waits for better candidates to stand, by how many there are. Two that waited equally
/// long would split the vote each time.
const DEFERENCE: [Duration; 3] = [ms(0), ms(2000), ms(3000)];
/// The least time that an election gets to finish. It grows with each that does not.
const BALLOT: Duration = ms(500);

#[derive(Default)]
pub(super) struct Candidacy {
    next_try: Time,
    deferring_since: Option<Time>,
    /// The term in which this member last looked, to notice an election that another has started.
    term: Option<u64>,
    attempts: u32,
}

impl Candidacy {
    /// The state of a member whose group has a leader in `term`.
    pub(super) fn led_in(term: u64) -> Self {
        Self { term: Some(term), ..Self::default() }
    }

    /// Returns whether the group has a leader, which is not known to have ended.
    pub(super) async fn step(&mut self, group: &Group, raft: &Raft) -> bool {
        group.check_on_leader().await;
        let (now, term) = (group.host.now(), group.log.term());
        let vote = group.log.vote();
        let has_leader = vote.is_some_and(|vote| vote.committed);
        if has_leader && let Some(leader) = group.leader_heard_within(ELECTION) {
            *self = Self::led_in(term);
            return !group.has_ended(leader);
        }
        if self.term.replace(term).is_some_and(|seen| seen != term) {
            (self.next_try, self.deferring_since) = (self.next_try.max(now + BALLOT), None);
        }
        if now < self.next_try {
            return false;
        }
        let reports = group.canvass().await;
        let now = group.host.now();
        self.next_try = match reports.len() {
            1 => now + 3 * ASK_AGAIN,
            // The other keeper's loyalty is about to end too.
            _ if group.has_ended(group.home) => now + BUSY_TICK,
            _ => now + ASK_AGAIN,
        };
        // A leader counts as heard only once its entries are synced, and it waits for that too.
        if group.log.vote() != vote || !group.log.is_synced() || !group.would_win(&reports) {
            self.deferring_since = None;
        } else if now
            >= *self.deferring_since.get_or_insert(now) + DEFERENCE[group.better_rivals(&reports).min(2)]
        {
            self.deferring_since = None;
            self.attempts = (self.attempts + 1).min(8);
            self.next_try = now + BALLOT * self.attempts + ms(group.host.random() % 250);
            let _ = raft.trigger().elect(false).await;
        }
        false
    }
}

impl Group {
    /// An election is waited for while it makes progress. The gaps between its syncs are shorter than a ballot.
    pub(super) fn ballot(&self) -> Ballot {
        let is_own = self.log.vote().is_some_and(|vote| vote.leader_id.voted_for == self.me());
        match self.log.has_slow_vote(BALLOT) {
            _ if self.host.disk.is_hung() => Ballot::Busy,
            false => Ballot::Free,
            true if is_own => Ballot::Standing,
            true => Ballot::Busy,
        }
    }

    pub(super) fn note_question(&self, from: MemberId) {
        let mut state = self.state.lock();
        if state.heard.is_some_and(|(leader, _)| leader == from) {
            state.leader_has_asked = true;
            // Two members can each be the other's last leader, and would then ask each other without a rest.
            if self.host.now() >= state.next_prompt_check {
                state.next_prompt_check = self.host.now() + BUSY_TICK;
                self.wake();
            }
        }
    }

    /// A leader that restarts without the last entry that it sent cannot stand again, so there is
    /// no point in waiting for it to fall silent.
    async fn check_on_leader(&self) {
        let has_asked = std::mem::take(&mut self.state.lock().leader_has_asked);
        let heard = self.state.lock().heard.filter(|_| has_asked);
        if let Some((leader, _)) = heard
            && let Some(leader) = self.members().iter().find(|member| member.id == leader)
            && let Ok(report) = self.ask(leader, STRAGGLERS).await
            && report.running.is_some_and(|running| running.floor.is_some())
        {
            self.state.lock().heard.take_if(|latest| Some(*latest) == heard);
        }
    }

    /// This member's report, and those of the others that answer promptly.
    pub(super) async fn survey(&self, mut members: Vec<Member>) -> Reports {
        members.sort_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        let others = members.iter().filter(|member| member.id != self.me());
        let mut answers: FuturesUnordered<_> =
            others.map(|member| async { (member.id, self.ask(member, ANSWER_TIMEOUT).await) }).collect();
        let mut reports = Reports::new();
        while let Ok(Some((id, answer))) =
            tokio::time::timeout(if reports.is_empty() { ANSWER_TIMEOUT } else { STRAGGLERS }, answers.next())
                .await
        {
            reports.extend(answer.map(|report| (id, report)));
        }
        reports.insert(self.me(), self.report());
        reports
    }

    async fn canvass(&self) -> Reports {
        let members = self.members();
        // A new process of the home calls as it starts, and is then asked again.
        let living = members.iter().filter(|member| !self.has_ended(member.id)).cloned().collect();
        let mut reports = self.survey(living).await;
        let history = self.state.lock().history.clone().unwrap_or_default();
        // The best log at the start may itself have been lost since. Hearing everyone again is as
        // safe as starting again, and keeps the group from waiting for a log that nobody holds.
        let is_whole = self.hearing(&reports).is_whole(&history);
        let heard: Vec<_> = reports.keys().copied().collect();
        reports.retain(|_, report| report.history.as_ref() == Some(&history));
        let newest = reports.values().map(|report| report.membership.log_id()).max();
        let mut state = self.state.lock();
        let everyone = members.iter().chain(&state.introduced).all(|member| heard.contains(&member.id));
        if everyone && is_whole && newest == Some(reports[&self.me()].membership.log_id()) {
            state.floor = state.floor.min(reports.values().map(|report| report.last_log).max().flatten());
        }
        reports
    }

    fn would_win(&self, reports: &Reports) -> bool {
        let mine = self.last_log();
        let supports = |id: MemberId| {
            let Some(Report { last_log, running: Some(running), .. }) = reports.get(&id) else {
                return false;
            };
            let rule = if id == self.me() { Rule::StandFloor } else { Rule::VoteFloor };
            let is_free = running.leader.is_none_or(|leader| leader == self.me());
            let is_free = is_free && running.ballot == Ballot::Free;
            is_free && *last_log <= mine && (running.floor <= mine || !rule.holds())
        };
        let is_standing = |report: &Report| report.running.is_some_and(|it| it.ballot == Ballot::Standing);
        let has_leader = reports.iter().any(|(&id, report)| report.leads(id) || is_standing(report));
        let may_stand = !has_leader && supports(self.me()) && !self.needs_own_history();
        may_stand && raft::is_quorum(&self.membership(), supports)
    }

    fn better_rivals(&self, reports: &Reports) -> usize {
        let rank = |(&id, report): (&MemberId, &Report)| {
            (
                report.last_log,
                report.running.is_none_or(|running| running.willing),
                id == self.home,
                Reverse(id),
            )
        };
        let rivals = reports.iter().filter(|&(&id, report)| report.running.is_some() || id == self.home);
        let own = rank((&self.me(), &reports[&self.me()]));
        rivals.filter(|&rival| rank(rival) > own).count()
    }
}
