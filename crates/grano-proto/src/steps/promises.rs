//! Promises that cross a link.
//!
//! Messages on an imported promise wait at their sender until it resolves, so no node forwards one.

use grano_wire::{Descriptor, Error, ExportId, Frame, Malformed, Payload, decode, each};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::host::{Described, Host, Promised};
use crate::ids::LinkId;
use crate::link::lanes::Waiter;
use crate::link::log::Urgency;
use crate::rules::Rule;
use crate::session::questions::ImportedPromise;
use crate::steps::chores::{Slice, Unfinished};
use crate::steps::references::{Behind, Context};

/// The exporter's side.
impl<H: Host> Endpoint<H> {
    fn exported_promise(&self, link: LinkId, promise: ExportId) -> Option<(u32, u32, H::Cap)> {
        let l = self.links.find(link.0)?;
        let (s, cap) = self.links[l].export(promise)?;
        self.sessions[s].is_live().then_some((l, s, cap))
    }

    /// Has a stop or a move wait until the promises among a one-way message's references have been resolved over there.
    pub(crate) fn note_needed(&mut self, s: u32, references: &[u8]) {
        let l = self.sessions[s].link;
        for descriptor in each(references) {
            if let Ok(Descriptor::SenderPromise { promise }) = descriptor
                && let Some((_, cap)) = self.links[l].export(promise)
            {
                let watcher =
                    self.host.follow(&cap, true, &self.sessions[s].shared, (self.link_id(l), promise));
                self.links[l].followers.insert(promise, watcher);
            }
        }
    }

    /// Says that an exported promise has a higher label.
    pub fn relabel(&mut self, link: LinkId, promise: ExportId, label: u64) {
        if let Some((l, ..)) = self.exported_promise(link, promise) {
            self.tell(l, &Frame::Relabel { promise, label });
        }
    }

    /// Tells the other side that an exported promise will never settle.
    pub fn break_promise(&mut self, link: LinkId, promise: ExportId, error: Error) {
        if let Some((l, s, _)) = self.exported_promise(link, promise) {
            self.write_resolution(l, s, promise, H::broken(error));
        }
    }

    /// Tells the other side what an exported promise has settled on.
    pub fn resolve(&mut self, link: LinkId, promise: ExportId) {
        let Some((_, s, cap)) = self.exported_promise(link, promise) else { return };
        if let Described::Import(import, ..) = self.host.describe(&cap, &self.sessions[s].shared)
            && let Ok(lane) = self.lane_of(import)
            && self.queue(lane).is_some_and(|queue| queue.has_before(u64::MAX))
            && Rule::PassInTurn.holds()
        {
            self.pass_in_turn(lane, Waiter::Pass { link, promise });
        } else {
            self.write_resolve(link, promise);
        }
    }

    /// For a promise whose object has no earlier message waiting.
    pub(crate) fn write_resolve(&mut self, link: LinkId, promise: ExportId) {
        if let Some((l, s, cap)) = self.exported_promise(link, promise) {
            self.write_resolution(l, s, promise, cap);
        }
    }

    fn write_resolution(&mut self, l: u32, s: u32, promise: ExportId, cap: H::Cap) {
        self.remove_export(l, promise);
        let described = self.describe(s, &[cap], Behind::Nothing);
        let urgency = if described.is_hand_off() { Urgency::Urgent } else { Urgency::Normal };
        self.write(
            l,
            &Frame::Resolve { promise, reference: described.bytes[..].into() },
            false,
            Some(urgency),
        );
    }
}

/// The importer's side.
impl<H: Host> Endpoint<H> {
    /// Each is asked for by itself, since one message can bring thousands.
    pub(crate) fn admit_promise(&self, s: u32) -> Result<(), Error> {
        let session = &self.sessions[s];
        self.accounts.admit(session.peer, Resource::Promises, session.received_bytes())
    }

    pub(crate) fn import_promise(&mut self, s: u32, promise: ExportId) -> Result<H::Cap, Malformed> {
        let l = self.sessions[s].link;
        if let Some(known) = self.links[l].promises.get_mut(promise) {
            if known.session != s {
                return Err(Malformed("a promise of another session"));
            }
            known.received = known.received.saturating_add(1);
            return Ok(known.cap.clone());
        }
        if let Err(error) = self.admit_promise(s) {
            self.write(l, &Frame::Release { export: promise, count: 1 }, false, None);
            return Ok(H::broken(error));
        }
        let (cap, resolver) = self.host.promise(Promised::Import);
        let row =
            ImportedPromise { session: s, cap: cap.clone(), resolver, received: 1, is_successor: false };
        self.links[l].promises.insert(&mut self.sessions[s].lists.promises, promise, row);
        self.add_row(s, Resource::Promises);
        Ok(cap)
    }

    pub(crate) fn on_relabel(&mut self, l: u32, promise: ExportId, label: u64) {
        if let Some(row) = self.links[l].promises.get(promise) {
            self.host.relabel(&row.cap, label);
        }
    }

    pub(crate) fn on_resolve(
        &mut self,
        context: &Context<'_>,
        promise: ExportId,
        reference: &[u8],
    ) -> Result<(), Malformed> {
        let l = context.link;
        let session = self.links[l].promises.get(promise).map(|row| row.session);
        let Some(s) = session.filter(|&s| self.sessions[s].is_live()) else {
            return self.discard(l, reference);
        };
        let descriptor = decode(reference)?;
        let successor =
            if let Descriptor::SenderPromise { promise } = descriptor { Some(promise) } else { None };
        // Whoever holds the first promise of a chain keeps all of it.
        if successor.is_some() && self.links[l].promises.get(promise).is_some_and(|row| row.is_successor) {
            return Err(Malformed("a promise that was put off twice"));
        }
        let cap = self.read_one(context, s, descriptor)?;
        if let Some(row) = successor.and_then(|successor| self.links[l].promises.get_mut(successor)) {
            row.is_successor = true;
        }
        let row = self.remove_promise(l, promise);
        self.host.complete(row.resolver, Ok(Payload::of_cap(cap)), None);
        Ok(())
    }

    fn remove_promise(&mut self, l: u32, promise: ExportId) -> ImportedPromise<H> {
        let row = self.links[l].promises.remove(promise, |it| &mut self.sessions[it.session].lists.promises);
        row.inspect(|row| self.remove_row(row.session, Resource::Promises)).expect("the promise is imported")
    }

    pub(crate) fn end_promise(&mut self, l: u32, export: ExportId, error: Error) {
        let row = self.remove_promise(l, export);
        if self.sessions[row.session].is_live() {
            self.write(l, &Frame::Release { export, count: row.received }, false, None);
        }
        self.host.complete(row.resolver, Err(error), None);
    }

    /// Goes on with the search for imported promises that nobody holds.
    pub(crate) fn release_forgotten_promises(&mut self, l: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(from) = self.links[l].promise_search {
            slice.waiter()?;
            let (rows, next) = self.links[l].promises.scan(from, 8);
            let forgotten: Vec<_> =
                rows.filter(|(_, row)| H::is_forgotten(&row.cap)).map(|(id, _)| id).collect();
            self.links[l].promise_search = next;
            for promise in forgotten {
                self.end_promise(l, promise, Error::not_delivered("nobody holds the promise"));
            }
        }
        Ok(())
    }
}
