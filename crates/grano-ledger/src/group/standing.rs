//! How up to date a member is. Only a leader can tell it, so one that hears from none does not know.

use openraft::LogIdOptionExt;

use super::{Group, Stage};
use crate::{
    MemberId, Phase, raft,
    time::{LEASE, Time},
    wire::Goal,
};

/// What a follower has learnt of its leaders' progress.
#[derive(Default)]
pub(super) struct Standing {
    /// Of the entries in its log, which is what counts towards a majority.
    held: Pursuit,
    applied: Pursuit,
}

impl Standing {
    /// Takes the leader's goal, and how many of its entries this member holds and has applied.
    pub(super) fn hear(&mut self, goal: Option<Goal>, held: u64, applied: u64, now: Time) {
        self.held.aim_for(goal.map(|goal| (goal.entries, now)), held);
        // Writes may have been acknowledged while the goal was on its way, and a backup must not miss those.
        self.applied.aim_for(goal.map(|goal| (goal.entries, goal.after.min(now))), applied);
    }

    pub(super) fn is_in_step(&self, now: Time) -> bool {
        self.held.as_of.is_some_and(|time| now < time + LEASE)
    }
}

/// A count of entries that chases the leader's.
#[derive(Default)]
struct Pursuit {
    /// It has reached what the leader had applied at this time.
    as_of: Option<Time>,
    /// How many entries the leader had applied, and when. It stays put until it is met, since under
    /// steady writes a follower never meets the latest.
    goal: Option<(u64, Time)>,
}

impl Pursuit {
    fn aim_for(&mut self, goal: Option<(u64, Time)>, count: u64) {
        self.reach(count);
        self.goal = self.goal.or(goal);
        self.reach(count);
    }

    fn reach(&mut self, count: u64) -> Option<Time> {
        self.as_of = self.goal.take_if(|(goal, _)| count >= *goal).map(|(_, time)| time).or(self.as_of);
        self.as_of
    }
}

impl Group {
    /// How many entries `follower` must have applied to be in step. None will do if it does not answer.
    pub(super) fn goal_for(&self, follower: MemberId, term: u64) -> Option<Goal> {
        let after = self.recent_stance(follower, term)?.now;
        let applied = self.machine.applied();
        // A keeper that is being added counts for nothing until it knows that.
        let entries = applied.max(*self.membership().log_id()).next_index();
        (raft::term_of(applied) == term).then_some(Goal { entries, after })
    }

    /// The other members that this one knows to be of no help: as a leader, those that are not in step.
    pub(super) fn absent(&self) -> Vec<MemberId> {
        let others = self.members().into_iter().map(|member| member.id).filter(|&id| id != self.me());
        let Some(term) = self.leading_term().filter(|_| self.raft().is_some()) else { return Vec::new() };
        others.filter(|&id| !self.recent_stance(id, term).is_some_and(|stance| stance.is_in_step)).collect()
    }

    /// Whether this member has applied every write that was acknowledged before `time`.
    pub(crate) fn is_current_as_of(&self, time: Time) -> bool {
        let applied = self.machine.applied().next_index();
        let as_follower = self.state.lock().standing.applied.reach(applied);
        self.leadership().is_some_and(|leadership| leadership.lease() > time)
            || (self.raft().is_some() && as_follower.max(self.led_until()) >= Some(time))
    }

    /// The latest time at which this member is known to have been the leader, with every write.
    fn led_until(&self) -> Option<Time> {
        self.quorum_contact(
            self.leading_term().filter(|&term| raft::term_of(self.machine.applied()) == term)?,
        )
    }

    pub(crate) fn phase(&self) -> Phase {
        let (has_floor, has_leader) = (self.floor().is_some(), self.live_leader().is_some());
        let (now, led_until) = (self.host.now(), self.led_until());
        let state = self.state.lock();
        let is_recent = state.standing.is_in_step(now) || led_until.is_some_and(|time| now < time + LEASE);
        match &state.stage {
            Stage::Stopped(phase) => phase.clone(),
            Stage::Running(_) if self.host.disk.is_hung() => Phase::Hung,
            Stage::Running(_) if has_floor => Phase::CatchingUp,
            Stage::Running(_) if is_recent && state.leadership.is_some() => Phase::Leading,
            Stage::Running(_) if is_recent => Phase::Following,
            Stage::Running(_) if has_leader => Phase::Behind,
            Stage::Running(_) => Phase::CutOff,
        }
    }
}
