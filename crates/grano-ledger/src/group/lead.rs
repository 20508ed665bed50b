//! What the winner of an election does: keep the lease, begin a leadership, or hand over.
//!
//! Winning is not serving. A leadership begins with its own log entry, once the old lease has run
//! out, and lasts until the next such entry. A keeper that wins during a short outage of the home
//! hands back before then, and the home's leadership carries on.

use std::{pin::pin, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};

use super::{Group, State, hand_over::Trial};
use crate::{
    Error, Leadership, MemberId,
    leadership::superseded,
    raft::{self, Command, Holder, Membership, Outcome, Raft},
    rule::Rule,
    time::{GIVE_UP, LEASE, LEASE_WAIT, TAKEOVER, Time, ms},
    wire::Stance,
};

/// Observers hear of a longer lease only in steps of this much.
const RENEWAL_STEP: Duration = ms(100);
/// The end of the wait for the old lease is spent asking whether the home is back.
const LAST_CALL: Duration = ms(400);
const ASK_AGAIN: Duration = ms(50);
/// How long a home that answers, but does not catch up, can put off a takeover.
const HOME_GRACE: Duration = ms(5000);
/// How often a leader that awaits an entry of its own looks whether that can still commit.
const PROPOSAL_CHECK: Duration = ms(2000);

/// A member's latest acknowledgement of this one as leader.
#[derive(Clone, Copy)]
pub(super) struct Ack {
    pub term: u64,
    /// When the acknowledged message was sent.
    pub sent: Time,
    received: Time,
    pub stance: Stance,
}

#[derive(Default)]
pub(super) struct Office {
    /// The term of this member's latest committed election, and when it saw that commit.
    won: Option<(u64, Time)>,
    /// The term that it last tried to hand over, and when.
    handed_over: Option<(u64, Time)>,
    trial: Trial,
}

impl Office {
    /// Returns whether nothing is about to change.
    pub(super) async fn step(&mut self, group: &Group, raft: &Raft, term: u64) -> bool {
        let now = group.host.now();
        if raft::term_of(group.machine.applied()) != term {
            return false;
        }
        self.won.take_if(|(won, _)| *won != term);
        let (_, since) = *self.won.get_or_insert((term, now));
        group.renew_lease();
        if self.handed_over.is_some_and(|(handed, time)| handed == term && now < time + LEASE_WAIT) {
            return false;
        }
        if group.is_finishing() {
            return false;
        }
        let has_notice = group.leadership().is_some_and(|leadership| leadership.has_notice());
        let successors = group.successors(raft, term, since);
        self.trial.expire(group, term, has_notice);
        if has_notice || !successors.is_empty() {
            let successor = self.trial.choose(group, raft, term, successors).await;
            if successor.is_some() {
                group.leadership().inspect(Leadership::give_notice);
            }
            if (has_notice || successor.is_some()) && !group.leadership().is_some_and(|it| it.wants_notice())
            {
                group.hand_over(raft, term, successor).await;
                self.handed_over = successor.map(|_| (term, group.host.now()));
            }
            return false;
        }
        if group.leadership().is_some() {
            return !group.host.is_draining() || group.is_alone();
        }
        let tenure = group.machine.tenure();
        if !group.may_serve() || (group.host.is_draining() && !group.is_alone()) {
            return true;
        }
        let old_holder =
            tenure.holder.filter(|holder| (holder.id, holder.site) != (group.me(), group.host.site));
        if let Some(holder) = old_holder
            && !group.is_alone()
            && Rule::WaitOutLease.holds()
        {
            let lease_over = || {
                let gone = group.home_gone_at(term).filter(|_| holder.id == group.home);
                gone.unwrap_or(Time::MAX).min(since + LEASE_WAIT)
            };
            if now + LAST_CALL < lease_over() {
                return false;
            }
            let may_be_back = holder.id == group.home && !group.has_ended(group.home);
            let home_is_back =
                may_be_back && now < lease_over() + HOME_GRACE && group.home_still_serves(tenure.epoch).await;
            if home_is_back || group.host.now() < lease_over() {
                return false;
            }
        }
        group.begin(raft, term).await;
        false
    }
}

impl State {
    /// An earlier process renews no lease once the others have heard this one start.
    pub(super) fn home_silent_since(&self) -> Time {
        self.home_called.unwrap_or_default().max(self.started)
    }
}

impl Group {
    /// At a keeper that all the others follow in `term`: when none has heard from the home for longer than its
    /// lease, and than an outage unless its process has ended.
    fn home_gone_at(&self, term: u64) -> Option<Time> {
        let (members, state) = (self.members(), self.state.lock());
        // A long path takes longer to recover.
        let patience = |round_trip| if state.home_has_ended() { LEASE_WAIT } else { TAKEOVER + round_trip };
        let own = Some(state.home_silent_since() + patience(Duration::ZERO)).filter(|_| !self.is_home())?;
        let mut others = members.iter().filter(|it| ![self.home, self.me()].contains(&it.id));
        others.try_fold(own, |latest, keeper| {
            let ack = state.acks.get(&keeper.id).filter(|ack| ack.term == term)?;
            let theirs =
                (ack.received + patience(ack.received - ack.sent)).saturating_sub(ack.stance.home_silence);
            Some(if Rule::HearEveryKeeper.holds() { latest.max(theirs) } else { latest })
        })
    }

    pub(crate) fn acknowledged(&self, by: MemberId, term: u64, sent: Time, stance: Stance) {
        let ack = Ack { term, sent, received: self.host.now(), stance };
        let mut state = self.state.lock();
        if state.stepping_in.remove(&by) || state.favourite.is_none() {
            state.favourite = Some(by);
        }
        let latest = state.acks.entry(by).or_insert(ack);
        if (term, sent) >= (latest.term, latest.sent) {
            *latest = ack;
        }
        drop(state);
        self.renew_lease();
    }

    /// What `follower` has said of itself within the last lease, as a follower of `term`.
    pub(super) fn recent_stance(&self, follower: MemberId, term: u64) -> Option<Stance> {
        self.stance_within(LEASE, follower, term)
    }

    pub(super) fn stance_within(&self, span: Duration, follower: MemberId, term: u64) -> Option<Stance> {
        let ack = *self.state.lock().acks.get(&follower)?;
        (ack.term == term && self.host.now() < ack.sent + span).then_some(ack.stance)
    }

    /// The other member that this one has heard from last, as its leader or its follower.
    pub(super) fn latest_contact(&self) -> Option<MemberId> {
        let state = self.state.lock();
        let contacts = state.acks.iter().map(|(&id, ack)| (id, ack.sent)).chain(state.heard);
        contacts.max_by_key(|&(_, time)| time).map(|(id, _)| id)
    }

    pub(crate) fn is_favourite(&self, follower: MemberId) -> bool {
        self.state.lock().favourite.is_none_or(|favourite| favourite == follower)
    }

    /// Makes it the favourite once it has answered.
    pub(crate) fn favour(&self, follower: MemberId) {
        self.state.lock().stepping_in.insert(follower);
    }

    /// Every follower is the favourite until one of them has answered.
    pub(crate) fn favour_all(&self) {
        self.state.lock().favourite = None;
    }

    /// Any other leader is looking for a successor, who must be kept up to date.
    pub(crate) fn means_to_stay(&self) -> bool {
        let is_put_off = || self.leadership().is_some_and(|it| it.is_put_off()) && !self.is_stepping_aside();
        self.is_home() && !self.is_stepping_aside() || is_put_off()
    }

    /// No keeper serves before the home has, or in place of a home whose lease has no end.
    pub(super) fn may_serve(&self) -> bool {
        let tenure = self.machine.tenure();
        self.is_home() || tenure.holder.map_or(tenure.epoch > 0, |holder| holder.leased)
    }

    /// The latest time at which a majority is known to have had this member as leader of `term`.
    pub(super) fn quorum_contact(&self, term: u64) -> Option<Time> {
        let mut contacts = vec![(self.me(), self.host.now())];
        contacts.extend(
            self.state
                .lock()
                .acks
                .iter()
                .filter(|(_, ack)| ack.term == term)
                .map(|(&id, ack)| (id, ack.sent)),
        );
        let membership = self.membership();
        let since = |time| {
            raft::is_quorum(&membership, |voter| contacts.iter().any(|&(id, at)| id == voter && at >= time))
        };
        contacts.iter().map(|&(_, time)| time).filter(|&time| since(time)).max()
    }

    /// Whether the leader of `term` has applied every beginning of an earlier term that can ever commit.
    ///
    /// An entry of its own shows that, but may wait behind a large write. So does the word of every member.
    fn knows_who_has_begun(&self, term: u64) -> bool {
        let applied = self.machine.applied();
        let has_none = |id| {
            id == self.me()
                || self.state.lock().acks.get(&id).is_some_and(|it| it.term == term && !it.stance.may_begin)
        };
        let have_none =
            |members: &Membership| *members.log_id() <= applied && members.voter_ids().all(has_none);
        raft::term_of(applied) == term
            || !Rule::NoOpenBeginning.holds()
            || !self.log.has_beginning_after(applied) && have_none(&self.membership())
    }

    fn renew_lease(&self) {
        if let Some(leadership) = self.leadership()
            && leadership.lease() < self.host.now() + LEASE - RENEWAL_STEP
            && let Some(term) = self.leading_term()
            && self.knows_who_has_begun(term)
            && self.is_current(&leadership)
            && let Some(contact) = self.quorum_contact(term)
        {
            let (until, now, mut state) = (contact + LEASE, self.host.now(), self.state.lock());
            if until > now {
                state.usable_until = until;
            }
            // One that is already over only puts off giving up, and callers must not wait for ever.
            if now <= state.usable_until + GIVE_UP {
                drop(state);
                leadership.extend(until);
            }
        }
    }

    fn is_current(&self, leadership: &Leadership) -> bool {
        self.machine.tenure().epoch == leadership.term() || !Rule::FenceLeadership.holds()
    }

    pub(super) fn check_leadership(&self) {
        let Some(leadership) = self.leadership() else { return };
        self.renew_lease();
        if leadership.is_ended() || !self.is_current(&leadership) {
            self.resign(superseded());
        } else if self.host.now() > leadership.lease().saturating_add(GIVE_UP) {
            self.resign(Error::Ended("it cannot reach the other members".into()));
        } else {
            leadership.set_members(self.members());
        }
    }

    pub(super) fn resign(&self, error: Error) {
        let leadership = self.state.lock().leadership.take();
        if let Some(leadership) = leadership {
            tracing::info!(home = %self.home, %error, "a leadership has ended");
            leadership.end(error);
        }
    }

    async fn begin(&self, raft: &Raft, term: u64) {
        let config = &self.host.config;
        let has_keepers = !self.is_alone() || !self.host.keepers().is_empty();
        let leased = !self.is_home() || (config.takeover && has_keepers);
        let holder = Holder { id: self.me(), site: self.host.site, leased };
        let Some(Outcome::Begun { epoch }) =
            self.propose(raft, term, Command::Begin { term, holder, stale: false }).await
        else {
            return;
        };
        // Renewed just below. Until then the lease is one that has only just run out.
        let lease = if leased { self.host.now().saturating_sub(LEASE) } else { Time::MAX };
        let leadership = Leadership::begin(self.home, epoch, self.machine.clone(), raft.clone(), lease);
        leadership.set_members(self.members());
        self.state.lock().usable_until = self.host.now();
        self.state.lock().leadership = Some(leadership.clone());
        self.renew_lease();
        tracing::info!(home = %self.home, term, "serving a ledger group");
        self.host.announce(leadership);
    }

    async fn home_still_serves(&self, epoch: u64) -> bool {
        let Some(home) = self.host.find(self.home).filter(|_| !self.is_home()) else { return false };
        // Its outage may end at any moment of this, and until then questions are lost.
        let end = tokio::time::sleep(LAST_CALL);
        let ask_after = async |delay| {
            tokio::time::sleep(delay).await;
            self.ask(&home, LAST_CALL - delay).await.ok()
        };
        let delays = (0..).map(|count| ASK_AGAIN * count).take_while(|delay| *delay < LAST_CALL);
        let mut reports =
            delays.map(ask_after).collect::<FuturesUnordered<_>>().filter_map(std::future::ready);
        let Some(report) = reports.next().await else {
            end.await;
            // Its answers may be behind the outage's backlog.
            let state = self.state.lock();
            let heard = state.home_called.max(state.acks.get(&self.home).map(|ack| ack.sent));
            return heard.is_some_and(|heard| self.host.now() < heard + LEASE);
        };
        report.running.is_some_and(|it| it.serving == Some(epoch))
    }

    /// Waits for as long as a majority follows: a second copy would only queue behind the first.
    pub(super) async fn propose(&self, raft: &Raft, term: u64, command: Command) -> Option<Outcome> {
        let mut response = pin!(raft.client_write(command));
        loop {
            if let Ok(response) = tokio::time::timeout(PROPOSAL_CHECK, &mut response).await {
                return Some(response.ok()?.data);
            }
            let is_followed = self.leading_term() == Some(term) && self.live_leader() == Some(self.me());
            if !is_followed || self.host.disk.is_hung() {
                return None;
            }
        }
    }
}
