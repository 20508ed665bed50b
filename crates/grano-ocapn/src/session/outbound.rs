//! Our own calls, deposits and withdrawals.

use std::sync::Arc;

use grano_vat::{Error, Payload, Responder, Result};

use super::{Command, Session, Violation, references::Exported};
use crate::{
    Dialect,
    certificate::Receive,
    dynamic::ResolverObject,
    handle::{Room, not_sent},
    op::{BOOTSTRAP, Op, Position, Target},
    syrup::Syrup,
};

/// The session and the directory. Any further holder of the handle is about to use it, or owes a reply.
const OWNERS: usize = 2;

impl Session {
    pub(super) fn obey(&mut self, command: Command) -> Result<(), Violation> {
        match command {
            Command::Call { to, args, responder, room, passage, undecided } => {
                let args = self.marshal_all(args, !responder.wants_reply());
                self.ask(to, args, responder, room);
                passage.into_iter().for_each(|passage| self.keep_until_read(passage));
                undecided.into_iter().for_each(|it| self.decide_once_read(it));
            }
            Command::Decide(messages) => messages.into_iter().for_each(|it| self.decide_once_read(it)),
            Command::Answered(reply, outcome) => self.answered(reply, outcome)?,
            Command::ConfirmRefusal => self.confirm_refusal(),
            Command::Listen { answer, responder } => {
                let party = self.calls.party.clone();
                let responder = Responder::callback(move |mut result| {
                    let caps = result.iter_mut().flat_map(|result| &mut result.caps);
                    caps.for_each(|cap| *cap = party.behind_messages(cap.clone()));
                    responder.reply(result);
                });
                let resolver = self.export_resolver(responder, false);
                self.send(Op::Listen { to: Target::Answer(answer), resolver });
            }
            Command::ProxyDropped(Target::Export(position)) => self.proxy_dropped(position),
            Command::ProxyDropped(Target::Answer(position)) => self.releases.answer(position),
            Command::Deposit { gift, to, proxy: _proxy, charge: _charge } => {
                let args = vec![Syrup::symbol("deposit-gift"), gift, to.to_syrup()];
                self.ask(Target::Export(BOOTSTRAP), args, Responder::none(), None);
            }
            Command::Withdraw { give, gifter, responder } => {
                let (session, side) = (self.handle.id, self.handle.key.public().id());
                let receive = Receive::sign(&gifter.key, session, side, self.next_handoff, *give);
                self.next_handoff += 1;
                self.ask(
                    Target::Export(BOOTSTRAP),
                    vec![Syrup::symbol("withdraw-gift"), receive],
                    responder,
                    None,
                );
            }
            Command::ListHeld(asker) => {
                let answers = self.answers.iter();
                // The asker may have stopped waiting.
                let _ = asker
                    .send(self.all_exported().filter_map(Exported::cap).chain(answers).cloned().collect());
            }
            Command::ListProxies(asker) => {
                drop(asker.send(self.proxies.values().filter_map(|(proxy, ..)| proxy.upgrade()).collect()));
            }
            Command::CatchUp(asker) => self.tell_of_next_pong(asker),
            Command::CatchUpIfHolding(is_leaving, asker) => {
                let is_meant = |it: &Exported| matches!(it, Exported::Object(cap) | Exported::Promise(cap, _) if is_leaving(cap));
                if self.all_exported().any(is_meant) || self.answers.iter().any(&*is_leaving) {
                    self.tell_of_next_pong(asker);
                }
            }
            Command::CloseIfIdle => {
                if self.is_idle() && self.confirm_sent() {
                    return Err("the idle connection is needed for another peer");
                }
            }
            Command::Close(reason) => {
                self.closing.get_or_insert(reason);
                self.handle.window.close();
                self.break_proxies(&not_sent());
            }
            Command::Abort(reason) => return Err(reason),
        }
        Ok(())
    }

    /// Resolvers that have been used do not count. Nobody is waiting on them.
    fn is_idle(&self) -> bool {
        self.all_exported().all(|exported| exported.resolver().is_some_and(ResolverObject::is_finished))
            && self.proxies.is_empty()
            && self.answers.len() == 0
            && !self.calls.party.has_waiting_sends()
            && Arc::strong_count(&self.handle) <= OWNERS
    }

    fn ask(&mut self, to: Target, args: Vec<Syrup>, responder: Responder, room: Room) {
        self.releases.note_sent();
        if !responder.wants_reply() && to != Target::Export(BOOTSTRAP) {
            self.releases.note_one_way();
        }
        // The resolver's position is fresh, so it serves as the answer's too.
        let resolver = if responder.can_pipeline() {
            Some(self.pipeline(responder, to == Target::Export(BOOTSTRAP)))
        } else {
            responder.wants_reply().then(|| self.export_resolver(self.once_settled(responder), true))
        };
        let call = Op::Deliver { to, args, answer: resolver, resolver };
        let is_bounded = room.is_some() || self.handle.flushing.is_cancelled();
        if is_bounded { self.writer.write_call(self.encode(call), room) } else { self.send(call) }
    }

    /// In the draft, a result that has moved to another peer's promise is answered with that promise.
    fn once_settled(&self, responder: Responder) -> Responder {
        if self.handle.their_key.dialect() != Dialect::Draft {
            return responder;
        }
        let (endpoint, budget) = (self.endpoint.clone(), self.handle.budget.clone());
        Responder::callback(move |outcome| {
            let result = outcome.as_ref().ok().and_then(Payload::as_cap);
            let Some(promise) = result.filter(|cap| endpoint.objects.as_object(cap).is_none()) else {
                return responder.reply(outcome);
            };
            let (settled, charge) = (endpoint.objects.clone().settle(promise.clone()), budget.charge(0));
            endpoint.spawn(async move {
                // Any other kind would say that the method did not run, or that its reference is broken.
                responder.reply(settled.await.map_err(|error| Error::failed(error.message())));
                drop(charge);
            });
        })
    }

    pub(super) fn export_resolver(&mut self, responder: Responder, has_answer: bool) -> Position {
        let resolver = ResolverObject::new(responder);
        self.export(Exported::Resolver { resolver, has_answer: has_answer.into() })
    }
}
