//! A result on its way out to a caller whose access can be taken back.
//!
//! A revocation waits a while for the methods that are starting, so what those answer by then may pass. Anything later
//! might tell of what happened after the revocation, and is judged when it is made: a late reply, or what a
//! promise in a reply settles on. The same holds for a peer's removal.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ObjectId, Result};

use crate::call::{Payload, Recipient, Responder};
use crate::cap::{Call, Cap};
use crate::gate::{Excused, Gates};
use crate::membrane::Membrane;
use crate::membrane::borrow::Borrowed;
use crate::membrane::crossing::Keeping;
use crate::peer::Peer;
use crate::turn::{self, Origin, Turn};
use crate::wait::either;

/// The way out for a call's result. See `exit`.
pub(crate) struct Exit {
    /// Those that the call came through.
    pub gates: Gates,
    /// The object that was called, as a [giver](crate::cap::Object::giver), and its host.
    pub object: ObjectId,
    pub peer: Arc<Peer>,
    /// Whether the caller is on this node, and which peer it is if not the host.
    pub is_local: bool,
    pub caller: Option<Arc<Peer>>,
    pub call: u64,
    pub judgement: Option<Judgement>,
    /// They end once the result has crossed, and before its caller can have it.
    pub borrowed: Borrowed,
    pub responder: Responder,
}

pub(crate) enum Judgement {
    Final,
    /// The result was made while a ledger lacked its lease.
    AwaitsLease(Excused),
    /// The result is withheld because of a break, which its caller may not be told of yet.
    AwaitsBreak,
}

/// The method ran, and its own error could carry data too.
fn withheld() -> Error {
    mark("a late reply was withheld");
    Error::failed("the caller's access ended before the method answered")
}

/// What becomes of a late result.
#[derive(PartialEq)]
enum Verdict {
    Pass,
    Withhold,
    /// A keeper may have acknowledged a revocation.
    AwaitLease,
}

impl Peer {
    /// Judges a result that is made now, to go out through `gates`.
    fn judge_late(&self, gates: &Gates, excused: &Excused) -> Verdict {
        let now = self.vat.now();
        if self.is_removed() || gates.loss_of_access(now, excused).is_some() {
            Verdict::Withhold
        } else if gates.is_in_doubt(now, excused) && Rule::LateRepliesAwaitLease.holds() {
            Verdict::AwaitLease
        } else {
            Verdict::Pass
        }
    }

    /// Whether such a result may go out, once that is known.
    pub(crate) async fn may_tell(&self, gates: &Gates, excused: &Excused) -> bool {
        loop {
            match self.judge_late(gates, excused) {
                Verdict::AwaitLease => either(self.vat.ticked.listen(), self.removed()).await,
                verdict => return verdict == Verdict::Pass,
            }
        }
    }
}

impl Turn {
    /// Whether its caller's access can end while it runs. Between nodes, a removal breaks the session.
    #[inline]
    pub fn has_exit(&self) -> bool {
        self.target.gates().is_revocable()
            || matches!(self.origin, Origin::Local(..)) && Rule::CutNeighboursReplies.holds()
    }

    /// Takes in such a message. Its responder will let the result out.
    #[inline]
    pub fn admit(&self, Call { payload, responder, .. }: &mut Call, is_answered_in_turn: bool) {
        if !payload.caps.is_empty() && self.target.gates().has_membrane() {
            self.let_in(&mut payload.caps);
        }
        if is_answered_in_turn {
            self.tally.owes_exit.store(responder.wants_reply(), Relaxed);
        } else if responder.wants_reply() {
            *responder = self.with_exit(std::mem::take(responder));
        }
    }

    #[inline(never)]
    fn with_exit(&self, responder: Responder) -> Responder {
        let (object, peer) = self.target.hosted().expect("it is hosted");
        let caller = match &self.origin {
            Origin::Local(caller, ..) => caller.clone(),
            Origin::Remote(..) => None,
        };
        Responder(Recipient::Outside(Box::new(Exit {
            gates: self.target.gates().clone(),
            object: if self.target.gates().has_membrane() { object.giver() } else { object.id() },
            peer: peer.clone(),
            is_local: matches!(self.origin, Origin::Local(..)),
            caller,
            call: self.tally.number(),
            judgement: None,
            borrowed: self.tally.borrowed(),
            responder,
        })))
    }

    #[inline(never)]
    fn let_in(&self, arguments: &mut [Cap]) {
        let membrane = Membrane::of(&self.target).expect("it is hosted");
        for cap in arguments {
            let is_undecided = membrane.is_undecided(cap);
            let borrow = || Some(self.tally.borrow(&membrane.peer));
            let original = std::mem::replace(cap, membrane.let_in(cap, Keeping::Guarded, borrow));
            if is_undecided {
                self.tally.note_undecided(cap, &membrane, original);
            }
        }
    }
}

impl Responder {
    /// [`Responder::reply`], for the call of the running method. See [`Servant::answers_in_turn`](crate::Servant::answers_in_turn).
    pub fn answer(mut self, result: Result<Payload>) {
        let has_references = result.as_ref().is_ok_and(|payload| !payload.caps.is_empty());
        turn::with_turn(|turn| {
            let is_needed = turn.tally.owes_exit.load(Relaxed)
                && (has_references || turn.tally.has_borrowed() || turn.target.gates().is_quiet());
            is_needed.then(|| self = turn.with_exit(std::mem::take(&mut self)))
        });
        self.reply(result);
    }
}

impl Exit {
    /// Whether a result that is made now needs no judging.
    #[inline]
    pub fn is_open(&self) -> bool {
        turn::is_starting(self.call) && !self.gates.is_quiet() || !Rule::CutLateReplies.holds()
    }

    /// Whether one that is made now would leave at once.
    pub fn lets_out_now(&self) -> bool {
        self.judgement.is_none()
            && (self.is_open()
                || self.peer.judge_late(&self.gates, &turn::excused(self.call)) == Verdict::Pass)
    }

    /// For a result that has just been made.
    #[inline]
    pub fn judge(&mut self, result: &mut Result<Payload>) {
        if self.judgement.is_none() {
            self.judgement = Some(if self.is_open() { Judgement::Final } else { self.judge_late(result) });
        }
    }

    fn judge_late(&self, result: &mut Result<Payload>) -> Judgement {
        let excused = turn::excused(self.call);
        match self.peer.judge_late(&self.gates, &excused) {
            Verdict::Pass => {}
            Verdict::Withhold => return self.withhold(result),
            Verdict::AwaitLease => return Judgement::AwaitsLease(excused),
        }
        Judgement::Final
    }

    fn withhold(&self, result: &mut Result<Payload>) -> Judgement {
        *result = Err(withheld());
        match self.gates.failure(self.peer.vat.now()) {
            Some(why) if why.is_broken() => Judgement::AwaitsBreak,
            _ => Judgement::Final,
        }
    }

    #[inline]
    pub fn give(mut self: Box<Self>, mut result: Result<Payload>) {
        // The method may have left its responder to another call.
        self.judge(&mut result);
        match self.judgement.take() {
            Some(Judgement::AwaitsLease(excused)) => self.give_with_lease(result, excused),
            Some(Judgement::AwaitsBreak) => self.give_break(),
            _ => self.let_out(result),
        }
    }

    fn give_with_lease(mut self: Box<Self>, mut result: Result<Payload>, excused: Excused) {
        mark("a late reply waited for a ledger's lease");
        let peer = self.peer.clone();
        let wait = async move {
            let may_pass = self.peer.may_tell(&self.gates, &excused).await;
            self.judgement = Some(if may_pass { Judgement::Final } else { self.withhold(&mut result) });
            self.give(result);
        };
        peer.spawn(wait).detach();
    }

    /// Nothing was revoked, so the caller should open its ticket again.
    fn give_break(self: Box<Self>) {
        let (peer, gates) = (self.peer.clone(), self.gates.clone());
        let tell = move |why: Error| self.let_out(Err(why.for_started()));
        match peer.failure_through(&gates) {
            Some(why) => tell(why),
            None => {
                let closed = peer.when_closed(gates);
                peer.spawn(async move { tell(closed.await) }).detach();
            }
        }
    }

    fn let_out(self, mut result: Result<Payload>) {
        if let Ok(Payload { caps, .. }) = &mut result
            && !caps.is_empty()
        {
            let membrane = Membrane::new(&self.peer, self.gates.membranes().clone()).at(Some(self.object));
            let to = self.is_local.then(|| self.caller.as_ref().unwrap_or(&self.peer));
            for cap in caps {
                // What comes out is no longer guarded, so it has to wait now.
                cap.wait_for_stalled();
                if Rule::GateResults.holds() {
                    let is_own = to.is_some_and(|to| Arc::ptr_eq(to, &self.peer))
                        && Rule::OwnResultsKeepGuards.holds();
                    *cap = if is_own { membrane.let_out_to_itself(cap) } else { membrane.let_out(cap, to) };
                }
                cap.unmark();
            }
        }
        drop(self.borrowed);
        self.responder.pass_on(result);
    }
}
