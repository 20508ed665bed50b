//! Breaking one reference of a session, whose others go on working.

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::{Lane, SessionId};
use crate::session::answers::Progress;

impl<H: Host> Endpoint<H> {
    /// Puts `tombstone` wherever the session leads to `cap`, and tells the holder. A later sending of `cap` is a new
    /// export. The messages that the host has been given already are for the host to refuse.
    pub fn cut_export(&mut self, session: SessionId, cap: &H::Cap, path: u64, tombstone: &H::Cap) {
        let Some((s, object)) = self.live_session(session).zip(H::object_id(cap)) else { return };
        let (l, export) = (self.sessions[s].link, self.find_export(s, path, cap));
        let bury = |target: &mut H::Cap| {
            if H::is_same(target, cap) {
                *target = tombstone.clone();
            }
        };
        let link = &mut self.links[l];
        link.parked.targets(Lane { session: s, object }).for_each(bury);
        for question in link.answers.numbers(s, &mut self.sessions) {
            if let Some(Progress::Adopted(target, _)) =
                link.answers.get_mut(question).map(|it| &mut it.progress)
            {
                bury(target);
            }
        }
        let Some(export) = export else { return };
        if link.exports.get(export).is_some_and(|row| !row.is_indexed()) {
            H::set_export_slot(cap, None);
        }
        link.exports.replace(export, H::pack(tombstone.clone()));
        if let Some(set) = H::gate_set(cap) {
            self.end_watch(l, (self.sessions[s].peer, set), export);
        }
        self.on_watch(l, export);
    }
}
