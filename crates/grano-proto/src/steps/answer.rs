//! The host's side of a call once it has started: replying, and keeping unsent replies within bounds.

use grano_wire::{After, Body, Content, Error, Frame, ObjectId, Payload, Result};

use crate::accounts::Resource;
use crate::errors::{cancelled, timed_out, withdrawn};
use crate::host::Host;
use crate::ids::{Lane, SessionId, SessionSlot};
use crate::link::errands::{Awaiting, Reply};
use crate::link::lines::Line;
use crate::link::log::Urgency;
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::link::uploads::{Large, Upload};
use crate::rules::mark;
use crate::session::answers::{Answer, Progress};
use crate::session::{Parties, Session};
use crate::steps::credit::INLINE_BYTES;
use crate::steps::references::Behind;

/// Calls wait while their lane, or their session, has this many bytes of replies unsent.
const LANE_REPLIES: usize = 4 << 20;
const SESSION_REPLIES: usize = 64 << 20;
/// On a congested link a longer reply waits like a large one, so that it is charged to its peer.
const SMALL_REPLY: usize = 1024;
/// Beyond this many exempt lanes on a link, an exemption is for its whole session.
const EXEMPT_LANES: usize = 4096;

/// Stands for all the lanes of a session. No barrier is for a root.
fn every_lane(session: SessionSlot) -> Lane {
    Lane { session, object: ObjectId::ROOT }
}

pub(crate) fn caller_cut_off() -> Error {
    Error::not_delivered("the caller's session has broken")
}

impl<H: Host> Link<H> {
    #[inline]
    pub(crate) fn answer(&mut self, session: SessionId, question: u64, result: Result<Payload<H::Cap>>) {
        if self.sessions.live(session).is_some() {
            self.reply(question, result);
        }
    }

    #[inline]
    pub(crate) fn reply(&mut self, question: u64, result: Result<Payload<H::Cap>>) {
        let is_owed = |it: &Answer<H>| !matches!(it.progress, Progress::GivenUp);
        let Some(answer) = self.close_answer(question, None).filter(is_owed) else { return };
        let s = answer.session;
        if !self.sessions[s].is_live() {
            return;
        }
        let urgency = if answer.is_urgent { Urgency::Urgent } else { Urgency::Normal };
        let limit = if self.is_congested() { SMALL_REPLY } else { INLINE_BYTES };
        let admitted = result.and_then(|payload| {
            self.admit_reply(s, &payload, limit).map(|references| (payload, references)).map_err(|error| {
                match answer.object {
                    // Any other kind would say that the method did not run.
                    Some(_) => Error::failed(format_args!("the reply cannot be sent: {}", error.message())),
                    None => error,
                }
            })
        });
        let is_small = admitted.as_ref().is_ok_and(|(payload, _)| payload.bytes.len() <= limit);
        if is_small && answer.object.is_some() && self.sessions[s].running.note_small_reply() {
            self.host.resume(self.sessions[s].peer);
        }
        match (admitted, answer.object) {
            (Err(error), _) => {
                self.last_message = self.log.open_number();
                self.write_failure(self.sessions[s].parties, question, &error, urgency);
                self.note_failure(answer.behalf, question, &error);
            }
            (Ok((payload, _)), Some(object))
                if payload.bytes.len() > limit || self.is_long_for_path(s, &payload) =>
            {
                let (lane, session) = (Lane { session: s, object }, &mut self.sessions[s]);
                session.unsent_replies += payload.cost();
                self.accounts.add(session.peer, Resource::ReplyBytes, payload.cost());
                self.unsent_reply_bytes += payload.cost();
                *self.unsent_replies.entry(lane).or_default() += payload.cost();
                self.upload(Upload { lane, large: Large::Reply { question, payload }, sent: 0 });
            }
            (Ok((payload, references)), _) => self.start_reply(
                s,
                Reply { question, payload, upload: None, urgency },
                references,
                Some(answer),
            ),
        }
    }

    pub(crate) fn write_failure(&mut self, parties: Parties, question: u64, error: &Error, urgency: Urgency) {
        let place = self.write(&Frame::Fail { question, fault: error.into() }, false, Some(urgency));
        // A caller knows of its own cancellations and deadlines. Any other error ends the reference, or leaves no gap.
        if error.is_refusal() {
            self.refusals.add(place.batch(), parties, question);
        }
    }

    #[inline(always)]
    fn admit_reply(
        &mut self,
        s: SessionSlot,
        payload: &Payload<H::Cap>,
        inline: usize,
    ) -> Result<Vec<Reference<H>>> {
        payload.check_size()?;
        if payload.bytes.len() > inline {
            self.accounts.admit_reply(payload.cost())?;
        }
        let references = self.describe(s, &payload.caps);
        self.admit_references(s, &references).map(|()| references)
    }

    /// Writes a reply, as soon as other links have certified its references.
    #[inline(always)]
    pub(crate) fn start_reply(
        &mut self,
        s: SessionSlot,
        reply: Reply<H>,
        references: Vec<Reference<H>>,
        answer: Option<Answer<H>>,
    ) {
        if self.lacks_certificates(&references) {
            self.uploads.set_kept(reply.upload, true);
            self.ask_for_certificates(s, references, Awaiting::Reply(reply));
        } else {
            self.write_return(s, &reply, references, answer);
        }
    }

    /// If `answer` is pipelined and the result is one export of its session, it stays until Finish.
    #[inline]
    pub(crate) fn write_return(
        &mut self,
        s: SessionSlot,
        reply: &Reply<H>,
        references: Vec<Reference<H>>,
        answer: Option<Answer<H>>,
    ) {
        let Reply { question, ref payload, upload, urgency } = *reply;
        let described = self.write_references(s, &payload.caps, references, Behind::All);
        let answer =
            answer.filter(|answer| answer.asked.pipelined && !answer.declines && payload.as_cap().is_some());
        let urgency = if described.is_hand_off() { Urgency::Urgent } else { urgency };
        let adoption = answer.zip(described.own_export);
        let adopted = adoption.is_some();
        if let Some((answer, (cap, object))) = adoption {
            let answer = Answer { progress: Progress::Adopted(cap, object), ..answer };
            self.answers.insert(question, answer, &mut self.sessions);
            self.add_row(s, Resource::Answers);
        }
        self.last_message = self.log.open_number();
        self.sessions[s].last_reply = self.last_message;
        let early = self.early_batch(s, payload, After::Nothing).filter(|_| upload.is_none());
        // Its references may belong to the session, so it follows a break as a call would.
        let follows_break = !payload.caps.is_empty() && self.follows_break(s);
        let body = upload.map_or(Body::Inline(payload.bytes[..].into()), Body::Uploaded);
        let content = Content { references: described.bytes[..].into(), body };
        let is_ordered = follows_break || described.is_ordered || upload.is_some();
        self.write_in(early, &Frame::Return { question, adopted, content }, is_ordered, Some(urgency));
    }

    /// Removes an answer's row. Whoever watches its caller hears `gone`, or else that it was answered.
    #[inline(always)]
    pub(crate) fn close_answer(&mut self, question: u64, gone: Option<&Error>) -> Option<Answer<H>> {
        let mut answer = self.answers.remove(question, &mut self.sessions)?;
        if answer.asked.pipelined && !self.parked.is_empty() {
            self.lines.push_back(Line::Answer { session: answer.session, question });
        }
        if matches!(answer.progress, Progress::Running(_) | Progress::Cancelled | Progress::GivenUp) {
            self.sessions[answer.session].running.end();
        }
        if let Progress::Running(watcher) = &mut answer.progress
            && let Some(watcher) = watcher.take()
        {
            self.host.complete(watcher, gone.cloned().map_or(Ok(Payload::default()), Err), None);
        }
        self.remove_row(answer.session, Resource::Answers);
        Some(answer)
    }

    pub(crate) fn watch_caller(&mut self, session: SessionId, question: u64, watcher: H::Caller) {
        let answers = self.sessions.live(session).map(|_| &mut self.answers);
        let (watcher, result) = match answers.map(|answers| answers.get_mut(question)) {
            Some(Some(Answer { progress: Progress::Cancelled | Progress::GivenUp, .. })) => {
                (Some(watcher), Err(withdrawn()))
            }
            None | Some(Some(Answer { progress: Progress::Running(_), is_orphan: true, .. })) => {
                (Some(watcher), Err(caller_cut_off()))
            }
            Some(Some(Answer { progress: Progress::Running(slot), .. })) => {
                (slot.replace(watcher), Ok(Payload::default()))
            }
            Some(_) => (Some(watcher), Ok(Payload::default())),
        };
        if let Some(watcher) = watcher {
            self.host.complete(watcher, result, None);
        }
    }

    pub(crate) fn on_cancel(&mut self, question: u64) {
        let Some(answer) = self.answers.get_mut(question).filter(|it| it.object.is_some()) else {
            return;
        };
        match &mut answer.progress {
            Progress::Queued => self.reply(question, Err(cancelled())),
            Progress::Running(watcher) => {
                mark("a running call was cancelled");
                let watcher = watcher.take();
                answer.progress = Progress::Cancelled;
                watcher.into_iter().for_each(|watcher| self.host.complete(watcher, Err(withdrawn()), None));
            }
            Progress::Cancelled | Progress::GivenUp | Progress::Adopted(..) => {}
        }
    }

    pub(crate) fn on_orphan(&mut self, question: u64) {
        let Some(answer) = self.answers.get_mut(question) else { return };
        answer.is_orphan = true;
        if let Progress::Running(watcher) = &mut answer.progress
            && let Some(watcher) = watcher.take()
        {
            self.host.complete(watcher, Err(caller_cut_off()), None);
        }
    }

    pub(crate) fn on_finish(&mut self, question: u64) {
        let Some(answer) = self.answers.get_mut(question) else { return };
        match answer.progress {
            Progress::Adopted(..) => _ = self.close_answer(question, None),
            // The calls that were piped on it need not wait for a result that nobody wants.
            Progress::Cancelled => {
                mark("a call that was given up declined what was piped on it");
                answer.progress = Progress::GivenUp;
                let line = Line::Answer { session: answer.session, question };
                self.lines.push_back(line);
                self.tell(&Frame::Fail { question, fault: (&timed_out()).into() });
            }
            Progress::Queued | Progress::Running(_) | Progress::GivenUp => {}
        }
    }

    /// Whether a call should wait, because its reply would join too many that have not left.
    #[inline]
    pub(crate) fn is_choked(&self, lane: Lane) -> bool {
        let session = &self.sessions[lane.session];
        // A session whose replies have all left goes on, so that none starves.
        let fills_link = self.log.pace.is_full_of_replies && session.last_reply > self.log.sealed;
        self.is_congested()
            || fills_link && !self.accounts.is_the_nodes(session.peer)
            || self.lacks_reply_room(lane.session)
            || session.unsent_replies >= SESSION_REPLIES
            || session.unsent_replies >= LANE_REPLIES
                && self.unsent_replies.get(&lane).is_some_and(|&unsent| unsent >= LANE_REPLIES)
    }

    #[inline]
    fn lacks_reply_room(&self, s: SessionSlot) -> bool {
        let has_room = |it: &Session<_>| self.accounts.has_reply_room(it.peer, self.unsent_reply_bytes);
        self.accounts.is_short_of_reply_room() && !has_room(&self.sessions[s])
    }

    pub(crate) fn must_hold_replies(&self, session: SessionId) -> bool {
        self.sessions.live(session).is_some_and(|s| self.lacks_reply_room(s))
    }

    pub(crate) fn is_exempt(&self, lane: Lane, number: u64) -> bool {
        let exempt = &self.exempt;
        [lane, every_lane(lane.session)]
            .iter()
            .any(|lane| exempt.get(lane).is_some_and(|&below| number < below))
    }

    /// Someone has been let in behind a lane's messages, so those may no longer be passed over.
    ///
    /// Nor may any that is queued already. A later call that was piped on a promise can have joined the lane
    /// first, and would hold them up.
    pub(crate) fn exempt(&mut self, lane: Lane, below: u64) {
        let session = &self.sessions[lane.session];
        if session.undelivered > 0 {
            let lane = if self.exempt.len() < EXEMPT_LANES { lane } else { every_lane(lane.session) };
            let exempt = self.exempt.entry(lane).or_default();
            *exempt = below.max(self.last_queued.saturating_add(1)).max(*exempt);
            if self.choked.remove(&session.peer) {
                self.host.resume(session.peer);
            }
        }
    }

    /// A large reply has gone, or never will.
    pub(crate) fn end_reply(&mut self, lane: Lane, cost: usize) {
        let session = &mut self.sessions[lane.session];
        session.unsent_replies -= cost;
        self.unsent_reply_bytes -= cost;
        self.accounts.sub(session.peer, Resource::ReplyBytes, cost);
        let unsent = self.unsent_replies.get_mut(&lane).expect("unsent replies are counted");
        *unsent -= cost;
        // Resuming looks at every waiting call, so it is done only when several can go.
        let has_room = *unsent < LANE_REPLIES / 2 && session.unsent_replies < SESSION_REPLIES / 2;
        if *unsent == 0 {
            self.unsent_replies.remove(&lane);
        }
        if has_room && self.choked.remove(&session.peer) {
            self.host.resume(session.peer);
        }
    }

    pub(crate) fn resume_choked(&mut self) {
        std::mem::take(&mut self.choked).into_iter().for_each(|peer| self.host.resume(peer));
    }
}
