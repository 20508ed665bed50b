//! The holder of an import that follows. She keeps each message until it is known to have started.
//!
//! So when the host says Moved, what she still keeps has not started and never will, and she sends it to the next home.
//! `moving` is the host's side.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_wire::{Error, ErrorKind, ExportId, Malformed, Pass, Result, each};

use crate::accounts::Resource;
use crate::duty::Reason;
use crate::errors::moving;
use crate::following::Following;
use crate::host::{Host, Message, MovedLane};
use crate::ids::{Import, SessionSlot};
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::Parties;
use crate::session::questions::{Kept, Piped};

/// Keeping.
impl<H: Host> Link<H> {
    /// A copy of a message that is about to be sent on `target`, unless that would not follow.
    #[inline]
    pub(crate) fn copy_to_keep(
        &mut self,
        s: SessionSlot,
        target: &H::Cap,
        message: &Message<H>,
    ) -> Result<Option<Box<Kept<H>>>> {
        let Some(following) = H::following(target) else { return Ok(None) };
        if !following.may_follow() {
            // Its sender looked before the move was known, and looks again.
            return if following.successor().is_some() { Err(moving()) } else { Ok(None) };
        }
        let (Message { payload, caller, duty, options, from, .. }, peer) = (message, self.sessions[s].peer);
        let admit = || self.accounts.admit_many(peer, Resource::WaitingBytes, payload.cost(), 0);
        duty.check(Reason::Backlog, admit)?;
        let (payload, stake, is_call) = (payload.clone(), duty.stake, caller.is_some());
        let message = Piped { payload, options: *options, stake, from: *from, number: 0, is_call };
        Ok(Some(Box::new(Kept { message, target: target.clone() })))
    }

    /// Puts it in the row of the message with this number, unless that is known to have started.
    #[inline]
    pub(crate) fn keep(&mut self, s: SessionSlot, number: u64, mut kept: Box<Kept<H>>) {
        let place = match kept.message.is_call {
            true => self.questions.get_mut(number).map(|it| &mut it.kept),
            false => self.sent.get_mut(number).map(|it| &mut it.kept),
        };
        let Some(place) = place else { return };
        kept.message.number = number;
        self.accounts.add(self.sessions[s].peer, Resource::WaitingBytes, kept.message.payload.cost());
        *place = Some(kept);
    }

    #[inline(always)]
    pub(crate) fn stop_keeping(&mut self, s: SessionSlot, kept: &Option<Box<Kept<H>>>) {
        if let Some(kept) = kept {
            self.accounts.sub(self.sessions[s].peer, Resource::WaitingBytes, kept.message.payload.cost());
        }
    }

    /// A message has failed. If that tells its sender of an end, nothing later may be delivered.
    #[inline]
    pub(crate) fn note_kept_failure(kept: &Option<Box<Kept<H>>>, why: &Error) {
        if let Some(kept) = kept
            && (why.is_broken() || matches!(why.kind(), ErrorKind::Revoked | ErrorKind::Refused))
        {
            H::following(&kept.target).map(|it| it.bar());
        }
    }

    /// For the messages that were piped on an answer which has adopted them for `target`.
    #[inline]
    pub(crate) fn keep_adopted(&mut self, s: SessionSlot, target: &H::Cap, messages: Vec<Piped<H>>) {
        if H::following(target).is_some_and(|it| it.may_follow()) {
            for message in messages {
                self.keep(s, message.number, Box::new(Kept { message, target: target.clone() }));
            }
        }
    }

    /// What the handles to an import share, if it follows.
    #[inline]
    pub(crate) fn following_of(&self, export: ExportId) -> Option<Arc<Following<H::Cap>>> {
        if self.following.imports.is_empty() { None } else { self.following.imports.get(&export).cloned() }
    }

    /// Whether a shut session still accepts one-way messages on this import.
    pub(crate) fn is_spared(&self, s: SessionSlot, export: ExportId) -> bool {
        self.shutters.shut.get(&s).is_some_and(|it| it.spares_followers)
            && self.following.imports.get(&export).is_some_and(|it| it.may_follow())
    }

    /// A certificate that was made once its host is leaving might come too late. So the import goes as a promise,
    /// unless it is going to its own node.
    #[inline]
    pub(crate) fn put_off_if_leaving(&mut self, cap: &H::Cap, reference: &mut Reference<H>) {
        if reference.certifier(self.id.key).is_some()
            && let Some(promise) = self.host.put_off(cap)
        {
            mark("a hand-off waited for a move");
            *reference = Reference::Described(promise);
        }
    }
}

/// Following.
impl<H: Host> Link<H> {
    pub(crate) fn on_moved(
        &mut self,
        parties: Parties,
        address: &[u8],
        passes: &[u8],
    ) -> Result<(), Malformed> {
        // A peer that has itself moved could not call the next home from here.
        let is_present =
            |&s: &SessionSlot| !self.sessions[s].is_flushing && self.sessions[s].earlier.is_none();
        let Some(s) = self.named_session(parties).filter(is_present) else { return Ok(()) };
        let session = self.sessions.id(s);
        let passes = each::<Pass<'_>>(passes).collect::<Result<Vec<_>, _>>()?;
        let (mut lanes, mut places) = (Vec::new(), BTreeMap::new());
        for twins in passes.chunk_by(|one, next| one.object == next.object) {
            let held = |pass: &Pass<'_>| {
                let import = Import { session, export: pass.export, object: pass.object };
                self.import_row(s, import).filter(|_| self.import_failure(import).is_none())?;
                let following = self.following.imports.get(&pass.export);
                let following = following.filter(|it| Arc::strong_count(it) > 1 && it.may_follow())?;
                Some((following.clone(), pass.sealed.to_vec()))
            };
            let (imports, passes): (Vec<_>, Vec<_>) = twins.iter().filter_map(held).unzip();
            let (successors, resolvers): (Vec<_>, _) =
                self.host.successors(&self.sessions[s].shared, imports.len()).into_iter().unzip();
            for (twin, (following, successor)) in imports.iter().zip(successors).enumerate() {
                if following.lead_to(successor) {
                    places.insert(Arc::as_ptr(following), (lanes.len(), twin));
                }
            }
            let name = imports.first().map(|it| it.name);
            lanes.extend(name.map(|name| MovedLane { name, passes, resolvers, unstarted: Vec::new() }));
        }
        let mut numbers = self.questions.numbers(s, &mut self.sessions);
        numbers.extend(self.sent.numbers(s, &mut self.sessions));
        numbers.sort_unstable();
        let place_of = |kept: &Kept<H>| places.get(&Arc::as_ptr(H::following(&kept.target)?)).copied();
        for number in numbers {
            let row = self.questions.get_mut(number).map(|it| &mut it.kept);
            let row = row.or_else(|| self.sent.get_mut(number).map(|it| &mut it.kept));
            let Some(row) = row else { continue };
            let Some((lane, twin)) = row.as_deref().and_then(place_of) else { continue };
            let kept = row.take();
            self.stop_keeping(s, &kept);
            mark("a message followed a move");
            let message = kept.expect("just seen").message;
            lanes[lane].unstarted.push((twin, self.take_back(vec![message])));
        }
        // Whatever of those has yet to be written goes to a host that starts none of it.
        self.host.follow_move(&self.sessions[s].shared, address.to_vec(), lanes);
        Ok(())
    }
}
