//! The holder of an import that follows. She keeps each message until it is known to have started.
//!
//! So when the host says Moved, what she still keeps has not started and never will, and she sends it to the next home.
//! `moving` is the host's side.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_wire::{Error, ErrorKind, ExportId, Malformed, ObjectId, Pass, Payload, Result, each};

use crate::accounts::Resource;
use crate::duty::Reason;
use crate::errors::{moved, moving};
use crate::following::Following;
use crate::host::{Described, Host, Message, MovedLane};
use crate::ids::{Import, Lane, PeerId, SessionId, SessionSlot};
use crate::link::chores::Chore;
use crate::link::following::FollowingImport;
use crate::link::lanes::Outgoing;
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::session::Parties;
use crate::session::questions::{Kept, Piped};
use crate::slice::Slice;

/// By the address of what its handles share: where each import is among the lanes that have moved, and its object.
type Places = BTreeMap<usize, (usize, usize, ObjectId)>;

/// Keeping.
impl<H: Host> Link<H> {
    /// What is to be kept of a message that is about to be sent on `target`, but for its payload. `None` if that would
    /// not follow.
    #[inline]
    pub(crate) fn prepare_to_keep(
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
        let (payload, stake, is_call) = (Payload::default(), duty.stake, caller.is_some());
        let message = Piped { payload, options: options.clone(), stake, from: *from, number: 0, is_call };
        Ok(Some(Box::new(Kept { message, target: target.clone() })))
    }

    /// Most messages are written at once, and so need no copy.
    #[inline(never)]
    pub(crate) fn write_and_keep(
        &mut self,
        lane: Lane,
        message: Outgoing<H>,
        references: Vec<Reference<H>>,
        mut kept: Box<Kept<H>>,
    ) {
        self.write_to_lane(lane, &message, references, None);
        kept.message.payload = message.payload;
        self.keep(lane.session, message.number, kept);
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

    /// For a new import's first handle. Returns what that will share with the others.
    pub(crate) fn begin_following(
        &mut self,
        s: SessionSlot,
        export: ExportId,
        name: ObjectId,
    ) -> Arc<Following<H::Cap>> {
        let shared = Arc::new(Following::new(name));
        self.following.imports.insert((s, export), FollowingImport { shared: shared.clone(), handles: 1 });
        shared
    }

    /// For a handle that the import in `row` has just gained. Returns what it shares with the others, if it follows.
    #[inline]
    pub(crate) fn add_following_handle(
        &mut self,
        s: SessionSlot,
        export: ExportId,
        row: u32,
    ) -> Option<Arc<Following<H::Cap>>> {
        let import =
            (!self.following.imports.is_empty()).then(|| self.following.imports.get_mut(&(s, export)))??;
        match import.shared.successor() {
            Some(_) => self.imports.drop_handle(row),
            None => import.handles += 1,
        }
        Some(import.shared.clone())
    }

    /// Returns whether the import's row still counts that handle.
    #[inline]
    pub(crate) fn drop_following_handle(&mut self, s: SessionSlot, export: ExportId) -> bool {
        let import =
            (!self.following.imports.is_empty()).then(|| self.following.imports.get_mut(&(s, export)));
        import.flatten().is_none_or(|it| it.handles.checked_sub(1).map(|left| it.handles = left).is_some())
    }

    /// Whether a shut session still accepts one-way messages on this import.
    pub(crate) fn is_spared(&self, s: SessionSlot, export: ExportId) -> bool {
        self.shutters.shut.get(&s).is_some_and(|it| it.spares_followers)
            && self.would_follow(s, export)
            && !H::has_cut(&self.sessions[s].shared)
    }

    pub(crate) fn would_follow(&self, s: SessionSlot, export: ExportId) -> bool {
        self.following.imports.get(&(s, export)).is_some_and(|it| it.shared.may_follow())
    }

    pub(crate) fn followers_with_sends(&mut self, is_meant: impl Fn(PeerId) -> bool) -> Vec<SessionId> {
        let spared = self.shutters.shut.iter().filter(|(_, it)| it.spares_followers).map(|(&s, _)| s);
        let mut spared = Vec::from_iter(spared);
        spared.retain(|&s| {
            self.sessions[s].is_live() && is_meant(self.sessions[s].peer) && self.keeps_sends(s)
        });
        spared.into_iter().map(|s| self.sessions.id(s)).collect()
    }

    fn keeps_sends(&mut self, s: SessionSlot) -> bool {
        let (sends, calls) =
            (self.sent.numbers(s, &mut self.sessions), self.questions.numbers(s, &mut self.sessions));
        let sends = sends.into_iter().filter_map(|it| self.sent.get(it)?.kept.as_ref());
        let calls = calls.into_iter().filter_map(|it| self.questions.get(it)?.kept.as_ref());
        sends.chain(calls).any(|it| it.message.stake.is_for_one_way())
    }

    /// A certificate that was made once its host is leaving might come too late, and a neighbour of that host would have
    /// it finish what her giver has left for the next home. So the import goes as a promise, except to its own host.
    #[inline]
    pub(crate) fn put_off_if_leaving(&mut self, s: SessionSlot, cap: &H::Cap, reference: &mut Reference<H>) {
        let Reference::Described(Described::Import { import, .. }) = reference else { return };
        let session = &self.sessions[s];
        let neighbour = (import.session.link == self.id.key).then_some(&session.shared);
        let is_to_host = |its| self.sessions[its].parties.remote == session.parties.remote;
        if (neighbour.is_none() || !self.sessions.find(import.session).is_none_or(is_to_host))
            && Rule::HandOffAwaitsMove.holds()
            && let Some(promise) = self.host.put_off(cap, neighbour)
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
        let passes = each::<Pass<'_>>(passes).collect::<Result<Vec<_>, _>>()?;
        let (mut lanes, mut places) = (Vec::new(), Places::new());
        for twins in passes.chunk_by(|one, next| one.object == next.object) {
            let twins =
                Vec::from_iter(twins.iter().filter_map(|pass| Some((pass, self.may_follow(s, pass)?))));
            let Some(name) = twins.first().map(|(_, it)| it.name) else { continue };
            let (successors, resolvers): (Vec<_>, _) =
                self.host.successors(&self.sessions[s].shared, twins.len()).into_iter().unzip();
            for (twin, ((pass, following), successor)) in twins.iter().zip(successors).enumerate() {
                if following.lead_to(successor) {
                    places.insert(Arc::as_ptr(following).addr(), (lanes.len(), twin, pass.object));
                    self.let_go_of_moved(s, pass);
                }
            }
            let passes = twins.iter().map(|(pass, _)| pass.sealed.to_vec()).collect();
            lanes.push(MovedLane { name, passes, resolvers, unstarted: Vec::new() });
        }
        if !lanes.is_empty() {
            self.take_back_kept(s, &places, &mut lanes);
            self.host.follow_move(&self.sessions[s].shared, address.to_vec(), lanes);
        }
        Ok(())
    }

    /// The import that a pass is for, if it is held and works.
    fn may_follow(
        &self,
        s: SessionSlot,
        &Pass { export, object, .. }: &Pass<'_>,
    ) -> Option<Arc<Following<H::Cap>>> {
        let import = Import { session: self.sessions.id(s), export, object };
        self.import_row(s, import).filter(|_| self.import_failure(import).is_none())?;
        let following =
            self.following.imports.get(&(s, export)).filter(|it| it.handles > 0 && it.shared.may_follow())?;
        Some(following.shared.clone())
    }

    /// Its handles may last through any number of moves, so its row must not. Its watchers go on to its successor.
    fn let_go_of_moved(&mut self, s: SessionSlot, &Pass { export, object, .. }: &Pass<'_>) {
        let row = self
            .import_row(s, Import { session: self.sessions.id(s), export, object })
            .expect("it has been found");
        while self.drop_following_handle(s, export) {
            self.imports.drop_handle(row);
        }
        if self.pass_on_gone(export, &moved(), &mut Slice::new()).is_err() {
            self.add_chore(Chore::PassOnGone(export, moved()));
        }
    }

    fn take_back_kept(&mut self, s: SessionSlot, places: &Places, lanes: &mut [MovedLane<H>]) {
        let mut numbers = self.questions.numbers(s, &mut self.sessions);
        numbers.extend(self.sent.numbers(s, &mut self.sessions));
        numbers.sort_unstable();
        let place_of = |kept: &Kept<H>| places.get(&Arc::as_ptr(H::following(&kept.target)?).addr()).copied();
        let mut taken = Vec::new();
        for number in numbers {
            let row = self.questions.get_mut(number).map(|it| &mut it.kept);
            let Some(row) = row.or_else(|| self.sent.get_mut(number).map(|it| &mut it.kept)) else {
                continue;
            };
            let Some((lane, twin, object)) = row.as_deref().and_then(place_of) else { continue };
            let kept = row.take();
            self.stop_keeping(s, &kept);
            mark("a message followed a move");
            lanes[lane].unstarted.push((twin, self.take_back(vec![kept.expect("just seen").message])));
            taken.push((Lane { session: s, object }, number));
        }
        // One that has begun to leave goes to a host that will not start it.
        for (lane, number) in taken.into_iter().rev() {
            if self.lanes.get(lane).is_some() {
                self.withdraw(lane, number);
            }
        }
    }
}
