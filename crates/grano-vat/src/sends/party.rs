//! The counts of a sender on another wire, who has no reference here to keep them in.

use grano_wire::{Error, Lost};

use super::{Counted, SharedSends};
use crate::call::{Recipient, Responder};

/// What has become of a party's one-way messages, on whichever references.
#[derive(Default)]
pub struct PartySends(SharedSends);

impl PartySends {
    /// For its next one. One that is refused at once is not counted, since its relay hears of that.
    pub fn responder(&self) -> Responder {
        Responder(Recipient::Sending(Counted::of(self.0.clone())))
    }

    /// Its losses, unless any still awaits its turn, or its host's word.
    pub fn settled(&self) -> Option<Lost> {
        self.0.settled()
    }

    /// For a party that is about to be told. Those that are pending count as unconfirmed.
    pub fn tell(&self) -> Lost {
        self.0.tell(Error::not_delivered("the session has ended"), true).lost()
    }
}
