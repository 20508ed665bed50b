//! Changing which history a member's records belong to. Raft is not running meanwhile.

use openraft::{EntryPayload, LogIdOptionExt, storage::RaftLogStorage};

use super::{Group, verdict::Reports};
use crate::{
    Backup, Error, Member, MemberId, Result, codec,
    history::{Doubt, Fork, History},
    keys,
    raft::{Command, Entry, LogId, Vote},
    rule::Rule,
    store::{Put, Until},
    wire::Report,
};

/// Holds the vote of a term in which this member may already have voted. No candidate has this id.
pub(super) const NOBODY: MemberId = MemberId([0; 32]);
/// A new history skips terms that the silent members may have used, so that its leaderships come after theirs.
const SKIPPED_TERMS: u64 = 1000;

impl Group {
    pub(crate) fn history_id(&self) -> Option<u64> {
        self.state.lock().history.as_ref().map(History::id)
    }

    /// Whether this is a home with no keepers that is fit to go on, in a history that it has not begun since it started.
    /// Its disk may be old, so it must add no entry to that.
    pub(super) fn needs_own_history(&self) -> bool {
        let is_fit = self.is_home() && self.is_alone() && self.doubt().is_none() && self.floor().is_none();
        is_fit && self.history_id() != self.state.lock().begun && Rule::OwnHistory.holds()
    }

    pub(super) async fn begin_own_history(&self) -> Result<()> {
        self.begin_history(&Reports::from([(self.me(), self.report())]), None, true).await
    }

    pub(crate) fn doubt(&self) -> Option<Doubt> {
        let doubt = self.state.lock().doubt?;
        match (doubt, self.last_log()) {
            (Doubt::Refilling(Some(until)), last) if last >= Some(until) => None,
            (Doubt::Unasked, _) => None,
            _ => Some(doubt),
        }
    }

    /// Whether it knows that it has never been a member, or has not been since it was emptied.
    pub(super) fn is_unused(&self) -> bool {
        let state = self.state.lock();
        !self.is_home() && state.history.is_none() && state.doubt.is_none()
    }

    /// An empty node that is no member has lost nothing.
    pub(super) async fn note_outside(&self) -> Result<()> {
        if self.history_id().is_none() && self.state.lock().doubt.take().is_some() {
            self.host.store.write(vec![Doubt::record(self.home, None)], Until::Visible).await?;
        }
        Ok(())
    }

    /// Ends the doubt of a running member that has caught up.
    pub(super) async fn check_doubt(&self) -> Result<()> {
        if self.state.lock().doubt.is_some() && self.floor().is_none() {
            self.host.store.write(vec![Doubt::record(self.home, None)], Until::Synced).await?;
            self.state.lock().doubt = None;
        }
        Ok(())
    }

    pub(super) async fn relabel(&self, history: History, doubt: Option<Doubt>) -> Result<()> {
        let is_same = {
            let state = self.state.lock();
            state.history.as_ref() == Some(&history) && state.doubt == doubt
        };
        if self.is_home() {
            *self.host.left.lock() = history.abandoned();
        }
        (self.host.before_joining)(&self.host.left.lock())?;
        if !is_same {
            self.host.store.write(self.label(&history, doubt), Until::Synced).await?;
            self.note_label(history, doubt);
        }
        Ok(())
    }

    fn label(&self, history: &History, doubt: Option<Doubt>) -> Vec<Put> {
        vec![(keys::history(self.home), Some(codec::encode(history))), Doubt::record(self.home, doubt)]
    }

    fn note_label(&self, history: History, doubt: Option<Doubt>) {
        let mut state = self.state.lock();
        let floor = state.floor.filter(|_| state.history.as_ref() == Some(&history));
        (state.history, state.doubt, state.floor) = (Some(history), doubt, floor);
    }

    /// Writes the first entries of a new history straight into the log, with no leader's leave.
    /// Whoever serves it has them, and so knows that the records may be stale, unless they are `is_whole`.
    pub(super) async fn begin_history(
        &self,
        reports: &Reports,
        members: Option<Vec<Member>>,
        is_whole: bool,
    ) -> Result<()> {
        let highest_term = reports.values().map(|report| report.term).max().unwrap_or(0);
        let term = highest_term + if is_whole { 1 } else { SKIPPED_TERMS };
        let mark = match is_whole || !Rule::MarkStale.holds() {
            true => EntryPayload::Blank,
            false => EntryPayload::Normal(Command::MarkStale),
        };
        let fork = match (is_whole, reports[&self.me()].is_alone()) {
            (true, _) => Fork::Start,
            (false, true) => Fork::Alone,
            (false, false) => Fork::Kept,
        };
        let membership = members.map(|members| {
            let nodes: std::collections::BTreeMap<_, _> = members.into_iter().map(|it| (it.id, it)).collect();
            EntryPayload::Membership(nodes.into())
        });
        let base = self.last_log();
        let entries: Vec<_> = (membership.into_iter().chain([mark]))
            .zip(base.next_index()..)
            .map(|(payload, index)| Entry { log_id: LogId::new(term.into(), index), payload })
            .collect();
        let start = entries.last().expect("there is a mark").log_id;

        let parent = self.state.lock().history.clone();
        let history = History::begin(parent.as_ref().zip(base), fork, self.host.random(), (self.me(), start));
        (self.host.before_joining)(&self.host.left.lock())?;
        let mut log = self.log.clone();
        if let Some(applied) = self.machine.applied().filter(|&applied| Some(applied) > log.last()) {
            log.purge(applied).await?;
        }
        // One write, since a name without its entries looks like a loss. So does a witness that has it first.
        log.begin(Vote::new(term, NOBODY), entries, self.label(&history, None)).await?;
        self.note_label(history.clone(), None);
        self.state.lock().begun = Some(history.id());
        self.relabel(history, None).await
    }

    /// Whether its restored records may lack values, and another member has all of its log to copy instead.
    pub(super) fn needs_full_copy(&self, reports: &Reports, history: &History) -> Result<bool> {
        let has_all = |other: &Report| other.vouches_for(history) && other.last_log >= self.last_log();
        Ok(self.doubt() == Some(Doubt::Copied)
            && reports.values().any(has_all)
            && self.host.store.get(&keys::holes(self.home))?.is_some())
    }

    /// Moves this group's records to a backup in the data folder, and leaves the member empty.
    pub(super) async fn set_aside(&self, doubt: Option<Doubt>) -> Result<()> {
        let mut incoming = self.incoming.lock().await;
        if let Some(folder) = &self.host.folder {
            // Several groups may be doing this at once.
            let home = hex::encode(&self.home.0[..6]);
            let name = |number| folder.join(format!("ledger.superseded.{home}.{number}"));
            let file = (1..).map(name).find(|file| !file.exists()).expect("the numbers never run out");
            let backup = Backup::begin(self.host.store.view()?, &[self.home], None)?;
            let path = file.clone();
            tokio::task::spawn_blocking(move || backup.save(&path))
                .await
                .map_err(|_| Error::shut_down())??;
            tracing::warn!(home = %self.home, ?file, "set aside records that the ledger's other members have not");
        }
        let mut puts = vec![
            (keys::history(self.home), None),
            (keys::holes(self.home), None),
            Doubt::record(self.home, doubt),
        ];
        puts.extend(self.log.erasure());
        self.machine.start_afresh(self.host.random(), puts).await?;
        self.log.forget_all();
        *incoming = None;
        let mut state = self.state.lock();
        (state.history, state.doubt, state.floor) = (None, doubt, None);
        Ok(())
    }
}
