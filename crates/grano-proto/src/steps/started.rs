//! Telling a sender which of her one-way messages have started.
//!
//! The host names each message once, in Started or Lost. The first waits for a batch that is going anyway. When a
//! session ends, the host says whether it has named all that started. If it has, the sender knows that the rest did not.

use grano_wire::{Error, ErrorKind, Frame, LastWords, Malformed, Numbers, Packet, Record, each, encode};

use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::starts::{LastBatches, Sent};
use crate::link::state::Link;
use crate::rules::{Rule, mark};
use crate::slice::{Slice, Unfinished};

/// Words for this many messages are worth a packet, since their sender keeps a row for each.
const MANY: usize = 512;
/// A Goodbye must fit one datagram.
const LAST_WORDS_BYTES: usize = 256;
/// A Goodbye is exact for a node that lacks at most this many batches, none with a word.
const MISSING_BATCHES: u64 = 8;

/// The sender.
impl<H: Host> Link<H> {
    #[inline(always)]
    pub(crate) fn await_start(&mut self, s: SessionSlot, number: u64, counted: Option<H::Counted>) {
        self.sessions[s].sent += 1;
        self.sent.insert(number, Sent { session: s, batch: 0, counted, kept: None }, &mut self.sessions);
    }

    #[inline(always)]
    pub(crate) fn remove_sent(&mut self, number: u64) -> Option<Sent<H>> {
        let sent = self.sent.remove(number, &mut self.sessions)?;
        self.sessions[sent.session].sent -= 1;
        self.stop_keeping(sent.session, &sent.kept);
        self.sessions.list_if_idle(sent.session);
        Some(sent)
    }

    #[inline]
    pub(crate) fn on_word(&mut self, numbers: Numbers, loss: Option<&Error>) {
        for number in numbers {
            let Some(Sent { counted, kept, .. }) = self.remove_sent(number) else { continue };
            loss.into_iter().for_each(|why| Self::note_kept_failure(&kept, why));
            counted.into_iter().for_each(|counted| H::settle(counted, loss));
        }
    }

    pub(crate) fn on_last_words(
        &mut self,
        LastWords { after, histories, frames }: LastWords<'_>,
    ) -> Result<(), Malformed> {
        if frames.len() > LAST_WORDS_BYTES {
            return Err(Malformed("a Goodbye with too many frames"));
        }
        for frame in each(frames) {
            match frame? {
                Frame::Started { numbers } => self.on_word(numbers, None),
                Frame::Lost { numbers, fault } => self.on_word(numbers, Some(&fault.into())),
                _ => return Err(Malformed("a Goodbye with another frame than Started or Lost")),
            }
        }
        let has_all_batches = self.arrivals.lineage.is_among(after, histories);
        self.has_heard_all = self.may_believe(has_all_batches || !Rule::GoodbyeAwaitsWords.holds());
        Ok(())
    }

    /// Whether the host's word covers all that can have started. Another process may have taken a first flight.
    pub(crate) fn may_believe(&self, is_exact: bool) -> bool {
        is_exact && self.meeting.flight.is_none()
    }

    /// For a session whose break is being reported.
    pub(crate) fn fail_sent(
        &mut self,
        s: SessionSlot,
        error: &Error,
        slice: &mut Slice,
    ) -> Result<(), Unfinished> {
        if self.sessions[s].sent == 0 {
            return Ok(());
        }
        let (session, unknown) = (&self.sessions[s], Error::new(ErrorKind::OutcomeUnknown, error.message()));
        let is_exact = session.has_heard_all || self.has_heard_all;
        let in_doubt = 1..=if is_exact { 0 } else { self.log.sealed.min(session.last_seen) };
        while let Some(number) = self.sent.first(s, &mut self.sessions) {
            slice.row()?;
            mark("a break counted a one-way message");
            let Sent { batch, counted, .. } = self.remove_sent(number).expect("just found");
            let loss = if in_doubt.contains(&batch) { &unknown } else { error };
            counted.into_iter().for_each(|counted| H::settle(counted, Some(loss)));
        }
        Ok(())
    }
}

/// The host.
impl<H: Host> Link<H> {
    /// A one-way message has its turn. [`Self::decide`] must follow.
    #[inline(always)]
    pub(crate) fn begin_deciding(&mut self, session: SessionId) {
        self.words.undecided += 1;
        if let Some(s) = self.sessions.find(session) {
            self.sessions[s].undecided += 1;
            self.sessions.hold(s);
        }
    }

    #[inline(always)]
    pub(crate) fn decide(&mut self, session: SessionId, number: u64, loss: Option<&Error>) {
        self.words.undecided -= 1;
        if let Some(s) = self.sessions.find(session) {
            self.sessions[s].undecided -= 1;
            self.sessions[s].has_had_loss |= loss.is_some();
            self.sessions.let_go(s);
        }
        self.add_word(number, loss);
    }

    /// For one that never had its turn. A session's break covers those that it drops.
    pub(crate) fn say_lost(&mut self, session: SessionId, number: u64, why: &Error) {
        if let Some(s) = self.sessions.live(session).filter(|_| self.is_open()) {
            self.sessions[s].has_had_loss = true;
            self.add_word(number, Some(&why.for_unsent()));
        }
    }

    #[inline(always)]
    pub(crate) fn add_word(&mut self, number: u64, loss: Option<&Error>) {
        self.words.add(number, loss);
        if self.words.count >= MANY {
            self.write_words();
            self.want_flush(Urgency::Normal);
        } else if loss.is_some() {
            self.want_flush(Urgency::Normal);
        }
    }

    /// Once the link has ended, they are left for its Goodbye.
    pub(crate) fn write_words(&mut self) {
        if self.words.count > 0 && self.is_open() {
            let is_ordered = self.follows_moved();
            let batch = self.words.frames().map(|frame| self.log.write(&frame, is_ordered).batch()).max();
            self.words.note_said(batch.expect("they have been counted"));
        }
    }

    /// Whether a reply must be ordered, so that a flush does not pass word of a loss.
    #[inline(always)]
    pub(crate) fn follows_loss(&mut self, s: SessionSlot) -> bool {
        self.sessions[s].has_had_loss && Rule::ReplyFollowsLoss.holds() && {
            self.write_words();
            self.words.last_loss > self.log.acknowledged
        }
    }

    /// Before a Break or a Broken is written. Returns whether all of the session's messages that started are named.
    pub(crate) fn close_words(&mut self, s: Option<SessionSlot>) -> bool {
        self.withdraw_clearance();
        self.write_words();
        // With no session, ours may have broken first.
        s.map_or(self.words.undecided, |s| self.sessions[s].undecided as usize) == 0
            || !Rule::UndecidedIsInexact.holds()
    }

    /// What a Goodbye will need of the log, which is discarded first.
    pub(crate) fn last_batches(&self) -> LastBatches {
        let log = &self.log;
        let first =
            self.words.last_batch.max(log.acknowledged).max(log.sealed.saturating_sub(MISSING_BATCHES));
        let histories = (first..=log.sealed).flat_map(|it| log.digest_through(it).to_le_bytes()).collect();
        LastBatches { first, histories }
    }

    /// It has last words if those can name all that started.
    pub(crate) fn goodbye(&self, reason: &str, LastBatches { first, histories }: &LastBatches) -> Vec<u8> {
        let mut frames = Vec::new();
        self.words.frames().for_each(|frame| frame.put(&mut frames));
        let last_words = (self.words.undecided == 0 && frames.len() <= LAST_WORDS_BYTES).then(|| LastWords {
            after: *first,
            histories: histories[..].into(),
            frames: frames[..].into(),
        });
        encode(&Packet::Goodbye { reason, last_words, has_warrants: self.host.has_warrants() })
    }
}
