//! Our own calls, deposits and withdrawals.

use std::sync::Arc;

use grano_vat::{Payload, Responder, Result};
use tokio::sync::OwnedSemaphorePermit;

use super::{Command, Session, Violation, references::Exported};
use crate::{
    certificate::Receive,
    dynamic::ResolverObject,
    op::{BOOTSTRAP, Op, Position, Target},
    payload, portable,
    syrup::Syrup,
};

/// The session and the directory. Any further holder of the handle is about to use it, or owes a reply.
const OWNERS: usize = 2;

impl Session {
    pub(super) fn obey(&mut self, command: Command) -> Result<(), Violation> {
        match command {
            Command::Call { to, payload, responder, room } => self.call(to, payload, responder, room),
            Command::Answered(reply, outcome) => self.answered(reply, outcome)?,
            Command::Listen { answer, responder } => {
                let resolver = self.export_resolver(responder, false);
                self.send(Op::Listen { to: Target::Answer(answer), resolver });
            }
            Command::ProxyDropped(Target::Export(position)) => self.proxy_dropped(position),
            Command::ProxyDropped(Target::Answer(position)) => self.releases.answer(position),
            Command::Deposit { gift, position, proxy: _proxy, charge: _charge } => {
                let args = vec![Syrup::symbol("deposit-gift"), gift, Target::Export(position).to_syrup()];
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
                let answers = self.answers.values().map(|(answer, _)| answer);
                // The asker may have stopped waiting.
                let _ = asker
                    .send(self.all_exported().filter_map(Exported::cap).chain(answers).cloned().collect());
            }
            Command::CloseIfIdle if self.is_idle() => {
                return Err("the idle connection is needed for another peer");
            }
            Command::CloseIfIdle => {}
            Command::Abort(reason) => return Err(reason),
        }
        Ok(())
    }

    /// Resolvers that have been used do not count. Nobody is waiting on them.
    fn is_idle(&self) -> bool {
        self.all_exported().all(|exported| exported.resolver().is_some_and(ResolverObject::is_finished))
            && self.proxies.is_empty()
            && self.answers.is_empty()
            && Arc::strong_count(&self.handle) <= OWNERS
    }

    fn call(&mut self, to: Target, payload: Payload, responder: Responder, room: OwnedSemaphorePermit) {
        // All that can fail comes before any reference is counted.
        match payload::to_args(payload)
            .and_then(|args| args.iter().try_for_each(portable::check).map(|()| args))
        {
            Ok(args) => {
                let args = self.marshal_all(args);
                self.ask(to, args, responder, Some(room));
            }
            Err(error) if responder.wants_reply() => responder.reply(Err(error)),
            Err(error) => {
                tracing::warn!(peer = %self.handle.locator, %error, "a one-way message was not sent")
            }
        }
    }

    fn ask(
        &mut self,
        to: Target,
        args: Vec<Syrup>,
        responder: Responder,
        room: Option<OwnedSemaphorePermit>,
    ) {
        // The resolver's position is fresh, so it serves as the answer's too.
        let resolver = if responder.can_pipeline() {
            Some(self.pipeline(responder, to == Target::Export(BOOTSTRAP)))
        } else {
            responder.wants_reply().then(|| self.export_resolver(responder, true))
        };
        let call = Op::Deliver { to, args, answer: resolver, resolver };
        self.writer.write(self.encode(call), room);
    }

    pub(super) fn export_resolver(&mut self, responder: Responder, has_answer: bool) -> Position {
        let resolver = ResolverObject::new(responder);
        self.export(Exported::Resolver { resolver, has_answer: has_answer.into() })
    }
}
