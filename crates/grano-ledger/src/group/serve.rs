//! Answering the other members.

use std::sync::Arc;

use openraft::{
    LogIdOptionExt,
    raft::{AppendEntriesRequest, AppendError},
};

use super::{Group, Stage};
use crate::{
    MemberId, Phase,
    raft::{Raft, Types},
    rule::Rule,
    wire::{Appended, Reply, Request, Response, Stance},
};

impl Group {
    pub(crate) async fn serve(self: Arc<Self>, from: MemberId, request: Request) -> Reply {
        if let Some(why) = self.host.store.failure() {
            // A report comes from memory, and the others cannot start without it.
            let is_final = self.raft().is_none() && self.log.is_synced();
            return match request {
                Request::Report if is_final => Ok(Response::LastReport(Box::new(self.report()))),
                _ => Err(why),
            };
        }
        let raft = self.admit(from);
        match request {
            // Anyone may ask, since a member that lags does not know all the others.
            Request::Report if raft.is_ok() || Rule::AnswerWhileStarting.holds() => {
                self.note_question(from);
                Ok(Response::Report(Box::new(self.report())))
            }
            Request::Report => Err("it is starting".into()),
            Request::Append { request, goal } => self.append(&raft?, request, goal).await,
            Request::Vote(request) if request.last_log_id < self.floor() && Rule::VoteFloor.holds() => {
                Err("the candidate's log is behind one that this member may have acknowledged".into())
            }
            Request::Vote(request) => {
                raft?.vote(request).await.map(Response::Vote).map_err(|error| error.to_string())
            }
            Request::Transfer(request) if *request.to_node_id() == self.me() && !self.is_willing() => {
                Err("it is not ready to lead".into())
            }
            Request::Transfer(request) => raft?
                .handle_transfer_leader(request)
                .await
                .map(Response::Transfer)
                .map_err(|error| error.to_string()),
            Request::Snapshot(piece) => self.receive_snapshot(&raft?, *piece).await.map(Response::Snapshot),
        }
    }

    fn admit(&self, from: MemberId) -> Result<Raft, String> {
        let membership = self.membership();
        let is_member = from == self.home || membership.get_node(&from).is_some();
        let state = self.state.lock();
        // Once the log has caught up it knows the members better than the start did.
        let is_behind = state.floor.is_some() || membership.log_id().is_none();
        let is_introduced = is_behind && state.introduced.iter().any(|member| member.id == from);
        match &state.stage {
            Stage::Running(raft) if is_member || is_introduced => Ok(raft.clone()),
            Stage::Running(_) => Err(format!("{from} is not a member of the group")),
            Stage::Stopped(phase) => {
                if *phase == Phase::Outside {
                    self.wake();
                }
                Err(phase.to_string())
            }
        }
    }

    async fn append(&self, raft: &Raft, request: AppendEntriesRequest<Types>, goal: Option<u64>) -> Reply {
        let (leader, is_heartbeat) = (request.vote.leader_id.voted_for, request.entries.is_empty());
        let result = match raft.append_entries(request).await.map_err(|error| error.to_string())? {
            Ok(matched) => Appended::Upto(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        };
        let (now, applied) = (self.host.now(), self.machine.applied().next_index());
        let willing = self.is_willing();
        let mut state = self.state.lock();
        if !matches!(result, Appended::HigherVote(_)) {
            let held = if let Appended::Upto(matched) = result { matched.next_index() } else { 0 };
            state.heard = Some((leader, now));
            state.standing.hear(goal, held.max(applied), applied, now);
        }
        let forced = self.host.replaced_store && state.doubted;
        let stance = Stance { willing, forced, is_in_step: state.standing.is_in_step(now) };
        drop(state);
        if is_heartbeat {
            // Putting off the election now saves waking up later, only to find that it is not due.
            self.wake();
        }
        Ok(Response::Append { result, stance })
    }
}
