//! A result on its way out to a caller whose access can be taken back.
//!
//! A revocation waits for the methods that are starting, so what those answer at once may pass. Anything later
//! might tell of what happened after the revocation, and is judged when it is made.

use std::sync::Arc;

use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, Result};

use crate::membrane::Keeping;
use crate::model::{Exit, Judgement, Membrane, Payload, Peer, Recipient, Responder};
use crate::turn::{self, Origin, Turn};
use crate::wait::either;

/// The method ran, and its own error could carry data too.
fn withheld() -> Error {
    mark("a late reply was withheld");
    Error::failed("the caller's access ended before the method answered")
}

impl Turn {
    /// Takes in a message through revocable gates. Returns its responder, which lets the result out.
    pub fn admit(&mut self, payload: &mut Payload, responder: Responder) -> Responder {
        let Some(membrane) = Membrane::of(&self.target) else { return responder };
        for cap in payload.caps.iter_mut().filter(|_| !membrane.gates.is_empty()) {
            let is_undecided = membrane.is_undecided(cap);
            let original = std::mem::replace(cap, membrane.let_in(cap, Keeping::Guarded));
            if is_undecided {
                self.tally.note_undecided(cap, &membrane, original);
            }
        }
        if !responder.wants_reply() {
            return responder;
        }
        let caller: Option<Arc<Peer>> = match &self.origin {
            Origin::Local(caller, _) => Some(caller.as_ref().unwrap_or(&membrane.peer).clone()),
            Origin::Remote(..) => None,
        };
        let (gates, call) = (self.target.gates().clone(), self.tally.await_exit());
        Responder(Recipient::Outside(Box::new(Exit {
            gates,
            membrane,
            caller,
            call,
            judgement: None,
            responder,
        })))
    }
}

impl Exit {
    /// For a result that has just been made.
    #[inline]
    pub fn judge(&mut self, result: &mut Result<Payload>) {
        if self.judgement.is_none() {
            let may_pass = turn::may_answer_freely(self.call) || !Rule::CutLateReplies.holds();
            self.judgement = Some(if may_pass { Judgement::Final } else { self.judge_late(result) });
        }
    }

    fn judge_late(&self, result: &mut Result<Payload>) -> Judgement {
        let Membrane { peer, .. } = &self.membrane;
        let now = peer.vat.now();
        if self.gates.loss_of_access(now).is_some() || peer.is_removed() {
            *result = Err(withheld());
        } else if self.gates.awaits_lease(now) && Rule::LateRepliesAwaitLease.holds() {
            // A keeper may have acknowledged a revocation.
            return Judgement::AwaitsLease;
        }
        Judgement::Final
    }

    #[inline]
    pub fn give(mut self: Box<Self>, mut result: Result<Payload>) {
        // The method may have left its responder to another call.
        self.judge(&mut result);
        if self.judgement == Some(Judgement::AwaitsLease) {
            mark("a late reply waited for a ledger's lease");
            let peer = self.membrane.peer.clone();
            return peer
                .clone()
                .spawn(async move {
                    while self.judge_late(&mut result) == Judgement::AwaitsLease {
                        either(peer.vat.ticked.listen(), peer.removed()).await;
                    }
                    self.let_out(result);
                })
                .detach();
        }
        self.let_out(result);
    }

    #[inline]
    fn let_out(self, mut result: Result<Payload>) {
        for cap in result.iter_mut().flat_map(|payload| &mut payload.caps) {
            // What comes out is no longer guarded, so it has to wait now.
            cap.wait_for_stalled();
            if Rule::GateResults.holds() {
                *cap = self.membrane.let_out(cap, self.caller.as_ref());
            }
            cap.unmark();
        }
        self.responder.pass_on(result);
    }
}
