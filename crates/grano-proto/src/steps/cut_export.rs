//! Breaking one reference of a session, whose others go on working.

use crate::host::Host;
use crate::ids::{Lane, SessionId};
use crate::link::state::Link;
use crate::session::answers::Progress;

impl<H: Host> Link<H> {
    pub(crate) fn cut_export(&mut self, session: SessionId, cap: &H::Cap, path: u64, tombstone: &H::Cap) {
        let Some((s, object)) = self.sessions.live(session).zip(H::object_id(cap)) else { return };
        let export = self.find_export(s, path, cap);
        let bury = |target: &mut H::Cap| {
            if H::is_same(target, cap) {
                *target = tombstone.clone();
            }
        };
        self.parked.targets(Lane { session: s, object }).for_each(bury);
        for question in self.answers.numbers(s, &mut self.sessions) {
            if let Some(Progress::Adopted(target, _)) =
                self.answers.get_mut(question).map(|it| &mut it.progress)
            {
                bury(target);
            }
        }
        let Some(export) = export else { return };
        if self.exports.get(export).is_some_and(|row| !row.is_indexed()) {
            H::forget_export_slot(cap);
        }
        self.exports.replace(export, H::pack(tombstone.clone()));
        if let Some(set) = H::gate_set(cap) {
            self.watched.remove((self.sessions[s].peer, set), export, &mut self.accounts);
        }
        self.on_watch(export);
    }
}
