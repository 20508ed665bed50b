//! A home replaces a keeper that stays silent with one of its spares.
//!
//! Nobody changes its configuration then. So a start beside a keeper that cannot vouch also hears the spares, or the
//! home's old disk and a former keeper could go on without what the others have acknowledged.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::task::JoinHandle;

use super::{Group, verdict::Reports};
use crate::{
    Member, MemberId, Phase,
    config::SPARE_AFTER,
    rule::Rule,
    time::Time,
    wire::{Report, Spares},
};

/// After no spare was ready.
const TRY_AGAIN: Duration = Duration::from_secs(30);

/// The home's watch on its keepers.
#[derive(Default)]
pub(super) struct Relief {
    /// When each silent keeper is to be replaced.
    due: BTreeMap<MemberId, Time>,
    task: Option<JoinHandle<()>>,
}

impl Relief {
    pub(super) fn step(&mut self, group: &Arc<Group>) {
        if group.spares().is_empty() {
            return;
        }
        group.note_spares_in_use();
        // Only a leader that the other keeper follows knows whose fault a silence is.
        let Some(term) = group.leading_term().filter(|_| group.phase() == Phase::Leading) else {
            return self.due.clear();
        };
        let (now, patience) = (group.host.now(), group.host.config.spare_after);
        let mut silent = Vec::from_iter(group.members().iter().map(|member| member.id));
        silent.retain(|&id| id != group.me() && group.recent_stance(id, term).is_none());
        self.due.retain(|id, _| silent.contains(id));
        for keeper in silent {
            // One that has not met this process may go by an earlier one's word that it had stopped, for a minute.
            let least = if group.unmet().contains(&keeper) { SPARE_AFTER } else { Duration::ZERO };
            let due = self.due.entry(keeper).or_insert(now.saturating_add(patience.max(least)));
            if now >= *due && self.task.as_ref().is_none_or(JoinHandle::is_finished) {
                *due = now + TRY_AGAIN;
                self.task = Some(crate::tasks::spawn(group.clone().relieve(keeper)));
            }
        }
    }
}

impl Group {
    pub(super) fn spares(&self) -> &[Member] {
        if self.is_home() { &self.host.config.spares } else { &[] }
    }

    pub(super) fn spares_to_hear(&self) -> Spares {
        if self.raft().is_some() && self.floor().is_none() {
            self.state.lock().spares = Spares::default();
        }
        self.state.lock().spares.clone()
    }

    pub(super) fn hear_spare(&self, id: MemberId, report: &Report, others: &Reports) {
        let Spares { unheard, with_news, .. } = &mut self.state.lock().spares;
        with_news.extend(unheard.extract_if(.., |spare| spare.id == id).filter(|_| has_news(report, others)));
    }

    /// A keeper that has made way for a spare is no longer wanted, though the configuration may name it.
    fn note_spares_in_use(&self) {
        let (named, mut keepers) = ([&self.host.keepers(), self.spares()].concat(), self.members());
        keepers.retain(|member| member.id != self.me());
        if keepers.len() == 2 && keepers.iter().all(|keeper| named.iter().any(|it| it.id == keeper.id)) {
            self.host.set_keepers(keepers);
        }
    }

    async fn relieve(self: Arc<Self>, keeper: MemberId) {
        let is_member = |id| self.membership().get_node(&id).is_some();
        let mut why = "every spare is in use".to_owned();
        for spare in self.spares().iter().filter(|spare| !is_member(spare.id)) {
            if self.host.transport.lacks_room(spare).await {
                why = format!("{} has no room for this node's files", spare.id);
                continue;
            }
            let outcome = self.replace_keeper(keeper, spare.clone()).await;
            if is_member(spare.id) {
                return tracing::warn!(%keeper, spare = %spare.id, "a spare has taken the place of a silent keeper");
            }
            why = outcome.err().map_or(why, |error| error.to_string());
        }
        tracing::warn!(%keeper, why, "no spare can take the place of a silent keeper");
    }
}

/// The spares that a start of any of these members must wait for.
pub(super) fn awaited(home: MemberId, members: &[Member], reports: &Reports) -> Vec<MemberId> {
    let is_unsure = has_unsure_keeper(home, members, reports) && Rule::HearSpares.holds();
    let homes = reports.get(&home).filter(|_| is_unsure).into_iter();
    let spares = homes.flat_map(|it| it.spares.unheard.iter().chain(&it.spares.with_news));
    spares.map(|spare| spare.id).filter(|id| !reports.contains_key(id)).collect()
}

pub(super) fn has_unsure_keeper(home: MemberId, members: &[Member], reports: &Reports) -> bool {
    let mut keepers = members.iter().filter(|it| it.id != home).filter_map(|it| reports.get(&it.id));
    keepers.any(|it| it.doubt.is_some() || it.last_log.is_none())
}

/// Whether a spare's report shows a change of members that the others' do not.
fn has_news(spare: &Report, reports: &Reports) -> bool {
    let knows_of_it = |other: &Report| match other.history.as_ref().zip(spare.history.as_ref()) {
        Some((theirs, its)) if theirs == its => other.membership.log_id() >= spare.membership.log_id(),
        Some((theirs, its)) => theirs.descends_from(its),
        None => false,
    };
    spare.last_log.is_some() && !reports.values().any(knows_of_it)
}
