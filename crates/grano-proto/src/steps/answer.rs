//! The host's side of a call once it has started: replying, and keeping unsent replies within bounds.

use grano_wire::{After, Body, Content, Error, Frame, ObjectId, Payload, Result};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::errors::{cancelled, timed_out, withdrawn};
use crate::host::Host;
use crate::ids::{Lane, SessionId};
use crate::link::lines::Line;
use crate::link::log::Urgency;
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
fn every_lane(session: u32) -> Lane {
    Lane { session, object: ObjectId::ROOT }
}

fn caller_cut_off() -> Error {
    Error::not_delivered("the caller's session has broken")
}

impl<H: Host> Endpoint<H> {
    /// Answers a call. Nothing happens if it is over.
    #[inline]
    pub fn answer(&mut self, session: SessionId, question: u64, result: Result<Payload<H::Cap>>) {
        if let Some(s) = self.live_session(session) {
            self.reply(self.sessions[s].link, question, result);
            self.settle();
        }
    }

    #[inline]
    pub(crate) fn reply(&mut self, l: u32, question: u64, result: Result<Payload<H::Cap>>) {
        let is_owed = |it: &Answer<H>| !matches!(it.progress, Progress::GivenUp);
        let Some(answer) = self.close_answer(l, question, None).filter(is_owed) else { return };
        let s = answer.session;
        if !self.sessions[s].is_live() {
            return;
        }
        let urgency = if answer.is_urgent { Urgency::Urgent } else { Urgency::Normal };
        let limit = if self.links[l].is_congested() { SMALL_REPLY } else { INLINE_BYTES };
        let admitted = result.and_then(|payload| {
            self.admit_reply(s, &payload, limit).map(|()| payload).map_err(|error| match answer.object {
                // Any other kind would say that the method did not run.
                Some(_) => Error::failed(format_args!("the reply cannot be sent: {}", error.message())),
                None => error,
            })
        });
        let is_small = admitted.as_ref().is_ok_and(|payload| payload.bytes.len() <= limit);
        if is_small && answer.object.is_some() && self.sessions[s].running.note_small_reply() {
            self.host.resume(self.sessions[s].peer);
        }
        match (admitted, answer.object) {
            (Err(error), _) => {
                self.links[l].last_message = self.links[l].log.open_number();
                self.write_failure(l, self.sessions[s].parties, question, &error, urgency);
                self.note_failure(l, answer.behalf, question, &error);
            }
            (Ok(payload), Some(object))
                if payload.bytes.len() > limit || self.is_long_for_path(s, &payload) =>
            {
                let (lane, session) = (Lane { session: s, object }, &mut self.sessions[s]);
                session.unsent_replies += payload.cost();
                self.accounts.add(session.peer, Resource::ReplyBytes, payload.cost());
                self.links[l].unsent_reply_bytes += payload.cost();
                *self.links[l].unsent_replies.entry(lane).or_default() += payload.cost();
                self.upload(l, Upload { lane, large: Large::Reply { question, payload }, sent: 0 });
            }
            (Ok(payload), _) => self.write_return(s, question, &payload, Some(answer), None, urgency),
        }
    }

    pub(crate) fn write_failure(
        &mut self,
        l: u32,
        parties: Parties,
        question: u64,
        error: &Error,
        urgency: Urgency,
    ) {
        let place = self.write(l, &Frame::Fail { question, fault: error.into() }, false, Some(urgency));
        // A caller knows of its own cancellations and deadlines. Any other error ends the reference, or leaves no gap.
        if error.is_refusal() {
            self.links[l].refusals.add(place.batch(), parties, question);
        }
    }

    #[inline(always)]
    fn admit_reply(&mut self, s: u32, payload: &Payload<H::Cap>, inline: usize) -> Result<()> {
        payload.check_size()?;
        if payload.bytes.len() > inline {
            self.accounts.admit_reply(payload.cost())?;
        }
        self.admit_references(s, payload)
    }

    /// If `answer` is pipelined and the result is one export of its session, it stays until Finish.
    #[inline]
    pub(crate) fn write_return(
        &mut self,
        s: u32,
        question: u64,
        payload: &Payload<H::Cap>,
        answer: Option<Answer<H>>,
        upload: Option<u8>,
        urgency: Urgency,
    ) {
        let l = self.sessions[s].link;
        let described = self.describe(s, &payload.caps, Behind::All);
        let answer =
            answer.filter(|answer| answer.asked.pipelined && !answer.declines && payload.as_cap().is_some());
        let urgency = if described.is_hand_off() { Urgency::Urgent } else { urgency };
        let adoption = answer.zip(described.own_export);
        let adopted = adoption.is_some();
        if let Some((answer, (cap, object))) = adoption {
            let answer = Answer { progress: Progress::Adopted(cap, object), ..answer };
            self.links[l].answers.insert(question, answer, &mut self.sessions);
            self.add_row(s, Resource::Answers);
        }
        let link = &mut self.links[l];
        link.last_message = link.log.open_number();
        self.sessions[s].last_reply = link.last_message;
        let early = self.early_batch(s, payload, After::Nothing).filter(|_| upload.is_none());
        // Its references may belong to the session, so it follows a break as a call would.
        let follows_break = !payload.caps.is_empty() && self.follows_break(s);
        let body = upload.map_or(Body::Inline(payload.bytes[..].into()), Body::Uploaded);
        let content = Content { references: described.bytes[..].into(), body };
        let is_ordered = follows_break || described.is_ordered || upload.is_some();
        self.write_in(l, early, &Frame::Return { question, adopted, content }, is_ordered, Some(urgency));
    }

    /// Removes an answer's row. Whoever watches its caller hears `gone`, or else that it was answered.
    #[inline(always)]
    pub(crate) fn close_answer(&mut self, l: u32, question: u64, gone: Option<&Error>) -> Option<Answer<H>> {
        let link = &mut self.links[l];
        let mut answer = link.answers.remove(question, &mut self.sessions)?;
        if answer.asked.pipelined && !link.parked.is_empty() {
            self.lines.push_back((self.link_id(l), Line::Answer { session: answer.session, question }));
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

    /// Completes `watcher` with an error if the caller of a running call cancels it or is cut off, and with an
    /// empty payload once the call has been answered.
    pub fn watch_caller(&mut self, session: SessionId, question: u64, watcher: H::Caller) {
        let answers = self.live_session(session).map(|s| &mut self.links[self.sessions[s].link].answers);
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

    pub(crate) fn on_cancel(&mut self, l: u32, question: u64) {
        let Some(answer) = self.links[l].answers.get_mut(question).filter(|it| it.object.is_some()) else {
            return;
        };
        match &mut answer.progress {
            Progress::Queued => self.reply(l, question, Err(cancelled())),
            Progress::Running(watcher) => {
                mark("a running call was cancelled");
                let watcher = watcher.take();
                answer.progress = Progress::Cancelled;
                watcher.into_iter().for_each(|watcher| self.host.complete(watcher, Err(withdrawn()), None));
            }
            Progress::Cancelled | Progress::GivenUp | Progress::Adopted(..) => {}
        }
    }

    pub(crate) fn on_orphan(&mut self, l: u32, question: u64) {
        let Some(answer) = self.links[l].answers.get_mut(question) else { return };
        answer.is_orphan = true;
        if let Progress::Running(watcher) = &mut answer.progress
            && let Some(watcher) = watcher.take()
        {
            self.host.complete(watcher, Err(caller_cut_off()), None);
        }
    }

    pub(crate) fn on_finish(&mut self, l: u32, question: u64) {
        let Some(answer) = self.links[l].answers.get_mut(question) else { return };
        match answer.progress {
            Progress::Adopted(..) => _ = self.close_answer(l, question, None),
            // The calls that were piped on it need not wait for a result that nobody wants.
            Progress::Cancelled => {
                mark("a call that was given up declined what was piped on it");
                answer.progress = Progress::GivenUp;
                let line = Line::Answer { session: answer.session, question };
                self.lines.push_back((self.link_id(l), line));
                self.tell(l, &Frame::Fail { question, fault: (&timed_out()).into() });
            }
            Progress::Queued | Progress::Running(_) | Progress::GivenUp => {}
        }
    }

    /// Whether a call should wait, because its reply would join too many that have not left.
    #[inline]
    pub(crate) fn is_choked(&self, lane: Lane) -> bool {
        let session = &self.sessions[lane.session];
        let link = &self.links[session.link];
        // A session whose replies have all left goes on, so that none starves.
        let fills_link = link.log.pace.is_full_of_replies && session.last_reply > link.log.sealed;
        link.is_congested()
            || fills_link && !self.accounts.is_the_nodes(session.peer)
            || self.lacks_reply_room(lane.session)
            || session.unsent_replies >= SESSION_REPLIES
            || session.unsent_replies >= LANE_REPLIES
                && link.unsent_replies.get(&lane).is_some_and(|&unsent| unsent >= LANE_REPLIES)
    }

    #[inline]
    fn lacks_reply_room(&self, s: u32) -> bool {
        let has_room =
            |it: &Session<_>| self.accounts.has_reply_room(it.peer, self.links[it.link].unsent_reply_bytes);
        self.accounts.is_short_of_reply_room() && !has_room(&self.sessions[s])
    }

    /// Whether the session's methods that have started should wait before they go on, and perhaps make replies.
    pub fn must_hold_replies(&self, session: SessionId) -> bool {
        self.live_session(session).is_some_and(|s| self.lacks_reply_room(s))
    }

    pub(crate) fn is_exempt(&self, lane: Lane, number: u64) -> bool {
        let exempt = &self.links[self.sessions[lane.session].link].exempt;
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
            let link = &mut self.links[session.link];
            let lane = if link.exempt.len() < EXEMPT_LANES { lane } else { every_lane(lane.session) };
            let exempt = link.exempt.entry(lane).or_default();
            *exempt = below.max(link.last_queued.saturating_add(1)).max(*exempt);
            if link.choked.remove(&session.peer) {
                self.host.resume(session.peer);
            }
        }
    }

    /// A large reply has gone, or never will.
    pub(crate) fn end_reply(&mut self, lane: Lane, cost: usize) {
        let session = &mut self.sessions[lane.session];
        let link = &mut self.links[session.link];
        session.unsent_replies -= cost;
        link.unsent_reply_bytes -= cost;
        self.accounts.sub(session.peer, Resource::ReplyBytes, cost);
        let unsent = link.unsent_replies.get_mut(&lane).expect("unsent replies are counted");
        *unsent -= cost;
        // Resuming looks at every waiting call, so it is done only when several can go.
        let has_room = *unsent < LANE_REPLIES / 2 && session.unsent_replies < SESSION_REPLIES / 2;
        if *unsent == 0 {
            link.unsent_replies.remove(&lane);
        }
        if has_room && link.choked.remove(&session.peer) {
            self.host.resume(session.peer);
        }
    }

    pub(crate) fn resume_choked(&mut self, l: u32) {
        std::mem::take(&mut self.links[l].choked).into_iter().for_each(|peer| self.host.resume(peer));
    }
}
