//! The checks of every start.
//!
//! A member cannot tell that its disk is old or was emptied, so it always assumes that it has
//! forgotten votes and acknowledgements. Whoever received those is another member, so it hears
//! from all of them, and then acts as if it had promised everything that they report.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use openraft::{
    EntryPayload, LogIdOptionExt,
    storage::{RaftLogStorage, RaftLogStorageExt},
};

use super::{Group, Stage, raft_failed};
use crate::{
    Error, Member, MemberId, Phase, Result, keys,
    raft::{self, Entry, LogId, Membership, Vote},
    rule::Rule,
    store::Until,
    time::ms,
    wire::{Origin, Report, Request, Response},
};

const ANSWER_TIMEOUT: Duration = ms(2000);
const ASK_AGAIN: Duration = ms(200);
/// Members that have answered are asked again, since the silent one may be replaced meanwhile.
const REFRESH: Duration = ms(1000);
/// How long a force waits for members that are merely slow.
const FORCE_PATIENCE: Duration = ms(3000);
/// A forced group skips terms that the silent members may have used.
const FORCED_TERMS: u64 = 1000;
/// Holds the vote of a term in which this member may already have voted. No candidate has this id.
const NOBODY: MemberId = MemberId([0; 32]);

/// This member's report and the others' answers.
pub(super) type Reports = BTreeMap<MemberId, Report>;

impl Group {
    pub(crate) async fn ask(&self, member: &Member, timeout: Duration) -> Result<Report, String> {
        match self.call(member, Request::Report, timeout).await? {
            Response::Report(report) => Ok(*report),
            _ => Err("the reply does not fit the request".into()),
        }
    }

    /// Returns once this member may safely run Raft.
    pub(super) async fn start(&self) -> Result<()> {
        loop {
            let (reports, forced) = self.gather().await;
            let members = self.roll(&reports);
            let verdict = if !members.iter().any(|member| member.id == self.me()) {
                Err(Phase::Outside)
            } else if too_much_is_lost(&reports, members.len()) && !forced {
                Err(Phase::Lost)
            } else {
                Ok(())
            };
            let force = if forced { self.state.lock().force.take() } else { None };
            let outcome = match verdict {
                Ok(()) => self.adopt(&reports, members).await,
                Err(phase) => {
                    let refusal =
                        Error::Config(format!("this node is not a member of the group of {}", self.home));
                    self.set_phase(phase);
                    Err(refusal)
                }
            };
            if let Some(force) = force {
                let _ = force.send(outcome.clone());
            }
            match outcome {
                Ok(()) | Err(Error::Storage(_)) => return outcome,
                // A message from a leader is the sign that this node has been made a member.
                Err(_) if self.status().phase == Phase::Outside => self.wake.notified().await,
                Err(_) => self.pause(ANSWER_TIMEOUT).await,
            }
        }
    }

    fn set_phase(&self, phase: Phase) {
        self.state.lock().stage = Stage::Stopped(phase);
    }

    /// Asks until every member has answered, or a force has run out of patience, and says whether
    /// there was a force.
    async fn gather(&self) -> (Reports, bool) {
        let mut reports = Reports::from([(self.me(), self.report())]);
        let (mut asking, mut answers, mut forced_at) = (BTreeSet::new(), FuturesUnordered::new(), None);
        loop {
            let members = self.roll(&reports);
            let silent: Vec<_> =
                members.iter().map(|member| member.id).filter(|id| !reports.contains_key(id)).collect();
            if self.state.lock().force.is_some() {
                forced_at.get_or_insert(self.host.now());
            }
            let out_of_patience = forced_at.is_some_and(|time| self.host.now() > time + FORCE_PATIENCE);
            let excused = !Rule::HearEveryone.holds() && reports.len() > 1 && silent.len() == 1;

            if silent.is_empty() || out_of_patience || excused {
                return (reports, forced_at.is_some());
            }
            let estranged = self.estranged_keepers(&members);
            for member in if estranged.is_some() { &self.host.config.keepers } else { &members } {
                if member.id != self.me() && asking.insert(member.id) {
                    let delay = if reports.contains_key(&member.id) { REFRESH } else { Duration::ZERO };
                    answers.push(self.ask_until_answered(member.clone(), delay));
                }
            }
            self.state.lock().introduced = members;
            self.set_phase(estranged.map_or(Phase::Starting(silent), Phase::Estranged));
            tokio::select! {
                biased;
                Some((id, report)) = answers.next() => {
                    asking.remove(&id);
                    reports.insert(id, report);
                }
                () = self.pause(ASK_AGAIN) => {}
            }
        }
    }

    /// The keepers among `members`, if this is their home and is configured with none of them.
    /// Calling them could take the group from the node that these records were copied from.
    fn estranged_keepers(&self, members: &[Member]) -> Option<Vec<Member>> {
        let keepers: Vec<_> = members.iter().filter(|member| member.id != self.me()).cloned().collect();
        let is_configured = |keeper: &Member| self.host.config.keepers.iter().any(|it| it.id == keeper.id);
        (self.is_home() && !keepers.iter().any(is_configured)).then_some(keepers)
    }

    async fn ask_until_answered(&self, member: Member, delay: Duration) -> (MemberId, Report) {
        tokio::time::sleep(delay).await;
        let (since, mut warned) = (self.host.now(), false);
        loop {
            match self.call(&member, Request::Report, ANSWER_TIMEOUT).await {
                Ok(Response::Report(report) | Response::LastReport(report)) => return (member.id, *report),
                Err(why) if !warned && self.host.now() > since + ms(10_000) => {
                    warned = true;
                    let (home, member) = (self.home, member.id);
                    tracing::warn!(%home, %member, ?why, "a ledger group cannot start until this member answers");
                }
                _ => {}
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }

    /// Who must be heard, going by the answers so far.
    fn roll(&self, reports: &Reports) -> Vec<Member> {
        let own = Some(&reports[&self.me()].membership).filter(|own| own.log_id().is_some());
        let known = if Rule::FollowMembership.holds() { newest(reports) } else { own.or(newest(reports)) };
        let mut members: Vec<Member> =
            known.iter().flat_map(|known| known.nodes()).map(|node| node.1.clone()).collect();
        // A group of one may since have grown, by the keepers that its home is configured with.
        if members.len() <= 1 {
            members = match reports.get(&self.home) {
                Some(home) => home.founders.clone(),
                None => self
                    .host
                    .config
                    .find(self.home)
                    .into_iter()
                    .chain([&self.host.config.me])
                    .cloned()
                    .collect(),
            };
        }
        members
    }

    async fn adopt(&self, reports: &Reports, members: Vec<Member>) -> Result<()> {
        let best_log = reports.values().map(|report| report.last_log).max().flatten();
        let highest_term = reports.values().map(|report| report.term).max().unwrap_or(0);
        let heard = members.iter().filter(|member| reports.contains_key(&member.id)).count();
        let stranded = match newest(reports) {
            Some(membership) => !raft::is_quorum(membership, |id| reports.contains_key(&id)),
            None => heard <= members.len() / 2,
        };
        if stranded && (!self.is_home() || self.last_log() < best_log) {
            let advice = "start its home node, on an empty folder if need be, and force both";
            return Err(Error::Unavailable(format!("a majority of the group did not answer; {advice}")));
        }

        let suspect = reports.values().any(|report| report.origin != Origin::Own);
        let doubted =
            stranded || too_much_is_lost(reports, members.len()) || (suspect && !is_vouched_for(reports));
        self.set_doubted(doubted && Rule::MarkStale.holds()).await?;

        // An uncommitted vote, so that Raft owes no loyalty to a leader from before the restart.
        let vote = match self.log.vote().map(|vote| vote.leader_id) {
            Some(own) if own.term >= highest_term || !Rule::AdoptTerm.holds() => {
                Vote::new(own.term, own.voted_for)
            }
            None if !Rule::AdoptTerm.holds() => Vote::new(0, NOBODY),
            _ if !Rule::AbstainInTerm.holds() => Vote::new(highest_term.saturating_sub(1), NOBODY),
            _ => Vote::new(highest_term, NOBODY),
        };
        self.log.clone().save_vote(&vote).await?;
        if stranded {
            self.found(highest_term + FORCED_TERMS, vec![self.host.config.me.clone()]).await?;
        } else if best_log.is_none() && self.is_home() {
            // Nobody holds anything, which is the only way to tell a first start from a wipe.
            self.found(highest_term + 1, members.clone()).await?;
        }
        let mut state = self.state.lock();
        (state.floor, state.introduced, state.heard) = (best_log, members, None);
        Ok(())
    }

    /// Writes a membership straight into the log, with no leader's leave.
    async fn found(&self, term: u64, members: Vec<Member>) -> Result<()> {
        let mut log = self.log.clone();
        log.save_vote(&Vote::new(term, NOBODY)).await?;
        if let Some(applied) = self.machine.applied().filter(|&applied| Some(applied) > log.last()) {
            log.purge(applied).await?;
        }
        let nodes: BTreeMap<_, _> = members.into_iter().map(|member| (member.id, member)).collect();
        let entry = Entry {
            log_id: LogId::new(term.into(), log.last().next_index()),
            payload: EntryPayload::Membership(nodes.into()),
        };
        log.blocking_append([entry]).await.map_err(raft_failed)
    }

    pub(super) async fn set_doubted(&self, doubted: bool) -> Result<()> {
        if self.state.lock().doubted != doubted {
            self.host
                .store
                .write(vec![(keys::doubt(self.home), doubted.then(Vec::new))], Until::Synced)
                .await?;
            self.state.lock().doubted = doubted;
        }
        Ok(())
    }
}

fn newest(reports: &Reports) -> Option<&Membership> {
    let known = reports.values().map(|report| &report.membership).filter(|known| known.log_id().is_some());
    known.max_by_key(|membership| *membership.log_id())
}

fn is_vouched_for(reports: &Reports) -> bool {
    reports.values().any(|report| report.origin == Origin::Own && report.last_log.is_some())
}

/// Whether the members that lost their disks may have held the only copies of a committed write.
/// Going on from a backup needs no force, since its records are marked stale anyway.
fn too_much_is_lost(reports: &Reports, members: usize) -> bool {
    let lost = reports.values().filter(|report| report.origin == Origin::Lost).count();
    let suspect = reports.values().any(|report| report.origin != Origin::Own);
    (lost > members / 2 && is_vouched_for(reports))
        || (suspect && reports.values().all(|report| report.last_log.is_none()))
}
