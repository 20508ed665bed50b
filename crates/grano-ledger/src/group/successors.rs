//! Members that have been replaced must not go on without those who took their places.
//!
//! A home's old disk and its former keepers look like a whole group. So a replaced member remembers who the members
//! were when it heard of that. One that never heard is like an empty keeper, and beside those the home asks its fleet.

use std::collections::BTreeMap;

use super::{Group, spares, verdict::Reports};
use crate::{
    Member, MemberId, Result, codec, keys,
    raft::Membership,
    rule::Rule,
    store::Until,
    time::ms,
    wire::{Report, Spares},
};

impl Group {
    /// `None` forgets them, as a member does.
    pub(super) async fn note_successors(&self, members: Option<&Membership>) -> Result<()> {
        if self.state.lock().replaced_by.as_ref() != members {
            let put = (keys::replaced_by(self.home), members.map(codec::encode));
            self.host.store.write(vec![put], Until::Synced).await?;
            self.state.lock().replaced_by = members.cloned();
        }
        Ok(())
    }

    /// A home that former keepers have led to its present ones goes by those from now on.
    pub(super) fn adopt_keepers(&self) {
        if let Some(keepers) = self.estranged_keepers().filter(|keepers| keepers.len() == 2) {
            self.host.set_keepers(keepers);
        }
    }

    /// A report for a silent keeper that has retired, which is that of an empty disk. The operator has given its disk up,
    /// and it will never answer. Beside any empty keeper, the home must also hear its fleet.
    ///
    /// The other two members must both have records, so that this never makes a first start.
    pub(super) fn speak_for_retired(
        &self,
        members: &[Member],
        reports: &Reports,
    ) -> Option<(MemberId, Report)> {
        let (heard, silent): (Vec<_>, Vec<_>) =
            members.iter().map(|it| it.id).partition(|id| reports.contains_key(id));
        let (&[_, _], &[keeper]) = (&heard[..], &silent[..]) else { return None };
        let is_sound = |it: &Report| it.last_log.is_some() && it.doubt.is_none() && it.names(keeper);
        if keeper == self.home
            || !heard.iter().all(|id| is_sound(&reports[id]))
            || !self.host.transport.has_retired(keeper)
        {
            return None;
        }
        let empty = Report {
            speaker: self.speaker(None),
            bequests: Vec::new(),
            successors: Vec::new(),
            history: None,
            doubt: None,
            left: Vec::new(),
            is_forced: false,
            term: 0,
            last_log: None,
            membership: Membership::default(),
            founders: Vec::new(),
            awaited: Vec::new(),
            spares: Spares::default(),
            replaced_by: None,
            invited: None,
            running: None,
        };
        Some((keeper, empty))
    }

    /// Returns the nodes of the fleet that take part in this home's group, once enough have answered.
    pub(super) async fn canvass_fleet(&self) -> Vec<Member> {
        loop {
            let silent = match self.host.transport.find_keepers().await {
                Ok(keepers) => return keepers,
                Err(silent) => silent,
            };
            // With none named, this node cannot ask yet, which seldom lasts.
            let pause = ms(if silent.is_empty() { 50 } else { 1000 });
            self.state.lock().spares.silent_fleet = Some(silent);
            tokio::time::sleep(pause).await;
        }
    }
}

/// The members that a replaced one knows of, if no report knows as much, and that have given no report.
pub(super) fn unheard(reports: &Reports) -> Vec<Member> {
    let known = reports.values().map(|report| *report.membership.log_id()).max().flatten();
    let later = reports.values().filter_map(|report| report.replaced_by.as_ref());
    let later = later.filter(|members| *members.log_id() > known && Rule::HearSuccessors.holds());
    let named = later.flat_map(Membership::nodes).filter(|(id, _)| !reports.contains_key(id));
    named.collect::<BTreeMap<_, _>>().into_values().cloned().collect()
}

/// The nodes whose silence keeps the home from knowing who keeps its group, if a start must wait until it does.
/// A first start does too, since an empty home and two empty former keepers look just like one.
pub(super) fn awaited_fleet(home: MemberId, members: &[Member], reports: &Reports) -> Option<Vec<MemberId>> {
    let is_needed = spares::has_unsure_keeper(home, members, reports);
    reports.get(&home)?.spares.silent_fleet.clone().filter(|_| is_needed)
}
