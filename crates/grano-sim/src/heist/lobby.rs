//! An object that is part of the share, and leads to a box that Mallory can reach in another way.

use grano_vat::{Call, Cap, Error, Method, Payload, Servant};

use super::MALLORY;
use super::folder::{Request, Verb};

/// It stands for a folder in which she has mounted a ticket. No owner asks it for the box, and so none fills that.
pub struct Lobby(pub Cap);

impl Servant for Lobby {
    fn method(&self, name: &str) -> Option<Method> {
        Request::method(name)
    }

    fn call(&self, Call { payload, responder, .. }: Call) {
        responder.reply(match Request::read(&payload) {
            Some(Request { verb: Verb::Get, caller: MALLORY, .. }) => Ok(Payload::of_cap(self.0.clone())),
            _ => Err(Error::failed("for visitors only")),
        });
    }
}
