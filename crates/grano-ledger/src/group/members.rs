//! Changing who is in a group.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use openraft::{ChangeMembers, async_runtime::WatchReceiver};
use tokio::{sync::oneshot, task::JoinHandle};

use super::Group;
use crate::{
    Error, Member, MemberId, Phase, Result,
    raft::Raft,
    time::{BUSY_TICK, ms},
};

const ANSWER_TIMEOUT: Duration = ms(3000);
const TRY_AGAIN: Duration = ms(500);
/// How long `replace_keeper` waits for the new keeper to hold everything.
const COPY_TIMEOUT: Duration = ms(120_000);

/// The leader's own changes: adding keepers to a group of one, and finishing an interrupted change.
#[derive(Default)]
pub(super) struct Growth(Option<JoinHandle<()>>);

impl Growth {
    pub(super) fn step(&mut self, group: &Arc<Group>, raft: &Raft) {
        let can_grow = group.is_alone() && !group.host.config.keepers.is_empty();
        let is_unfinished = group.membership().get_joint_config().len() > 1;
        if (can_grow || is_unfinished) && self.0.as_ref().is_none_or(JoinHandle::is_finished) {
            self.0 = Some(tokio::spawn(group.clone().grow(raft.clone())));
        }
    }
}

impl Group {
    /// Meanwhile a write needs two majorities, which one follower may not complete.
    pub(crate) fn is_changing_members(&self) -> bool {
        self.machine.is_joint()
    }

    async fn grow(self: Arc<Self>, raft: Raft) {
        if let [_, goal] = self.membership().get_joint_config().as_slice() {
            let _ = raft.change_membership(ChangeMembers::ReplaceAllVoters(goal.clone()), false).await;
        } else {
            let mut keepers = BTreeMap::new();
            for keeper in &self.host.config.keepers {
                // Keepers that were forced out hold a history of their own until they are emptied.
                if self.ask(keeper, ANSWER_TIMEOUT).await.is_ok_and(|report| report.last_log.is_none()) {
                    keepers.insert(keeper.id, keeper.clone());
                }
            }
            if keepers.len() == 2 && self.is_alone() {
                let _ = raft.change_membership(ChangeMembers::AddVoters(keepers), false).await;
            }
        }
        tokio::time::sleep(TRY_AGAIN).await;
    }

    /// The new keeper joins as a voter at once. As a learner it could not start, because it would
    /// have to hear from the dead keeper first.
    pub(crate) async fn replace_keeper(&self, old: MemberId, new: Member) -> Result<()> {
        let membership = self.membership();
        if old == self.home || membership.get_node(&old).is_none() {
            return Err(Error::Config(format!("{old} is not a keeper of this node")));
        }
        if new.id != old && membership.get_node(&new.id).is_some() {
            return Err(Error::Config(format!("{} is already a member of this node's group", new.id)));
        }
        let Some(raft) = self.raft().filter(|_| self.live_leader() == Some(self.me())) else {
            return Err(Error::Unavailable(format!(
                "this node does not lead its group; it is {}",
                self.status().phase
            )));
        };
        // A keeper that was started a moment ago listens before its ledger is open.
        let deadline = self.host.now() + ANSWER_TIMEOUT;
        let mut answer = self.ask(&new, ANSWER_TIMEOUT).await;
        while answer.is_err() && self.host.now() < deadline {
            tokio::time::sleep(TRY_AGAIN).await;
            answer = self.ask(&new, ANSWER_TIMEOUT).await;
        }
        answer.map_err(|why| Error::Unavailable(format!("{} cannot become a keeper: {why}", new.id)))?;
        let voters = membership.voter_ids().filter(|&id| id != old).chain([new.id]).collect();
        let change = ChangeMembers::Batch(vec![
            ChangeMembers::SetNodes([(new.id, new)].into()),
            ChangeMembers::ReplaceAllVoters(voters),
        ]);
        let copy = async {
            let changed = raft.change_membership(change, false).await;
            // Once the change is in the log, whoever leads finishes it.
            if changed.is_err() && self.membership().log_id() == membership.log_id() {
                return Err(Error::Unavailable("the group lost its leader; try again".into()));
            }
            while !self.is_fully_copied(&raft) {
                tokio::time::sleep(BUSY_TICK).await;
            }
            Ok(())
        };
        let late = "the change has begun, but not every keeper has caught up yet";
        tokio::time::timeout(COPY_TIMEOUT, copy).await.map_err(|_| Error::Unavailable(late.into()))?
    }

    fn is_fully_copied(&self, raft: &Raft) -> bool {
        let membership = self.membership();
        let progress = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let holds_it = |id| progress.get(&id).is_some_and(|matched| matched >= membership.log_id());
        membership.get_joint_config().len() == 1 && membership.voter_ids().all(holds_it)
    }

    pub(crate) async fn force(&self) -> Result<()> {
        if let Phase::Failed(error) = self.status().phase {
            return Err(error);
        }
        // A force ends the leadership and may mark the records stale, so a working group refuses it.
        if self.raft().is_some() && self.live_leader().is_some() {
            return Err(Error::Config("the group has a leader, so it needs no force".into()));
        }
        let (done, outcome) = oneshot::channel();
        self.state.lock().force = Some(done);
        self.wake();
        outcome
            .await
            .unwrap_or_else(|_| Err(Error::Unavailable("another force took this one's place".into())))
    }
}
