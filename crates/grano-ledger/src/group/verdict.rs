//! What the members' reports mean for one of them. This only reads the reports, so members that have
//! heard the same agree on who gives way, and on who begins a new history.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use crate::{
    Member, MemberId,
    history::{Doubt, Fork, History},
    raft::{self, LogId, Membership},
    rule::Rule,
    wire::Report,
};

/// A member's own report, and the others' answers.
pub(super) type Reports = BTreeMap<MemberId, Report>;

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// It is no member.
    Outside,
    /// It is about to be made one, so it has promised nothing yet and needs no doubt.
    Enlist(History),
    /// All its records are part of this later history.
    Follow(History),
    /// Its records are of a history that the group has left.
    SetAside,
    /// Its records are of one history and others' of another, and only the operator can choose.
    Clash,
    /// It must hear from these members, or they must act first.
    Wait(Vec<MemberId>),
    /// Acknowledged writes may be gone, and nobody has said to go on without them.
    Lost,
    /// A majority is silent.
    Stranded,
    /// It begins a new history from its own records.
    Begin { is_first: bool },
    /// It takes part in this history. `is_new` if nothing has been written in that yet.
    Join { history: History, is_new: bool },
}

pub(super) struct Hearing<'a> {
    pub me: MemberId,
    pub home: MemberId,
    pub reports: &'a Reports,
}

impl<'a> Hearing<'a> {
    /// `members` are those that must be heard, unless the silent ones are `excused`.
    pub(super) fn verdict(&self, members: &[Member], excused: bool) -> Verdict {
        if let Some(verdict) = self.leaders_word().or_else(|| self.dispute(self.me)) {
            return verdict;
        }
        let ids = || members.iter().map(|member| member.id);
        let silent: Vec<_> = ids().filter(|id| !self.reports.contains_key(id)).collect();
        let skips_one = !Rule::HearEveryone.holds() && self.reports.len() > 1 && silent.len() == 1;
        if !(silent.is_empty() || excused || skips_one) {
            return Verdict::Wait(silent);
        }
        if !ids().any(|id| id == self.me) {
            return Verdict::Outside;
        }
        let history = self.prevailing();
        if history.is_none() && self.has_joined_in_vain() {
            return Verdict::SetAside;
        }
        if history.is_none() && self.holders().next().is_some() {
            return Verdict::Wait(self.holders().map(|(id, _)| id).collect());
        }
        let has_quorum = match history.and_then(|history| self.membership(history)) {
            Some(membership) => raft::is_quorum(membership, |id| self.reports.contains_key(&id)),
            None => silent.len() * 2 < members.len(),
        };
        if !has_quorum {
            return Verdict::Stranded;
        }
        let is_left = self.is_left();
        if let Some(history) = history.filter(|history| self.is_whole(history) && !is_left) {
            return Verdict::Join { history: history.clone(), is_new: self.is_new(history) };
        }
        // Old records may name old keepers, and two sets of members must not each go on from their own.
        let unheard: Vec<_> = self.unheard().iter().map(|member| member.id).collect();
        if !(unheard.is_empty() || excused) {
            return Verdict::Wait(unheard);
        }
        // The best log is not known until the members that were going on in it have stopped.
        let running = self.holders().filter(|(_, report)| is_left && report.running.is_some());
        let running: Vec<_> = running.map(|(id, _)| id).collect();
        if !running.is_empty() {
            return Verdict::Wait(running);
        }
        let is_first = silent.is_empty() && self.is_first_start();
        let is_restored = self
            .reports
            .iter()
            .any(|(&id, it)| it.doubt == Some(Doubt::Copied) && self.dispute(id).is_none());
        let is_meant = is_left
            || self.reports.values().any(|report| report.is_forced)
            || (silent.is_empty() && history.is_some() && is_restored);
        // While there is a leader, the members that are catching up may yet make the group whole.
        let leader = history.and_then(|history| self.within(history).find(|(id, it)| it.leads(*id)));
        if !(is_first || is_meant) || leader.is_some() {
            return Verdict::Lost;
        }
        // Such a report is about to change, or already has: it may be from the one that began this history.
        let gives_way =
            |id: &MemberId| matches!(self.dispute(*id), Some(Verdict::Follow(_) | Verdict::SetAside));
        let changing: Vec<_> = self.holders().map(|(id, _)| id).filter(gives_way).collect();
        if !changing.is_empty() {
            return Verdict::Wait(changing);
        }
        match self.best(members) {
            best if best == self.me => Verdict::Begin { is_first },
            best => Verdict::Wait(vec![best]),
        }
    }

    /// Whether the only records are of a history that the home has gone on from, and so lack what it wrote since.
    pub(super) fn is_left(&self) -> bool {
        let is_left = |history: &History| self.reports.values().any(|it| it.left.contains(&history.id()));
        self.prevailing().is_some_and(is_left)
    }

    /// Whether this member has no record of its history, whose holders have all stopped, while the home leads another
    /// and wants it there. Its own vouching may be all that keeps the two in dispute.
    fn has_joined_in_vain(&self) -> bool {
        let own = &self.reports[&self.me];
        let Some(joined) = own.history.as_ref().filter(|_| own.held().is_none()) else { return false };
        let is_wanted =
            self.reports.get(&self.home).is_some_and(|it| it.leads(self.home) && it.names(self.me));
        is_wanted && self.holders().all(|(_, it)| it.held() != Some(joined) || it.running.is_none())
    }

    /// Whether `id` has stopped until an operator chooses between its records and others'.
    pub(super) fn is_clashing(&self, id: MemberId) -> bool {
        self.reports.contains_key(&id) && self.dispute(id) == Some(Verdict::Clash)
    }

    /// Those that any report names, and that have given none.
    pub(super) fn unheard(&self) -> Vec<Member> {
        let named = self.reports.values().flat_map(|report| report.awaited.iter().chain(&report.founders));
        let unheard = named.filter(|member| !self.reports.contains_key(&member.id));
        unheard.map(|member| (member.id, member.clone())).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// A leader knows the latest membership, so one that is not in it need hear nobody else.
    fn leaders_word(&self) -> Option<Verdict> {
        let own = &self.reports[&self.me];
        self.holders().filter(|(id, report)| report.leads(*id)).find_map(|(id, leader)| {
            let history = leader.history.as_ref()?;
            let is_kin = own.held().is_none_or(|own| own == history || history.descends_from(own));
            if !is_kin || self.dispute(id).is_some() || leader.membership.get_node(&self.me).is_some() {
                return None;
            }
            let is_founder = leader.is_alone() && leader.founders.iter().any(|it| it.id == self.me);
            if !is_founder && leader.invited != Some(self.me) {
                return Some(Verdict::Outside);
            }
            let enlisting = (!own.vouches_for(history)).then(|| Verdict::Enlist(history.clone()));
            let unproven = own.held().filter(|held| !held.is_named()).map(|_| Verdict::SetAside);
            self.dispute(self.me).or(unproven).or(enlisting).or((!is_founder).then_some(Verdict::Outside))
        })
    }

    /// What stands in the way of the records of `id`, if anything.
    fn dispute(&self, id: MemberId) -> Option<Verdict> {
        let report = &self.reports[&id];
        let (own, is_doubted) = (report.held()?, report.doubt.is_some());
        if !own.is_named() && report.doubt == Some(Doubt::Copied) && self.has_majority(own) {
            return Some(Verdict::SetAside);
        }
        if let Some(verdict) = self.split_before_names(id) {
            return Some(verdict);
        }
        if self.is_outdated_copy(id) {
            return Some(Verdict::SetAside);
        }
        let has_strayed = |keeper| self.has_strayed_from(keeper);
        if id == self.home && report.running.is_none() && self.reports.keys().copied().any(has_strayed) {
            return Some(if is_doubted { Verdict::SetAside } else { Verdict::Clash });
        }
        // A home that has strayed stops by itself, unless it was forced on. Then it is its keepers that stop.
        let counts = |&(other, it): &(MemberId, &Report)| match () {
            () if id == self.home => !has_strayed(other) && !self.is_outdated_copy(other),
            () if other == self.home => !has_strayed(id) || it.running.is_some(),
            () => !self.is_outdated_copy(other),
        };
        let rivals = || self.holders().filter(counts).filter_map(|(_, it)| it.held()).filter(|&it| it != own);
        // A descendant that exists only as a backup may be a drill's.
        let outranks = |later, earlier| self.vouchers(later) > 0 || self.vouchers(earlier) == 0;
        let heirs = rivals().filter_map(|heir| Some((heir, heir.branch_from(own)?)));
        if let Some((heir, branch)) = heirs.max_by_key(|(heir, _)| self.vouchers(heir)) {
            // Otherwise the two logs may have other entries under the same ids.
            let is_in_line = own.is_exact
                || report.last_log < own.start.map(|(_, start)| start)
                || (branch.fork == Fork::Kept && !report.is_alone());
            let is_inherited = report.last_log <= Some(branch.base) && is_in_line;
            // It needed nobody to confirm what it has more, and may have done so since the others went on.
            let has_gone_on = id == self.home && report.is_alone() && !is_doubted && !is_inherited;
            return Some(match () {
                () if !outranks(heir, own) || has_gone_on => Verdict::Clash,
                () if is_inherited && own.is_named() && !report.is_alone() => Verdict::Follow(heir.clone()),
                () if is_inherited || is_doubted || self.vouchers(heir) >= 2 => Verdict::SetAside,
                () => Verdict::Clash,
            });
        }
        rivals().find_map(|rival| match (self.is_going_on(own), self.may_go_on(rival)) {
            _ if own.descends_from(rival) => (!outranks(own, rival)).then_some(Verdict::Clash),
            (true, false) => None,
            // Members that began afresh hold nothing of what a backup was restored for.
            (false, _) if is_doubted && own.is_related_to(rival) && self.is_going_on(rival) => {
                Some(Verdict::SetAside)
            }
            _ => Some(Verdict::Clash),
        })
    }

    /// An earlier release may have forced the home on alone, and left its keepers with another history of no name.
    fn split_before_names(&self, id: MemberId) -> Option<Verdict> {
        let keeper = Some(&self.reports[&id])
            .filter(|it| id != self.home && it.held() == Some(&History::default()))?;
        let home = self.reports.get(&self.home).filter(|it| it.doubt.is_none() && it.is_alone())?;
        let is_later = keeper.doubt.is_none() && keeper.membership.log_id() > home.membership.log_id();
        let is_split = home.held()?.has_only_started_since(&History::default());
        is_split.then_some(if is_later { Verdict::Clash } else { Verdict::SetAside })
    }

    /// Whether the home was put back to before `keeper` joined it, and may have confirmed writes alone since, with no
    /// restore or force to explain that.
    fn has_strayed_from(&self, keeper: MemberId) -> bool {
        let (Some(home), Some(keeper)) = (self.reports.get(&self.home), self.reports.get(&keeper)) else {
            return false;
        };
        let has_joined = !keeper.is_alone() && keeper.membership.log_id() > home.membership.log_id();
        let may_have_gone_on = |(own, theirs): (&History, &History)| match own == theirs {
            true => !own.is_exact,
            false => !theirs.descends_from(own) && own.has_only_started_since(theirs),
        };
        home.is_alone() && has_joined && home.held().zip(keeper.held()).is_some_and(may_have_gone_on)
    }

    /// Whether `id` never joined, and holds what the home sent it before a start that it has gone on from.
    fn is_outdated_copy(&self, id: MemberId) -> bool {
        let copy = self.reports.get(&id).filter(|it| id != self.home && it.is_alone()).and_then(Report::held);
        let home = self.reports.get(&self.home).and_then(Report::held);
        copy.zip(home)
            .is_some_and(|(copy, home)| copy != home && copy.is_related_to(home) && !copy.descends_from(home))
    }

    /// The history of the members whose records stand. There is at most one.
    pub(super) fn prevailing(&self) -> Option<&'a History> {
        self.holders().find(|(id, _)| self.dispute(*id).is_none()).and_then(|(_, report)| report.held())
    }

    /// The newest membership that concerns this member.
    pub(super) fn roll(&self) -> Option<&'a Membership> {
        let own = &self.reports[&self.me];
        if own.membership.log_id().is_some() && !Rule::FollowMembership.holds() {
            return Some(&own.membership);
        }
        let any = || self.holders().find_map(|(_, report)| report.held());
        let history = own.held().or_else(|| self.prevailing()).or_else(any)?;
        newest(self.reports.values().filter(|report| report.held() == Some(history)))
    }

    /// Whether the best log of `history` has every write that was acknowledged in it.
    pub(super) fn is_whole(&self, history: &History) -> bool {
        let has_start = self.best_log(history) >= history.start.map(|(_, start)| start);
        has_start
            && (self.has_majority(history) || !Rule::CountVouchers.holds())
            && !self.is_home_behind(history)
    }

    /// Whether a home that is starting alone lacks entries that it had committed, and copied to a keeper to be.
    fn is_home_behind(&self, history: &History) -> bool {
        let is_starting_alone = |home: &&Report| home.running.is_none() && home.is_alone();
        self.reports.get(&self.home).filter(is_starting_alone).is_some_and(|home| {
            self.membership(history).is_some_and(|newest| newest.voter_ids().eq([self.home]))
                && home.last_log < self.best_log(history)
        })
    }

    fn has_majority(&self, history: &History) -> bool {
        self.is_new(history) || self.would_have_majority(history, false)
    }

    fn is_going_on(&self, history: &History) -> bool {
        let is_led = |report: &Report| report.running.is_some_and(|running| running.leader.is_some());
        self.has_majority(history) || self.reports.values().any(|it| it.vouches_for(history) && is_led(it))
    }

    /// Another history may have other keepers, whom this member does not ask.
    fn may_go_on(&self, history: &History) -> bool {
        self.is_going_on(history) || self.would_have_majority(history, true)
    }

    /// A change of members may since have been finished or abandoned, so either side alone may hold a commit.
    fn would_have_majority(&self, history: &History, silent_vouch: bool) -> bool {
        let vouches =
            |id: &&MemberId| self.reports.get(id).map_or(silent_vouch, |it| it.vouches_for(history));
        // A log that ends before the start names an ancestor's members, whom a force may have left out.
        let start = history.start.map(|(_, start)| start).filter(|_| !silent_vouch);
        let membership =
            newest(self.reports.values().filter(|it| it.vouches_for(history) && it.last_log >= start));
        let sides = membership.map_or(&[][..], |membership| membership.get_joint_config());
        let has_majority = |side: &BTreeSet<_>| side.iter().filter(vouches).count() > side.len() / 2;
        match sides {
            // A home that was alone cannot abandon the change, since it hears its keepers at each start.
            [old, new] if !silent_vouch => has_majority(new) && (old.len() == 1 || has_majority(old)),
            _ => sides.iter().any(has_majority),
        }
    }

    fn is_new(&self, history: &History) -> bool {
        history.start.is_some_and(|(author, start)| {
            let is_last = |report: &Report| report.last_log <= Some(start);
            self.reports.get(&author).is_some_and(|it| it.vouches_for(history) && it.last_log == Some(start))
                && self.reports.values().filter(|it| it.held() == Some(history)).all(is_last)
        })
    }

    /// A keeper that has replaced its store cannot tell whether it had this group, but it is not alone in that.
    fn is_first_start(&self) -> bool {
        let lost = || self.reports.iter().filter(|(_, report)| report.doubt.is_some());
        self.reports.values().all(|report| report.history.is_none())
            && lost().count() < 2
            && lost().all(|(&id, _)| id != self.home)
    }

    /// The one of `members` whose log is best to go on from.
    pub(super) fn best(&self, members: &[Member]) -> MemberId {
        let logs: BTreeMap<_, _> = self.prevailing().iter().flat_map(|it| self.within(it)).collect();
        let heard = members.iter().map(|member| member.id).filter(|id| self.reports.contains_key(id));
        let rank = |&id: &MemberId| (logs.get(&id).map(|it| it.last_log), id == self.home, Reverse(id));
        heard.max_by_key(rank).unwrap_or(self.me)
    }

    pub(super) fn best_log(&self, history: &History) -> Option<LogId> {
        self.within(history).filter_map(|(_, report)| report.last_log).max()
    }

    fn membership(&self, history: &History) -> Option<&'a Membership> {
        newest(self.within(history).map(|(_, report)| report))
    }

    fn vouchers(&self, history: &History) -> usize {
        self.reports.values().filter(|report| report.vouches_for(history)).count()
    }

    /// The members that hold records of `history`, and keep them.
    fn within(&self, history: &History) -> impl Iterator<Item = (MemberId, &'a Report)> {
        self.holders().filter(move |(id, it)| it.held() == Some(history) && self.dispute(*id).is_none())
    }

    fn holders(&self) -> impl Iterator<Item = (MemberId, &'a Report)> + use<'a> {
        self.reports.iter().map(|(&id, report)| (id, report)).filter(|(_, report)| report.held().is_some())
    }
}

fn newest<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<&'a Membership> {
    let known = reports.map(|report| &report.membership).filter(|known| known.log_id().is_some());
    known.max_by_key(|membership| *membership.log_id())
}

impl Report {
    /// The history of its records, if it has any.
    fn held(&self) -> Option<&History> {
        self.history.as_ref().filter(|_| self.last_log.is_some())
    }

    /// Whether it still has all that it ever acknowledged in `history`, as far as it can tell.
    pub(super) fn vouches_for(&self, history: &History) -> bool {
        self.doubt.is_none() && self.history.as_ref() == Some(history)
    }

    /// Whether it has `id` as a member, or as one to be.
    pub(super) fn names(&self, id: MemberId) -> bool {
        self.membership.get_node(&id).is_some()
            || self.invited == Some(id)
            || self.founders.iter().any(|it| it.id == id)
    }

    pub(super) fn leads(&self, id: MemberId) -> bool {
        self.running.is_some_and(|running| running.leader == Some(id))
    }

    pub(super) fn is_alone(&self) -> bool {
        self.membership.voter_ids().count() == 1
    }
}
