//! Promises that cross a link.
//!
//! Messages on an imported promise wait at their sender until it resolves, so no node forwards one.

use grano_wire::{Descriptor, Error, ExportId, Frame, Malformed, Payload, decode, each};

use crate::accounts::Resource;
use crate::host::{Described, Host, Promised};
use crate::ids::{Import, LinkKey, SessionSlot};
use crate::link::errands::{Awaiting, Errand};
use crate::link::incoming::Context;
use crate::link::lanes::Waiter;
use crate::link::log::Urgency;
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::session::questions::ImportedPromise;
use crate::slice::{Slice, Unfinished};
use crate::steps::references::Behind;

/// The exporter's side.
impl<H: Host> Link<H> {
    fn exported_promise(&self, promise: ExportId) -> Option<(SessionSlot, H::Cap)> {
        let (s, cap) = self.export(promise)?;
        self.sessions[s].is_live().then_some((s, cap))
    }

    /// Has a stop or a move wait until the promises among a one-way message's references have been resolved over there.
    pub(crate) fn note_needed(&mut self, s: SessionSlot, references: &[u8]) {
        for descriptor in each(references) {
            if let Ok(Descriptor::SenderPromise { promise }) = descriptor
                && let Some((_, cap)) = self.export(promise)
            {
                let watcher = self.host.follow(&cap, true, &self.sessions[s].shared, (self.id, promise));
                self.followers.insert(promise, watcher);
            }
        }
    }

    pub(crate) fn relabel(&mut self, promise: ExportId, label: u64) {
        if self.exported_promise(promise).is_some() {
            self.tell(&Frame::Relabel { promise, label });
        }
    }

    pub(crate) fn break_promise(&mut self, promise: ExportId, error: Error) {
        self.write_resolution(promise, vec![Reference::Described(Described::Broken(error))]);
    }

    pub(crate) fn resolve(&mut self, promise: ExportId) {
        let Some((s, cap)) = self.exported_promise(promise) else { return };
        match self.host.describe(&cap, &self.sessions[s].shared) {
            Described::Import { import, .. } => self.begin_pass(import, promise),
            _ => self.write_resolve(promise),
        }
    }

    /// Has a promise for an import resolved behind the messages that wait in that import's lane.
    pub(crate) fn begin_pass(&mut self, import: Import, promise: ExportId) {
        let link = self.id.key;
        if import.session.link != link {
            self.errands.push_back(Errand::Pass { import, link, promise });
        } else {
            self.pass(import, link, promise);
        }
    }

    /// On the import's link. The promise is one of `link`'s.
    pub(crate) fn pass(&mut self, import: Import, link: LinkKey, promise: ExportId) {
        match self.lane_of(import) {
            Ok(lane) if self.must_pass_in_turn(lane, u64::MAX) => {
                self.pass_in_turn(lane, Waiter::Pass { link, promise })
            }
            _ => self.end_pass(link, promise),
        }
    }

    pub(crate) fn end_pass(&mut self, link: LinkKey, promise: ExportId) {
        if link == self.id.key {
            self.write_resolve(promise);
        } else {
            self.errands.push_back(Errand::Resolve { link, promise });
        }
    }

    /// For a promise whose object has no earlier message waiting.
    pub(crate) fn write_resolve(&mut self, promise: ExportId) {
        let Some((s, cap)) = self.exported_promise(promise) else { return };
        let references = self.describe(s, &[cap]);
        // A promise is put off only once, and a host may move any number of times.
        if let [Reference::Described(Described::Promise { cap, .. })] = &references[..]
            && H::awaits_move(cap)
        {
            let watcher = self.host.follow(cap, false, &self.sessions[s].shared, (self.id, promise));
            self.followers.insert(promise, watcher);
        } else if self.lacks_certificates(&references) {
            self.ask_for_certificates(s, references, Awaiting::Resolution(promise));
        } else {
            self.write_resolution(promise, references);
        }
    }

    pub(crate) fn write_resolution(&mut self, promise: ExportId, references: Vec<Reference<H>>) {
        let Some((s, cap)) = self.exported_promise(promise) else { return };
        self.remove_export(promise);
        let described = self.write_references(s, &[cap], references, Behind::Nothing);
        let urgency = if described.is_hand_off() { Urgency::Urgent } else { Urgency::Normal };
        self.write(&Frame::Resolve { promise, reference: described.bytes[..].into() }, false, Some(urgency));
    }
}

/// The importer's side.
impl<H: Host> Link<H> {
    /// Each is asked for by itself, since one message can bring thousands.
    pub(crate) fn admit_promise(&self, s: SessionSlot) -> Result<(), Error> {
        let session = &self.sessions[s];
        self.accounts.admit(session.peer, Resource::Promises, session.received_bytes())
    }

    pub(crate) fn import_promise(&mut self, s: SessionSlot, promise: ExportId) -> Result<H::Cap, Malformed> {
        if let Some(known) = self.promises.get_mut(promise) {
            if known.session != s {
                return Err(Malformed("a promise of another session"));
            }
            known.received = known.received.saturating_add(1);
            return Ok(known.cap.clone());
        }
        if let Err(error) = self.admit_promise(s) {
            self.write(&Frame::Release { export: promise, count: 1 }, false, None);
            return Ok(H::broken(error));
        }
        let (cap, resolver) = self.host.promise(Promised::Import);
        let row =
            ImportedPromise { session: s, cap: cap.clone(), resolver, received: 1, is_successor: false };
        self.promises.insert(&mut self.sessions[s].lists.promises, promise, row);
        self.add_row(s, Resource::Promises);
        Ok(cap)
    }

    pub(crate) fn on_relabel(&mut self, promise: ExportId, label: u64) {
        if let Some(row) = self.promises.get(promise) {
            self.host.relabel(&row.cap, label);
        }
    }

    pub(crate) fn on_resolve(
        &mut self,
        context: &Context<'_>,
        promise: ExportId,
        reference: &[u8],
    ) -> Result<(), Malformed> {
        let session = self.promises.get(promise).map(|row| row.session);
        let Some(s) = session.filter(|&s| self.sessions[s].is_live()) else {
            return self.discard(reference);
        };
        let descriptor = decode(reference)?;
        let successor =
            if let Descriptor::SenderPromise { promise } = descriptor { Some(promise) } else { None };
        // Whoever holds the first promise of a chain keeps all of it.
        if successor.is_some() && self.promises.get(promise).is_some_and(|row| row.is_successor) {
            return Err(Malformed("a promise that was put off twice"));
        }
        let cap = self.read_one(context, s, descriptor)?;
        if let Some(row) = successor.and_then(|successor| self.promises.get_mut(successor)) {
            row.is_successor = true;
        }
        let row = self.remove_promise(promise);
        self.host.complete(row.resolver, Ok(Payload::of_cap(cap)), None);
        Ok(())
    }

    fn remove_promise(&mut self, promise: ExportId) -> ImportedPromise<H> {
        let row = self.promises.remove(promise, |it| &mut self.sessions[it.session].lists.promises);
        row.inspect(|row| self.remove_row(row.session, Resource::Promises)).expect("the promise is imported")
    }

    pub(crate) fn end_promise(&mut self, export: ExportId, error: Error) {
        let row = self.remove_promise(export);
        if self.sessions[row.session].is_live() {
            self.write(&Frame::Release { export, count: row.received }, false, None);
        }
        self.host.complete(row.resolver, Err(error), None);
    }

    /// Goes on with the search for imported promises that nobody holds.
    pub(crate) fn release_forgotten_promises(&mut self, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(from) = self.chores.promise_search {
            slice.waiter()?;
            let (rows, next) = self.promises.scan(from, 8);
            let forgotten: Vec<_> =
                rows.filter(|(_, row)| H::is_forgotten(&row.cap)).map(|(id, _)| id).collect();
            self.chores.promise_search = next;
            for promise in forgotten {
                self.end_promise(promise, Error::not_delivered("nobody holds the promise"));
            }
        }
        Ok(())
    }
}
