//! The references of a frame that is about to be written.

use std::sync::Arc;

use grano_wire::{Beacon, Note, PublicKey};

use crate::gatekeeper::Named;
use crate::host::{Described, Host};
use crate::ids::{Import, LinkKey};

pub enum Reference<H: Host> {
    /// As the host sees it. Another link's import must become one of the others, or broken, before it is written.
    Described(Described<H>),
    Certified(Certified<H::Gate>),
    /// Its giver's messages are still waiting, so it goes as a promise.
    Behind(Import),
}

/// All that a recipient is told of another link's import.
pub struct Certified<G> {
    pub certificate: Vec<u8>,
    pub node: PublicKey,
    pub hints: Arc<str>,
    pub host: PublicKey,
    pub beacon: Option<Beacon>,
    pub note: Option<Note>,
    pub guards: Named<G>,
}

impl<H: Host> Reference<H> {
    /// The link that must certify it before it can be written on `link`.
    #[inline]
    pub fn certifier(&self, link: LinkKey) -> Option<LinkKey> {
        let Reference::Described(Described::Import { import, .. }) = self else { return None };
        Some(import.session.link).filter(|other| *other != link)
    }
}
