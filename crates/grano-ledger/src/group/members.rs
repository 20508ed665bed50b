//! Changing who is in a group.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use openraft::{ChangeMembers, async_runtime::WatchReceiver};
use tokio::{sync::oneshot, task::JoinHandle};

use super::Group;
use crate::{
    Error, Keeping, Member, MemberId, Phase, Result,
    raft::{self, Raft},
    time::{BUSY_TICK, ms},
};

const ANSWER_TIMEOUT: Duration = ms(3000);
const TRY_AGAIN: Duration = ms(500);
const COPY_AGAIN: Duration = ms(3000);
/// How long `replace_keeper` waits for the keepers to be ready for the change.
const READY_TIMEOUT: Duration = ms(6000);
/// How long `replace_keeper` waits for the new keeper to hold everything.
const COPY_TIMEOUT: Duration = ms(120_000);

/// An operator's force.
pub(super) struct Force {
    /// The member's records clashed with the others', so this says to take theirs.
    pub gives_way: bool,
    /// The member is a home that went on alone, so it is only the others that have stopped.
    pub is_opposed: bool,
    pub done: oneshot::Sender<Result<()>>,
}

/// The leader's own changes: adding keepers to a group of one, and finishing an interrupted change.
#[derive(Default)]
pub(super) struct Growth(Option<JoinHandle<()>>);

impl Growth {
    pub(super) fn step(&mut self, group: &Arc<Group>, raft: &Raft) {
        let has_own_entry = raft::term_of(group.machine.applied()) == group.log.term();
        let can_grow = group.is_alone() && has_own_entry && !group.host.keepers().is_empty();
        let is_unfinished = group.membership().get_joint_config().len() > 1;
        if (can_grow || is_unfinished) && self.0.as_ref().is_none_or(JoinHandle::is_finished) {
            self.0 = Some(crate::tasks::spawn(group.clone().grow(raft.clone())));
        }
    }
}

/// What is still being copied may be of a history that the member is about to leave.
impl Drop for Growth {
    fn drop(&mut self) {
        self.0.iter().for_each(JoinHandle::abort);
    }
}

impl Group {
    /// Meanwhile a write needs two majorities, which one follower may not complete.
    pub(crate) fn is_changing_members(&self) -> bool {
        self.machine.is_joint()
    }

    pub(crate) fn keeping(&self) -> Option<Keeping> {
        // In the order in which a change passes through them, so that none is missed.
        let invited = self.state.lock().invited.clone();
        let (applied, latest) = (self.machine.membership(), self.membership());
        let is_settled =
            invited.is_none() && latest.log_id() == applied.log_id() && latest.get_joint_config().len() == 1;
        let members = latest.nodes().chain(applied.nodes()).map(|(_, member)| self.locate(member));
        let mut keepers = BTreeMap::from_iter(members.chain(invited).map(|member| (member.id, member)));
        keepers.remove(&self.me());
        let keepers = if keepers.is_empty() { self.host.keepers() } else { keepers.into_values().collect() };
        let are_copied = self.is_fully_copied(&self.raft()?);
        let leads = self.phase() == Phase::Leading && self.live_leader() == Some(self.me());
        leads.then_some(Keeping { keepers, is_settled, are_copied })
    }

    async fn grow(self: Arc<Self>, raft: Raft) {
        if let [_, goal] = self.membership().get_joint_config().as_slice() {
            let _ = raft.change_membership(ChangeMembers::ReplaceAllVoters(goal.clone()), false).await;
        } else {
            let mut keepers = BTreeMap::new();
            for keeper in self.host.keepers() {
                if self.check_ready(&keeper, true).await.is_ok() {
                    keepers.insert(keeper.id, keeper);
                }
            }
            if keepers.len() == 2 && self.is_alone() {
                if let Err(why) =
                    self.give_head_start(&raft, &Vec::from_iter(keepers.values().cloned())).await
                {
                    tracing::warn!(
                        why,
                        "cannot copy this node's ledger to its keepers, so they have not joined"
                    );
                    tokio::time::sleep(COPY_AGAIN).await;
                } else {
                    let _ = raft.change_membership(ChangeMembers::AddVoters(keepers), false).await;
                }
            }
        }
        tokio::time::sleep(TRY_AGAIN).await;
    }

    /// A keeper can be added once it has let go of any other history, and knows that it is new to this one.
    async fn check_ready(&self, keeper: &Member, must_run: bool) -> Result<(), String> {
        let report = self.ask(keeper, ANSWER_TIMEOUT).await?;
        let history = self.state.lock().history.clone().unwrap_or_default();
        // Records with no name vouch for any others, so a newcomer must have set its own aside.
        let is_known = history.is_named()
            || report.last_log.is_none()
            || self.membership().get_node(&keeper.id).is_some();
        if is_known && report.vouches_for(&history) && (report.running.is_some() || !must_run) {
            return Ok(());
        }
        Err("it is not ready, and its status says why".into())
    }

    /// A keeper that was started a moment ago listens before its ledger is open.
    async fn await_ready(&self, keeper: &Member, must_run: bool) -> Result<(), String> {
        let deadline = self.host.now() + READY_TIMEOUT;
        loop {
            match self.check_ready(keeper, must_run).await {
                Err(_) if self.host.now() < deadline => tokio::time::sleep(5 * BUSY_TICK).await,
                outcome => return outcome,
            }
        }
    }

    /// It can be repeated, and then only waits for the copy.
    pub(crate) async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        let _one_at_a_time = self.replacing.lock().await;
        self.state.lock().invited = Some(new.clone());
        let outcome = self.change_keepers(old, new).await;
        // The file is the operator's to change, but this node's own idea of its keepers must not lag.
        let keepers: Vec<_> = self.members().into_iter().filter(|member| member.id != self.me()).collect();
        if outcome.is_ok() {
            self.host.set_keepers(keepers);
        }
        self.state.lock().invited = None;
        outcome
    }

    /// The new keeper joins as a voter at once. As a learner it could not start, because it would
    /// have to hear from the dead keeper first.
    async fn change_keepers(&self, old: MemberId, new: Member) -> Result<()> {
        let membership = self.membership();
        let goal = membership.get_joint_config().last().cloned().unwrap_or_default();
        let has_begun = !goal.contains(&old) && goal.contains(&new.id) && new.id != self.home;
        if !has_begun && (old == self.home || !goal.contains(&old)) {
            return Err(Error::Config(format!("{old} is not a keeper of this node")));
        }
        if !has_begun && new.id != old && goal.contains(&new.id) {
            return Err(Error::Config(format!("{} is already a member of this node's group", new.id)));
        }
        let Some(raft) = self.raft().filter(|_| self.live_leader() == Some(self.me())) else {
            return Err(Error::Unavailable(format!(
                "this node does not lead its group; it is {}",
                self.phase()
            )));
        };
        let voters: BTreeSet<_> = goal.iter().copied().filter(|&id| id != old).chain([new.id]).collect();
        if !has_begun {
            let refusal = |why| Error::Unavailable(format!("{} cannot become a keeper: {why}", new.id));
            self.await_ready(&new, false).await.map_err(refusal)?;
            if new.id != old {
                self.host.transport.ask_consent(&new).await.map_err(refusal)?;
            }
            // The new one cannot start without it, and meanwhile no write would have a majority.
            for staying in self.members().iter().filter(|it| ![self.me(), old, new.id].contains(&it.id)) {
                let refusal =
                    |why| Error::Unavailable(format!("first mend or replace keeper {}: {why}", staying.id));
                self.await_ready(staying, true).await.map_err(refusal)?;
            }
        }
        let change = ChangeMembers::Batch(vec![
            ChangeMembers::SetNodes([(new.id, new)].into()),
            ChangeMembers::ReplaceAllVoters(voters.clone()),
        ]);
        let copy = async {
            if !has_begun {
                let _ = raft.change_membership(change, false).await;
            }
            // Once the change is in the log, whoever leads finishes it.
            while self.membership().get_joint_config().last() == Some(&voters)
                && (has_begun || self.membership().log_id() != membership.log_id())
            {
                if self.raft().is_some_and(|raft| self.is_fully_copied(&raft)) {
                    return Ok(());
                }
                tokio::time::sleep(BUSY_TICK).await;
            }
            Err(Error::Unavailable("the group lost its leader, or is in another change; try again".into()))
        };
        let late = "the change has begun, but not every keeper has caught up yet; repeat the command";
        tokio::time::timeout(COPY_TIMEOUT, copy).await.map_err(|_| Error::Unavailable(late.into()))?
    }

    fn is_fully_copied(&self, raft: &Raft) -> bool {
        let membership = self.membership();
        let progress = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let holds_it = |id| progress.get(&id).is_some_and(|matched| matched >= membership.log_id());
        membership.get_joint_config().len() == 1 && membership.voter_ids().all(holds_it)
    }

    /// Whether this is a home that serves alone, and both its keepers hold later records of the history that it left.
    async fn is_opposed(&self) -> bool {
        let keepers = self.host.keepers();
        if !(self.is_home() && self.is_alone() && self.raft().is_some()) || keepers.is_empty() {
            return false;
        }
        let reports = self.survey(keepers.clone()).await;
        keepers.iter().all(|keeper| self.hearing(&reports).is_clashing(keeper.id))
    }

    pub(crate) async fn force(&self) -> Result<()> {
        let phase = self.phase();
        if let Phase::Failed(error) = phase {
            return Err(error);
        }
        let is_opposed = self.is_opposed().await;
        // A force ends the leadership and may mark the records stale, so a working group refuses it.
        if self.raft().is_some() && self.live_leader().is_some() && !is_opposed {
            return Err(Error::Config("the group has a leader, so it needs no force".into()));
        }
        let (done, outcome) = oneshot::channel();
        self.state.lock().force =
            Some(Force { gives_way: phase == Phase::Clash || is_opposed, is_opposed, done });
        self.wake();
        outcome
            .await
            .unwrap_or_else(|_| Err(Error::Unavailable("another force took this one's place".into())))
    }
}
