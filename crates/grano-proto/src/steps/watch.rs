//! Telling a holder that its reference has broken or been revoked, without its having to call.

use grano_wire::{Error, ExportId, Frame, ObjectId, Result};

use crate::errors::link_ended;
use crate::host::Host;
use crate::ids::{Import, Lane, WatchId, WatchedSet};
use crate::link::chores::Chore;
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::Parties;
use crate::session::questions::Watch;
use crate::slice::{Slice, Unfinished};

/// The holder.
impl<H: Host> Link<H> {
    pub(crate) fn watch(&mut self, import: Import, watcher: H::Caller) -> Option<WatchId> {
        let s = self.sessions.find(import.session);
        let over = || Some(link_ended());
        if let Some(error) = s.map_or_else(over, |s| self.sessions[s].reported().cloned()) {
            self.host.complete(watcher, Err(error), None);
            return None;
        }
        let (s, export) = (s?, import.export);
        let is_held = export != ExportId::ROOT && self.import_row(s, import).is_some();
        let number = self.take_number();
        let key = match self.watching.get_mut(export) {
            Some(watch) if watch.session == s => {
                watch.others.insert(number, watcher);
                return Some(WatchId(self.id, export, number));
            }
            None if is_held => export,
            // A root, or a number that is not this session's alone, breaks only with the session.
            _ => ExportId(!number),
        };
        let watch = Watch { session: s, first: Some((number, watcher)), others: Default::default() };
        self.watching.insert(&mut self.sessions[s].lists.watches, key, watch);
        self.sessions.hold(s);
        if key == export {
            self.tell(&Frame::Watch { export });
        }
        Some(WatchId(self.id, key, number))
    }

    pub(crate) fn note_import_failure(&mut self, import: Import, error: Error) {
        let Some(s) = self.sessions.find(import.session) else { return };
        if let Some(row) = self.import_row(s, import) {
            self.imports.failures.entry(row).or_insert_with(|| (error, self.node.broken_imports.add(import)));
            self.host.import_broke(&self.sessions[s].shared);
        }
    }

    pub(crate) fn import_failure(&self, import: Import) -> Option<Error> {
        let s = self.sessions.find(import.session)?;
        self.imports.failures.get(&self.import_row(s, import)?).map(|(error, _)| error.clone())
    }

    /// Refuses a one-way message to an import that is known to be dead. Nobody would hear that it was dropped.
    #[inline]
    pub(crate) fn admit_one_way(&self, import: Import) -> Result<()> {
        if self.imports.failures.is_empty() {
            return Ok(());
        }
        self.import_failure(import).map_or(Ok(()), |error| Err(error.for_unsent()))
    }

    pub(crate) fn unwatch(&mut self, WatchId(_, export, number): WatchId) {
        let Some(watch) = self.watching.get_mut(export) else { return };
        let watcher = watch.first.take_if(|first| first.0 == number).map(|(_, watcher)| watcher);
        let watcher = watcher.or_else(|| watch.others.remove(&number));
        if watch.first.is_none() && watch.others.is_empty() {
            self.remove_watch(export);
        }
        watcher.into_iter().for_each(|watcher| self.host.complete(watcher, Ok(Default::default()), None));
    }

    fn remove_watch(&mut self, export: ExportId) {
        let watch = self.watching.remove(export, |it| &mut self.sessions[it.session].lists.watches);
        watch.into_iter().for_each(|watch| self.sessions.let_go(watch.session));
    }

    pub(crate) fn on_gone(
        &mut self,
        parties: Parties,
        (export, object): (ExportId, ObjectId),
        error: Error,
        is_exact: bool,
    ) {
        let error = &if self.may_believe(is_exact) { error.after_all_starts() } else { error };
        if let Some(s) = self.named_session(parties).filter(|_| export != ExportId::ROOT) {
            self.note_import_failure(Import { session: self.sessions.id(s), export, object }, error.clone());
        }
        if self.pass_on_gone(export, error, &mut Slice::new()).is_err() {
            self.add_chore(Chore::PassOnGone(export, error.clone()));
        }
    }

    pub(crate) fn pass_on_gone(
        &mut self,
        export: ExportId,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        // A break of the session must not be reported early by this route.
        let is_live = self.watching.get(export).is_some_and(|it| self.sessions[it.session].is_live());
        if is_live { self.tell_watchers(export, error, slice) } else { Ok(()) }
    }

    pub(crate) fn tell_watchers_below(&mut self, export: ExportId, below: u64, error: &Error) {
        let Some(watch) = self.watching.get_mut(export) else { return };
        let first = watch.first.take_if(|first| first.0 < below);
        for (_, watcher) in first.into_iter().chain(watch.others.extract_if(..below, |_, _| true)) {
            self.host.complete(watcher, Err(error.clone()), None);
        }
        if watch.first.is_none() && watch.others.is_empty() {
            self.remove_watch(export);
        }
    }

    pub(crate) fn tell_watchers(
        &mut self,
        export: ExportId,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        while let Some(watch) = self.watching.get_mut(export) {
            slice.waiter()?;
            let (_, watcher) =
                watch.first.take().or_else(|| watch.others.pop_first()).expect("no row is empty");
            if watch.others.is_empty() {
                self.remove_watch(export);
            }
            self.host.complete(watcher, Err(error.clone()), None);
        }
        Ok(())
    }
}

/// The host. All exports behind one set of gates share a watcher.
impl<H: Host> Link<H> {
    pub(crate) fn on_watch(&mut self, export: ExportId) {
        let Some((lane, target)) = self.exported_object(export) else { return };
        let peer = self.sessions[lane.session].peer;
        let Some(set) = H::gate_set(&target).map(|set| (peer, set)) else {
            return self.tell_if_left(export);
        };
        self.watched
            .add(set, export, &mut self.accounts, || self.host.watch(&target, WatchedSet(self.id, set)));
    }

    /// A one-way message has come. If its export is dead, the sender is told as a watcher would be.
    #[inline(always)]
    pub(crate) fn tell_if_dead(&mut self, export: ExportId, target: &H::Cap) {
        if self.host.has_dead_gates(target) {
            self.on_watch(export);
        }
    }

    pub(crate) fn gone(&mut self, set: WatchedSet, error: Error) {
        self.add_chore(Chore::Gone(set, error));
    }

    /// Tells a holder that an export has ended.
    pub(crate) fn say_gone(&mut self, Lane { session: s, object }: Lane, export: ExportId, error: &Error) {
        // A break has waited for the turns that were starting, and a revocation has not.
        let is_exact = error.is_broken() && self.close_words(Some(s));
        let follows_words = is_exact && self.words.last_batch > self.log.acknowledged;
        let session = self.pair_of(self.sessions[s].parties);
        let gone = Frame::Gone { session, export, object, fault: error.into(), is_exact };
        self.write(&gone, follows_words, Some(Urgency::Normal));
    }

    pub(crate) fn write_gone(
        &mut self,
        WatchedSet(_, set): WatchedSet,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        while let Some(export) = self.watched.first(set) {
            slice.row()?;
            self.watched.remove(set, export, &mut self.accounts);
            let lane = self.exported_object(export).map(|(lane, _)| lane);
            let Some(lane) = lane.filter(|it| self.sessions[it.session].is_live()) else {
                continue;
            };
            self.say_gone(lane, export, error);
        }
        Ok(())
    }
}
