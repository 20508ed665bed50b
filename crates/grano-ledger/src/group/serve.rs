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
    time::{GIVE_UP, LEASE},
    wire::{Appended, Claim, Envelope, Goal, Reply, Request, Response, Stance},
};

impl Group {
    pub(crate) async fn serve(self: Arc<Self>, from: MemberId, envelope: Envelope) -> Reply {
        // To all that follows, this wait is only a longer path.
        if let Request::Append { request, follows: true, .. } = &envelope.request
            && self.has_member(from)
        {
            let _ = tokio::time::timeout(GIVE_UP, self.log.reaches(request.prev_log_id)).await;
        }
        let is_known = self.has_member(from) || self.state.lock().runs.latest(from).is_some();
        let speaker = envelope.speaker.clone();
        if self.state.lock().runs.doubts(from, &speaker) {
            if matches!(speaker.claim, Claim::Resumes(_) | Claim::Succeeds(_)) {
                return Ok(Response::Rival);
            }
            // One of another history can do nothing here, and may have been forced on without hearing anybody.
            if envelope.history == self.history_id() {
                self.state.lock().runs.retire(speaker.run);
            }
        }
        let is_replaced = || is_known && !self.state.lock().runs.meet(from, &speaker);
        if is_replaced() {
            return Ok(Response::Replaced);
        }
        let reply = self.answer(from, is_known, envelope).await;
        // A later run may have had a report meanwhile, which lacked what this reply promises.
        if is_replaced() { Ok(Response::Replaced) } else { reply }
    }

    async fn answer(self: &Arc<Self>, from: MemberId, is_known: bool, envelope: Envelope) -> Reply {
        let Envelope { history, meant_for, is_running, request, .. } = envelope;
        if let Some(why) = self.host.store.failure() {
            // A report comes from memory, and the others cannot start without it.
            let is_final = self.raft().is_none() && self.log.is_synced();
            return match request {
                Request::Report if is_final => Ok(Response::LastReport(Box::new(self.report()))),
                _ => Err(why),
            };
        }
        let raft = self.admit(from);
        let is_foreign = history != self.history_id();
        // The review's own calls then settle which of this member's runs is the latest.
        let is_astray =
            is_known && meant_for.is_some_and(|it| it != self.own_run()) && Rule::RefuseOldRuns.holds();
        self.state.lock().needs_review |= is_foreign || is_astray || !is_running;
        if !is_running {
            let _ = self.returning.send(from);
        }
        match request {
            // Anyone may ask, since a member that lags does not know all the others.
            Request::Report if raft.is_ok() || Rule::AnswerWhileStarting.holds() => {
                self.note_question(from);
                Ok(Response::Report(Box::new(self.report())))
            }
            Request::Report => Err("it is starting".into()),
            _ if is_foreign && self.history_id().is_some() => Ok(Response::OtherHistory),
            _ if is_astray => Err("the request was meant for another of its processes".into()),
            Request::Farewell { state, may_vouch } => {
                let runs = &mut self.state.lock().runs;
                runs.stopped.extend(is_known.then(|| (from, (self.host.now(), state))));
                if let Some(farewell) = state.filter(|_| may_vouch) {
                    raft?;
                    runs.keep(from, farewell);
                }
                Ok(Response::Farewell)
            }
            Request::Append { request, goal, .. } => self.append(&raft?, request, goal).await,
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
            Request::Snapshot(piece) => {
                let vote = self.receive_snapshot(&raft?, *piece).await?;
                self.log.pledge.add_entries(self.machine.applied());
                Ok(Response::Snapshot(vote))
            }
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
        let is_keeper = self.host.keepers().iter().any(|keeper| keeper.id == from);
        let mut state = self.state.lock();
        if is_member || is_keeper {
            state.called = Some((from, self.host.now()));
        }
        if from == self.home {
            state.home_called = Some(self.host.now());
        }
        match &state.stage {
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

    async fn append(&self, raft: &Raft, request: AppendEntriesRequest<Types>, goal: Option<Goal>) -> Reply {
        let leader = request.vote.leader_id.voted_for;
        let result = match raft.append_entries(request).await.map_err(|error| error.to_string())? {
            Ok(matched) => Appended::Upto(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
        };
        let (now, applied) = (self.host.now(), self.machine.applied().next_index());
        let (willing, may_begin) = (self.is_willing(), self.log.has_beginning_after(self.machine.applied()));
        let mut state = self.state.lock();
        if !matches!(result, Appended::HigherVote(_)) {
            let held = if let Appended::Upto(matched) = result { matched.next_index() } else { 0 };
            state.heard = Some((leader, now));
            state.standing.hear(goal, held.max(applied), applied, now);
        }
        let is_in_step = state.standing.is_in_step(now);
        let hears_home = state.home_called.is_some_and(|time| now < time + LEASE);
        let home_silence = now.saturating_sub(state.home_silent_since());
        Ok(Response::Append {
            result,
            stance: Stance { willing, is_in_step, may_begin, hears_home, home_silence, now },
        })
    }
}
