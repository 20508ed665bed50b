//! Which session speaks for which peer, and the dials that are under way.

use std::{collections::HashMap, sync::Arc};

use futures_util::future::{BoxFuture, Shared};
use grano_vat::{Reach, Result};
use tokio_util::sync::CancellationToken;

use crate::{Locator, handle::Handle, keys::Id, locator::PeerName};

pub(crate) const CROSSED: &str = "crossed hellos";

pub(crate) type Dial = Shared<BoxFuture<'static, Result<Arc<Handle>>>>;

#[derive(Default)]
pub(crate) struct Directory {
    pub sessions: HashMap<Id, Arc<Handle>>,
    /// By the whole locator and its giver's reach, so that a liar's hints cannot hold up an honest dial to the same peer.
    pub dials: HashMap<(String, Reach), Dial>,
    /// Our unanswered hellos: our side's identifier, and a signal that a crossing hello has won.
    pub hellos: HashMap<PeerName, (Id, CancellationToken)>,
}

impl Directory {
    pub fn claiming<'a>(&'a self, peer: &'a Locator) -> impl Iterator<Item = &'a Arc<Handle>> {
        self.sessions.values().filter(|session| session.locator.is_same_peer(peer) && !session.is_ending())
    }

    /// Only such a session is told a Swiss number, or asked for a gift.
    pub fn trusted(&self, peer: &Locator) -> Option<Arc<Handle>> {
        self.claiming(peer).find(|session| session.is_trusted).cloned()
    }

    /// Makes way for a trusted caller, unless our own dial to it has the higher identifier.
    pub fn admit(&mut self, peer: &Locator, their_side: Id) -> Result<(), &'static str> {
        let (hello, older) = (self.hellos.get(&peer.name()), self.trusted(peer));
        let dialled =
            older.as_ref().filter(|session| session.is_dialled).map(|session| session.key.public().id());
        if hello.map(|(side, _)| *side).max(dialled).is_some_and(|our_side| our_side > their_side) {
            return Err(CROSSED);
        }
        if let Some((_, lost)) = hello {
            lost.cancel();
        }
        if let Some(older) = older {
            older.abort("a newer session has replaced this one");
        }
        Ok(())
    }
}
