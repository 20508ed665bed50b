//! A sender whose host is about to stop or to move. `shutting` is the host's side.

use std::sync::atomic::Ordering::Relaxed;

use grano_wire::{Frame, Shutting};

use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::log::Urgency;
use crate::link::shutters::Shut;
use crate::link::state::Link;
use crate::session::Parties;
use crate::steps::shutting_lanes::MOST_HOPS;

impl<H: Host> Link<H> {
    pub(crate) fn on_shut(
        &mut self,
        parties: Parties,
        number: u64,
        shuts: Shutting,
        asks_facets: bool,
        spares_followers: bool,
    ) {
        self.named_session(parties).into_iter().for_each(|s| self.take_no_more_left(s));
        let held = |s: SessionSlot| {
            self.sessions[s].imports + self.sessions[s].promises + self.sessions[s].questions
        };
        match self.named_session(parties) {
            // A stranger must not be able to keep a session here.
            Some(s) if shuts == Shutting::All && held(s) > 0 => {
                let shut = self.begin_shut(s, Some(spares_followers));
                (shut.number, shut.said) = (Some(number), None);
                self.say_unsent(s);
            }
            // The answer could be taken for that of the next session.
            None if self.breaks.is_stale(parties) => {}
            session => {
                let mut awaits_facets = false;
                if let Some(s) = session {
                    if asks_facets && held(s) > 0 {
                        let senders = H::ask_senders_to_facets(&self.sessions[s].shared);
                        awaits_facets = senders.are_awaited();
                        if awaits_facets {
                            self.shutters.passed_on.insert(self.sessions.id(s), (number, senders));
                        }
                    }
                    self.set_gifts_shut(s, shuts == Shutting::Gifts);
                    self.say_gave(s);
                    self.open_sends(s);
                }
                self.say_open_answer(parties, number, awaits_facets);
            }
        }
    }

    fn say_open_answer(&mut self, parties: Parties, number: u64, awaits_facets: bool) {
        let sent = |session| Frame::Sent { session, number, unsent: None, awaits_facets };
        self.write_about(parties, Some(Urgency::Normal), sent);
    }

    /// Call it every tick.
    pub(crate) fn review_passed_on(&mut self) {
        let done = self
            .shutters
            .passed_on
            .iter()
            .filter(|&(&id, it)| !it.1.are_awaited() || self.sessions.live(id).is_none());
        for (id, number) in done.map(|(&id, it)| (id, it.0)).collect::<Vec<_>>() {
            self.shutters.passed_on.remove(&id);
            if let Some(s) = self.sessions.live(id) {
                self.say_open_answer(self.sessions[s].parties, number, false);
            }
        }
    }

    /// A reference that does not follow says nothing of those that do.
    pub(crate) fn begin_shut(&mut self, s: SessionSlot, spares_followers: Option<bool>) -> &mut Shut {
        let earlier = self.shutters.shut.get(&s).map(|it| it.spares_followers);
        let spares_followers = spares_followers.or(earlier).unwrap_or(true);
        H::spare_followers(&self.sessions[s].shared, spares_followers);
        if earlier.is_none() {
            self.sessions.hold(s);
            let session = &self.sessions[s];
            self.host.set_shut(&session.shared, true);
            H::asks_first(&session.shared).store(true, Relaxed);
            let waiting = session.gifts.as_ref().map(|it| it.waiting.clone()).unwrap_or_default();
            let feeds = H::shut_feeds(&session.shared, None, MOST_HOPS);
            self.shutters.shut.insert(
                s,
                Shut { number: None, said: None, has_told: false, waiting, spares_followers, feeds },
            );
        }
        let shut = self.shutters.shut.get_mut(&s).expect("it is shut");
        shut.spares_followers = spares_followers;
        shut
    }

    pub(crate) fn end_shut(&mut self, s: SessionSlot) {
        self.set_gifts_shut(s, false);
        self.open_sends(s);
    }

    fn open_sends(&mut self, s: SessionSlot) {
        if self.shutters.shut.remove(&s).is_some() {
            self.host.set_shut(&self.sessions[s].shared, false);
            self.host.has_room(&self.sessions[s].shared);
            self.sessions.let_go(s);
        }
    }

    #[inline]
    pub(crate) fn is_shut(&self, s: SessionSlot) -> bool {
        !self.shutters.shut.is_empty() && self.shutters.shut.contains_key(&s)
    }

    /// Whether a stop or a move, at either end, wants no new one-way message in the lane.
    #[inline]
    pub(crate) fn refuses_sends(&self, lane: Lane, export: grano_wire::ExportId) -> bool {
        self.warnings.refuses(lane.session, || self.would_follow(lane.session, export))
            || self.is_shut(lane.session) && !self.is_spared(lane.session, export)
            || !self.shutters.shut_lanes.is_empty() && self.is_lane_shut(lane, export)
    }

    /// Whether an open has been answered, and the messages that were waiting for it have yet to follow.
    fn has_just_opened(&self, s: SessionSlot) -> bool {
        H::opens(&self.sessions[s].shared) > self.sessions[s].root_questions
    }

    /// Tells the host of a shut session how many accepted messages have yet to be written, if that has changed.
    pub(crate) fn say_unsent(&mut self, s: SessionSlot) {
        let (session, has_opened) = (&self.sessions[s], self.has_just_opened(s));
        let Some(shut) = self.shutters.shut.get_mut(&s).filter(|_| session.is_live()) else { return };
        let (Some(number), parties) = (shut.number, session.parties) else { return };
        // First, since a message that leaves a facet is counted with the others.
        let awaits_facets = shut.feeds.are_awaited();
        let elsewhere =
            H::unsent(&session.shared) + u32::from(awaits_facets || has_opened || !shut.waiting.is_empty());
        let unsent = session.unwritten_sends + elsewhere;
        if shut.said.replace((unsent, awaits_facets)) == Some((unsent, awaits_facets)) {
            return;
        } else if unsent == 0 {
            shut.has_told = true;
            self.say_gave(s);
        }
        let sent = |session| Frame::Sent { session, number, unsent: Some(unsent), awaits_facets };
        self.write_about(parties, Some(Urgency::Normal), sent);
    }

    #[inline]
    pub(crate) fn count_written_send(&mut self, s: SessionSlot) {
        self.sessions[s].unwritten_sends -= 1;
        if !self.shutters.shut.is_empty() && self.sessions[s].unwritten_sends == 0 {
            self.say_unsent(s);
        }
    }
}
