//! Telling a holder that its reference has broken or been revoked, without its having to call.

use grano_wire::{Error, ExportId, Frame, ObjectId, Result};

use crate::accounts::Resource;
use crate::endpoint::{Chore, Endpoint};
use crate::host::Host;
use crate::ids::{Import, Lane, LinkId, PeerId, WatchedSet};
use crate::link::log::Urgency;
use crate::session::Parties;
use crate::session::questions::Watch;
use crate::steps::chores::{Slice, Unfinished};

/// One holder's wait for an import to break.
#[derive(Clone, Copy, Debug)]
pub struct WatchId(LinkId, ExportId, u64);

/// The holder.
impl<H: Host> Endpoint<H> {
    /// Completes `watcher` with an error when the import breaks. It does not keep the import.
    pub fn watch(&mut self, import: Import, watcher: H::Caller) -> Option<WatchId> {
        let s = self.sessions.find(import.session.0);
        let over = || Some(Error::not_delivered("the link to that node has ended"));
        if let Some(error) = s.map_or_else(over, |s| self.sessions[s].reported().cloned()) {
            self.host.complete(watcher, Err(error), None);
            return None;
        }
        let (s, export) = (s?, import.export);
        let l = self.sessions[s].link;
        let is_held = export != ExportId::ROOT && self.import_row(s, import).is_some();
        let link = &mut self.links[l];
        let number = link.take_number();
        let key = match link.watching.get_mut(export) {
            Some(watch) if watch.session == s => {
                watch.others.insert(number, watcher);
                return Some(WatchId(self.link_id(l), export, number));
            }
            None if is_held => export,
            // A root, or a number that is not this session's alone, breaks only with the session.
            _ => ExportId(!number),
        };
        let watch = Watch { session: s, first: Some((number, watcher)), others: Default::default() };
        link.watching.insert(&mut self.sessions[s].lists.watches, key, watch);
        self.hold(s);
        if key == export {
            self.tell(l, &Frame::Watch { export });
        }
        Some(WatchId(self.link_id(l), key, number))
    }

    /// Keeps what a watcher has heard for as long as the import lasts.
    pub fn note_import_failure(&mut self, import: Import, error: Error) {
        let Some(s) = self.sessions.find(import.session.0) else { return };
        if let Some(row) = self.import_row(s, import) {
            self.links[self.sessions[s].link].imports.failures.entry(row).or_insert(error);
            self.host.import_broke(&self.sessions[s].shared);
        }
    }

    /// What was kept that way.
    pub fn import_failure(&self, import: Import) -> Option<Error> {
        let s = self.sessions.find(import.session.0)?;
        self.links[self.sessions[s].link].imports.failures.get(&self.import_row(s, import)?).cloned()
    }

    /// Refuses a one-way message to an import that is known to be dead. Nobody would hear that it was dropped.
    #[inline]
    pub(crate) fn admit_one_way(&self, s: u32, import: Import) -> Result<()> {
        if self.links[self.sessions[s].link].imports.failures.is_empty() {
            return Ok(());
        }
        self.import_failure(import).map_or(Ok(()), |error| Err(error.for_unsent()))
    }

    /// The watcher has lost interest.
    pub fn unwatch(&mut self, WatchId(link, export, number): WatchId) {
        let Some(l) = self.links.find(link.0) else { return };
        let Some(watch) = self.links[l].watching.get_mut(export) else { return };
        let watcher = watch.first.take_if(|first| first.0 == number).map(|(_, watcher)| watcher);
        let watcher = watcher.or_else(|| watch.others.remove(&number));
        if watch.first.is_none() && watch.others.is_empty() {
            self.remove_watch(l, export);
        }
        watcher.into_iter().for_each(|watcher| self.host.complete(watcher, Ok(Default::default()), None));
    }

    fn remove_watch(&mut self, l: u32, export: ExportId) {
        let watch = self.links[l].watching.remove(export, |it| &mut self.sessions[it.session].lists.watches);
        watch.into_iter().for_each(|watch| self.let_go(watch.session));
    }

    pub(crate) fn on_gone(
        &mut self,
        l: u32,
        parties: Parties,
        (export, object): (ExportId, ObjectId),
        error: &Error,
    ) {
        if let Some(s) = self.named_session(l, parties).filter(|_| export != ExportId::ROOT) {
            self.note_import_failure(Import { session: self.session_id(s), export, object }, error.clone());
        }
        let link = self.link_id(l);
        if self.pass_on_gone(link, export, error, &mut Slice::new()).is_err() {
            self.add_chore(Chore::PassOnGone(link, export, error.clone()));
        }
    }

    pub(crate) fn pass_on_gone(
        &mut self,
        link: LinkId,
        export: ExportId,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        // A break of the session must not be reported early by this route.
        let is_live = |&l: &u32| {
            self.links[l].watching.get(export).is_some_and(|it| self.sessions[it.session].is_live())
        };
        self.links
            .find(link.0)
            .filter(is_live)
            .map_or(Ok(()), |l| self.tell_watchers(l, export, error, slice))
    }

    pub(crate) fn tell_watchers_below(&mut self, l: u32, export: ExportId, below: u64, error: &Error) {
        let Some(watch) = self.links[l].watching.get_mut(export) else { return };
        let first = watch.first.take_if(|first| first.0 < below);
        for (_, watcher) in first.into_iter().chain(watch.others.extract_if(..below, |_, _| true)) {
            self.host.complete(watcher, Err(error.clone()), None);
        }
        if watch.first.is_none() && watch.others.is_empty() {
            self.remove_watch(l, export);
        }
    }

    pub(crate) fn tell_watchers(
        &mut self,
        l: u32,
        export: ExportId,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        while let Some(watch) = self.links[l].watching.get_mut(export) {
            slice.waiter()?;
            let (_, watcher) =
                watch.first.take().or_else(|| watch.others.pop_first()).expect("no row is empty");
            if watch.others.is_empty() {
                self.remove_watch(l, export);
            }
            self.host.complete(watcher, Err(error.clone()), None);
        }
        Ok(())
    }
}

/// The host. All exports behind one set of gates share a watcher.
impl<H: Host> Endpoint<H> {
    pub(crate) fn on_watch(&mut self, l: u32, export: ExportId) {
        let (id, link) = (self.link_id(l), &mut self.links[l]);
        let Some((lane, target)) = link.exported_object(export) else { return };
        let peer = self.sessions[lane.session].peer;
        let Some(set) = H::gate_set(&target).map(|set| (peer, set)) else {
            return self.tell_if_left(l, export);
        };
        if link.watched.exports.insert((set, export)) {
            self.accounts.add(peer, Resource::Watches, 1);
            link.watched.sets.entry(set).or_insert_with(|| {
                self.accounts.add(peer, Resource::WatchedSets, 1);
                self.host.watch(&target, WatchedSet(id, set))
            });
        }
    }

    /// A one-way message has come. If its export is dead, the sender is told as a watcher would be.
    #[inline]
    pub(crate) fn tell_if_dead(&mut self, l: u32, export: ExportId, target: &H::Cap) {
        if H::gate_set(target).is_some() && H::is_dead(&H::weak_gates(target), self.host.now()) {
            self.on_watch(l, export);
        }
    }

    fn first_watched(&self, l: u32, set: (PeerId, u64)) -> Option<ExportId> {
        let mut exports = self.links[l].watched.exports.range((set, ExportId(0))..=(set, ExportId(u64::MAX)));
        exports.next().map(|&(_, export)| export)
    }

    pub(crate) fn end_watch(&mut self, l: u32, set: (PeerId, u64), export: ExportId) {
        if self.links[l].watched.exports.remove(&(set, export)) {
            self.accounts.sub(set.0, Resource::Watches, 1);
            if self.first_watched(l, set).is_none() {
                self.links[l].watched.sets.remove(&set);
                self.accounts.sub(set.0, Resource::WatchedSets, 1);
            }
        }
    }

    /// A gate of a watched set has closed.
    pub fn gone(&mut self, set: WatchedSet, error: Error) {
        self.add_chore(Chore::Gone(set, error));
    }

    pub(crate) fn write_gone(
        &mut self,
        WatchedSet(link, set): WatchedSet,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        let Some(l) = self.links.find(link.0) else { return Ok(()) };
        while let Some(export) = self.first_watched(l, set) {
            slice.row()?;
            self.end_watch(l, set, export);
            let lane = self.links[l].exported_object(export).map(|(lane, _)| lane);
            let Some(Lane { session: s, object }) = lane.filter(|it| self.sessions[it.session].is_live())
            else {
                continue;
            };
            let gone = |session| Frame::Gone { session, export, object, fault: error.into() };
            self.write_about(l, self.sessions[s].parties, Some(Urgency::Normal), gone);
        }
        Ok(())
    }
}
