//! The host of exports that follow. After its cut it gives their holders passes. `keeping` is their side.

use std::collections::BTreeSet;

use grano_wire::{ExportId, Frame, ObjectId, Pass, PublicKey, put};

use crate::errors::interrupted;
use crate::host::Host;
use crate::ids::{PeerId, SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::session::answers::Progress;

/// A frame takes passes until it has this many bytes of them, and then those of the same object.
const MOVED_BYTES: usize = 16 << 10;
/// One object's are shown in one call. Each expiry makes an export of its own, so there can be many. The rest break.
const LANE_BYTES: usize = 512 << 10;

/// One holder of a peer's exports that follow.
pub struct Follower<T> {
    pub session: SessionId,
    pub peer: PublicKey,
    /// With the object of each, and then with its pass.
    pub exports: Vec<(ExportId, T)>,
}

impl<H: Host> Link<H> {
    pub(crate) fn note_following_export(&mut self, s: SessionSlot, export: ExportId, needs_neighbour: bool) {
        self.sessions[s].following += u32::from(self.following.exports.insert((s, export)));
        if needs_neighbour {
            self.following.with_neighbours.insert((s, export));
        }
    }

    #[inline]
    pub(crate) fn forget_following_export(&mut self, s: SessionSlot, export: ExportId) {
        if self.sessions[s].following > 0 && self.following.exports.remove(&(s, export)) {
            self.sessions[s].following -= 1;
            self.following.with_neighbours.remove(&(s, export));
        }
    }

    pub(crate) fn has_exports_that_stay(&self, peer: PeerId) -> bool {
        self.sessions.of_peer(peer).filter(|&s| self.sessions[s].is_live()).any(|s| {
            let mut tied =
                self.following.with_neighbours.range((s, ExportId::ROOT)..=(s, ExportId(u64::MAX)));
            self.sessions[s].exports > self.sessions[s].following || tied.next().is_some()
        })
    }

    pub(crate) fn followers_of(&self, peer: PeerId) -> Vec<Follower<H::Cap>> {
        let follower = |s: SessionSlot| {
            let exports = self.following.exports.range((s, ExportId::ROOT)..=(s, ExportId(u64::MAX)));
            Follower {
                session: self.sessions.id(s),
                peer: *self.names.key(self.sessions[s].parties.remote),
                exports: exports.filter_map(|&(_, it)| Some((it, self.exported_object(it)?.1))).collect(),
            }
        };
        self.sessions.of_peer(peer).filter(|&s| self.sessions[s].following > 0).map(follower).collect()
    }

    /// None of these exports' messages may be starting, or start later. Returns false, and writes nothing, while a reply
    /// awaits a certificate, since the holder would take its call for one that has not started.
    pub(crate) fn say_moved(
        &mut self,
        session: SessionId,
        address: &[u8],
        passes: &[(ExportId, Vec<u8>)],
    ) -> bool {
        // Other workers may have left word of starts there.
        self.empty_tray();
        let Some(s) = self.sessions.live(session) else { return true };
        if self.uncertified > 0 {
            return false;
        }
        let mut passes = Vec::from_iter(passes.iter().filter_map(|(export, sealed)| {
            Some(Pass {
                export: *export,
                object: self.exported_object(*export)?.0.object,
                sealed: sealed[..].into(),
            })
        }));
        passes.sort_unstable_by_key(|it| it.object);
        if Rule::InterruptBeforeMoved.holds() {
            self.interrupt_calls(s, &passes.iter().map(|it| it.object).collect());
        }
        if Rule::WordsBeforeMoved.holds() {
            self.write_words();
        }
        let (mut run, mut lanes) =
            (Vec::new(), passes.chunk_by(|one, next| one.object == next.object).peekable());
        while let Some(lane) = lanes.next() {
            let end = run.len() + LANE_BYTES;
            for pass in lane {
                if run.len() < end {
                    put(pass, &mut run);
                }
            }
            if run.len() >= MOVED_BYTES || lanes.peek().is_none() {
                let (address, passes) = (address.into(), run[..].into());
                let moved = |session| Frame::Moved { session, address, passes };
                self.following.last_moved =
                    self.write_about(self.sessions[s].parties, Some(Urgency::Normal), moved).batch();
                self.leaving.note_message(self.following.last_moved);
                run.clear();
            }
        }
        true
    }

    fn interrupt_calls(&mut self, s: SessionSlot, objects: &BTreeSet<ObjectId>) {
        // Some may only have been cleared, and then set aside.
        self.withdraw_clearance();
        for question in self.drop_replies(s, |object| objects.contains(&object)) {
            mark("a large reply was interrupted by a move");
            self.write_failure(self.sessions[s].parties, question, &interrupted(), Urgency::Normal);
        }
        for question in self.answers.numbers(s, &mut self.sessions) {
            if self.answers.get(question).is_some_and(|it| {
                matches!(it.progress, Progress::Running(_) | Progress::Cancelled)
                    && it.object.is_some_and(|it| objects.contains(&it))
            }) {
                mark("a call was interrupted by a move");
                self.reply(question, Err(interrupted()));
            }
        }
    }

    /// Whether frames must be ordered, so that no word of a failure passes Moved.
    #[inline]
    pub(crate) fn follows_moved(&self) -> bool {
        self.following.last_moved > self.log.acknowledged
    }
}
