//! When a leader makes way, and for whom.

use std::time::Duration;

use bytes::Bytes;
use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};

use super::Group;
use crate::{
    Error, Member, MemberId,
    raft::{self, Command, Raft},
    time::{BUSY_TICK, ELECTION, GIVE_UP, HEARTBEAT, HUNG, LEASE, Time, ms},
    wire::Report,
};

/// The longest that a hand-over waits for the writes in flight.
const WIND_DOWN: Duration = ms(1000);
/// An answer that takes longer than this leaves too little of a lease to serve under.
const FAR: Duration = ms(2100);
/// How long a leader that falls silent leaves the others to elect one. If they cannot, it goes on before its leadership has ended.
pub(super) const SILENCE: Duration = ms(8000);
/// How far behind, in entries, a member may be and be handed the group before it knows itself to be in step.
const CLOSE: u64 = 8;

/// An empty write that a successor must have synced. An idle member cannot otherwise know that its disk hangs.
#[derive(Default)]
pub(super) struct Trial(Option<TrialWrite>);

struct TrialWrite {
    term: u64,
    /// How many entries the log had before it.
    after: u64,
    time: Time,
}

impl Trial {
    /// A leadership that has been given notice goes by the trial that led to that, however long its work takes.
    pub(super) fn expire(&mut self, group: &Group, term: u64, has_notice: bool) {
        let is_old = |write: &TrialWrite| !has_notice && group.host.now() > write.time + HUNG;
        self.0.take_if(|write| write.term != term || is_old(write));
        if group.means_to_stay() {
            (self.0, group.state.lock().making_way_in) = (None, None);
        }
    }

    /// The first of `successors` that is ready. A leader that does not serve has nothing to lose, and begins no trial.
    pub(super) async fn choose(
        &mut self,
        group: &Group,
        raft: &Raft,
        term: u64,
        mut successors: Vec<Member>,
    ) -> Option<MemberId> {
        if let Some(write) = &self.0 {
            successors.retain(|member| matched(raft, member.id) > Some(write.after));
        }
        // Any write will do that is made while it asks, which saves a round trip.
        let after = group.log.last().next_index();
        let ready = group.first_ready(successors).await?;
        group.state.lock().making_way_in = Some(term);
        let Some(leadership) = group.leadership().filter(|_| self.0.is_none()) else { return Some(ready) };
        self.0 = Some(TrialWrite { term, after, time: group.host.now() });
        let nothing = Command::Write { epoch: leadership.term(), changes: Bytes::new(), number: 0 };
        let _ = raft.client_write_ff(nothing, None).await;
        None
    }
}

impl Group {
    /// Whether a hand-over is under way, and waits only for disks and paths.
    pub(crate) fn is_making_way(&self) -> bool {
        self.leading_term().is_some_and(|term| self.state.lock().making_way_in == Some(term))
    }

    /// False once every other member has said that it has stopped or will not lead, as when all stop together.
    pub(crate) async fn may_have_successor(&self) -> bool {
        let mut others = self.members();
        others.retain(|it| it.id != self.me() && !self.state.lock().runs.stopped.contains_key(&it.id));
        let reports = self.survey(others.clone()).await;
        others
            .iter()
            .any(|other| reports.get(&other.id).is_none_or(|it| it.running.is_some_and(|it| it.willing)))
    }

    /// Whether any other member should rather lead. A keeper with damaged records can neither serve nor copy them all.
    pub(super) fn is_stepping_aside(&self) -> bool {
        self.host.is_draining() || self.is_unfit() || (!self.is_home() && self.host.store.is_damaged())
    }

    fn is_unfit(&self) -> bool {
        self.host.unfit_for.lock().contains(&self.home)
    }

    /// The members that should lead instead of this one, which won at `since`, and seem ready to. The best is first.
    pub(super) fn successors(&self, raft: &Raft, term: u64, since: Time) -> Vec<Member> {
        if self.means_to_stay() {
            return Vec::new();
        }
        let wants_any = self.is_stepping_aside();
        // Nothing is written while it leads, and the other keeper may be able to hand the group back.
        let is_in_the_way = !self.may_serve()
            && self.recent_stance(self.home, term).is_none()
            && self.host.now() > since + ELECTION;
        let end = self.log.last().next_index();
        let is_close = |id| matched(raft, id).is_some_and(|matched| matched + CLOSE >= end);
        let mut members = self.members();
        members.retain(|&Member { id, .. }| {
            self.stance_within(2 * HEARTBEAT, id, term).is_some_and(|stance| {
                let is_wanted = wants_any || id == self.home || (is_in_the_way && stance.hears_home);
                is_wanted && stance.willing && (stance.is_in_step || is_close(id))
            })
        });
        members.sort_by_key(|member| !is_close(member.id));
        members
    }

    /// A last acknowledgement may be from before its sender was drained or stopped, and a hand-over cannot be taken back.
    async fn first_ready(&self, successors: Vec<Member>) -> Option<MemberId> {
        let reports = self.survey(successors.clone()).await;
        let is_willing =
            |id: &MemberId| reports.get(id).and_then(|it| it.running).is_some_and(|it| it.willing);
        let ready = successors.iter().map(|member| member.id).find(is_willing)?;
        // A home that is only slow to sync acknowledges nothing for a while, but does report.
        if let Some(home) = self.host.find(self.home).filter(|it| it.id != ready && !self.is_stepping_aside())
            && self.ask(&home, LEASE).await.is_ok()
        {
            return None;
        }
        Some(ready).filter(|_| !self.means_to_stay())
    }

    pub(crate) async fn is_served_by_a_keeper(&self) -> bool {
        // A member whose disk hangs applies nothing, so it must ask.
        if self.host.disk.is_hung() {
            let serves = |(&id, report): (&MemberId, &Report)| {
                id != self.home && report.leads(id) && report.running.is_some_and(|it| it.serving.is_some())
            };
            return self.survey(self.members()).await.iter().any(serves);
        }
        let holder = self.machine.tenure().holder.map(|holder| holder.id);
        holder.is_some_and(|holder| holder != self.home) && holder == self.live_leader()
    }

    pub(crate) fn is_finishing(&self) -> bool {
        self.leadership().is_some_and(|leadership| leadership.is_finishing())
    }

    /// A leadership that has stopped its work ends even if its successor has gone meanwhile.
    pub(super) async fn hand_over(&self, raft: &Raft, term: u64, successor: Option<MemberId>) {
        if let Some(leadership) = self.leadership() {
            let error = Error::Ended(match successor {
                Some(successor) => format!("it has handed over to {successor}"),
                None => "it was about to hand over".into(),
            });
            let _ = tokio::time::timeout(WIND_DOWN, leadership.wind_down(&error)).await;
            self.resign(error);
            self.propose(raft, term, Command::Release { epoch: leadership.term() }).await;
        }
        let Some(successor) = successor else { return };
        // It can win only with the whole log, and openraft gives it little time to get that.
        let catching_up = async {
            while matched(raft, successor) < Some(self.log.last().next_index())
                && self.recent_stance(successor, term).is_some()
            {
                tokio::time::sleep(BUSY_TICK / 4).await;
            }
        };
        let _ = tokio::time::timeout(HUNG, catching_up).await;
        let _ = raft.trigger().transfer_leader(successor).await;
    }

    /// Notes how long another member took to answer.
    pub(super) fn note_round_trip(&self, sent: Time) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let earlier = state.late_answers.filter(|&(_, last)| now < last + GIVE_UP);
        state.late_answers = (now > sent + FAR).then(|| (earlier.map_or(now, |(first, _)| first), now));
    }

    /// A leader whose disk hangs, or that is too far from all the others, can neither serve nor hand over. It falls
    /// silent instead, if they can go on without it.
    pub(super) fn check_fitness(&self) {
        self.host.disk.probe();
        let is_far = self.state.lock().late_answers.is_some_and(|(first, last)| last > first + HUNG);
        let (why, heard_within) = match () {
            () if self.host.disk.is_hung() => ("a write has not ended", LEASE),
            () if is_far => ("no member has answered in time", GIVE_UP),
            () => return self.state.lock().silent_in = None,
        };
        if let Some(term) = self.leading_term()
            && (self.host.config.takeover || !self.is_home())
            && self.others_can_go_on(term, heard_within)
            && !self.has_fallen_silent(term, SILENCE + HUNG)
        {
            self.state.lock().silent_in = Some((term, self.host.now()));
            tracing::error!(home = %self.home, "{why} for {HUNG:?}, so the other members take over");
        }
    }

    /// One of them must be willing to serve. The rest of the majority need only vote and take its writes.
    fn others_can_go_on(&self, term: u64, heard_within: Duration) -> bool {
        let (membership, stance) = (self.membership(), |id| self.stance_within(heard_within, id, term));
        membership.voter_ids().filter_map(stance).any(|it| it.willing)
            && raft::is_quorum(&membership, |id| stance(id).is_some_and(|it| it.willing || it.is_in_step))
    }

    pub(super) fn has_fallen_silent(&self, term: u64, within: Duration) -> bool {
        self.state
            .lock()
            .silent_in
            .is_some_and(|(silent, since)| silent == term && self.host.now() < since + within)
    }
}

/// How many entries a follower is known to hold.
fn matched(raft: &Raft, follower: MemberId) -> Option<u64> {
    Some(raft.metrics().borrow_watched().replication.as_ref()?.get(&follower)?.next_index())
}
