//! Telling a holder that its reference has broken or been revoked, without its having to call.

use grano_wire::{Error, ExportId, Frame};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::{Import, LinkId};

/// One holder's wait for an import to break.
#[derive(Clone, Copy, Debug)]
pub struct WatchId(LinkId, (ExportId, u64));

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
        let link = &mut self.links[l];
        let is_first = link.watching.range((export, 0)..=(export, u64::MAX)).next().is_none();
        let key = (export, link.take_number());
        link.watching.insert(key, (s, watcher));
        self.hold(s);
        if is_first && export != ExportId::ROOT {
            self.tell(l, &Frame::Watch { export });
        }
        Some(WatchId(self.link_id(l), key))
    }

    /// The watcher has lost interest.
    pub fn unwatch(&mut self, WatchId(link, key): WatchId) {
        if let Some((s, watcher)) = self.links.find(link.0).and_then(|l| self.links[l].watching.remove(&key))
        {
            self.let_go(s);
            self.host.complete(watcher, Ok(Default::default()), None);
        }
    }

    pub(crate) fn on_gone(&mut self, l: u32, export: ExportId, error: &Error) {
        // A break of the session must not be reported early by this route.
        let is_live = |_: &_, (s, _): &mut (u32, _)| self.sessions[*s].is_live();
        let gone: Vec<_> =
            self.links[l].watching.extract_if((export, 0)..=(export, u64::MAX), is_live).collect();
        for (_, (s, watcher)) in gone {
            self.let_go(s);
            self.host.complete(watcher, Err(error.clone()), None);
        }
    }

    pub(crate) fn end_watches(&mut self, l: u32) {
        let is_over = |_: &_, (s, _): &mut (u32, _)| self.sessions[*s].reported().is_some();
        let over: Vec<_> = self.links[l].watching.extract_if(.., is_over).collect();
        for (_, (s, watcher)) in over {
            self.host.complete(watcher, Err(self.sessions[s].reported().expect("just found").clone()), None);
            self.let_go(s);
        }
    }
}

/// The host.
impl<H: Host> Endpoint<H> {
    pub(crate) fn on_watch(&mut self, l: u32, export: ExportId) {
        let id = self.link_id(l);
        let link = &mut self.links[l];
        let target = link.exported_object(export);
        if let Some((_, target)) = target.filter(|_| !link.watched.contains_key(&export)) {
            link.watched.extend(self.host.watch(&target, (id, export)).map(|watcher| (export, watcher)));
        }
    }

    /// A gate of a watched export has closed.
    pub fn gone(&mut self, link: LinkId, export: ExportId, error: &Error) {
        if let Some(l) = self.links.find(link.0).filter(|&l| self.links[l].watched.contains_key(&export)) {
            self.links[l].watched.remove(&export);
            self.tell(l, &Frame::Gone { export, fault: error.into() });
        }
    }
}
