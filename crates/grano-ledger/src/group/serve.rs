//! Answering the other members.

use std::sync::Arc;

use openraft::raft::{AppendEntriesRequest, AppendError};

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
            Request::Append(request) => self.append(&raft?, request).await,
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
            Request::Part(_) => Err("a part is not a request".into()),
        }
    }

    pub(crate) fn has_member(&self, id: MemberId) -> bool {
        let membership = self.membership();
        let state = self.state.lock();
        // Once the log has caught up it knows the members better than the start did.
        let is_behind = state.floor.is_some() || membership.log_id().is_none();
        let is_introduced = is_behind && state.introduced.iter().any(|member| member.id == id);
        id == self.home || membership.get_node(&id).is_some() || is_introduced
    }

    pub(super) fn admit(&self, from: MemberId) -> Result<Raft, String> {
        let is_member = self.has_member(from);
        match &self.state.lock().stage {
            Stage::Running(raft) if is_member => Ok(raft.clone()),
            Stage::Running(_) => Err(format!("{from} is not a member of the group")),
            Stage::Stopped(phase) => {
                if *phase == Phase::Outside {
                    self.wake();
                }
                Err(phase.to_string())
            }
        }
    }

    async fn append(&self, raft: &Raft, request: AppendEntriesRequest<Types>) -> Reply {
        let leader = request.vote.leader_id.voted_for;
        let result = match raft.append_entries(request).await.map_err(|error| error.to_string())? {
            Ok(matched) => Appended::Upto(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        };
        if !matches!(result, Appended::HigherVote(_)) {
            self.state.lock().heard = Some((leader, self.host.now()));
        }
        let forced = self.host.replaced_store && self.state.lock().doubted;
        Ok(Response::Append { result, stance: Stance { willing: self.is_willing(), forced } })
    }
}
