//! Peers' keys as small numbers, and which node speaks for which.

use foldhash::HashMap;

use super::{Locked, Urgency};
use crate::peer::VOUCH_DOMAIN;
use crate::wire::{Frame, Malformed, Pair};
use crate::{Peer, PublicKey, Signature};

const MAX_NAMES: usize = 1 << 22;

struct Name {
    key: PublicKey,
    vouched_here: bool,
    vouched_there: bool,
}

#[derive(Default)]
pub(super) struct Names {
    /// In the order in which we announced them.
    ours: Vec<Name>,
    numbers: HashMap<PublicKey, u32>,
    /// Our number for each name that the other side has announced.
    theirs: Vec<u32>,
}

impl Names {
    pub fn key(&self, number: u32) -> PublicKey {
        self.ours[number as usize].key
    }

    pub fn is_vouched(&self, number: u32) -> bool {
        self.ours[number as usize].vouched_there
    }

    #[inline]
    fn translate_one(&self, theirs: u32) -> Result<u32, Malformed> {
        self.theirs.get(theirs as usize).copied().ok_or(Malformed("a name that was never announced"))
    }

    /// Our name for a session that the other side named.
    #[inline]
    pub fn translate(&self, theirs: Pair) -> Result<Pair, Malformed> {
        Ok(Pair { local: self.translate_one(theirs.remote)?, remote: self.translate_one(theirs.local)? })
    }
}

impl Locked<'_> {
    pub(super) fn name(&mut self, key: PublicKey) -> u32 {
        let Names { ours, numbers, .. } = &mut self.state.names;
        let next = ours.len() as u32;
        let number = *numbers.entry(key).or_insert(next);
        if number == next {
            ours.push(Name { key, vouched_here: false, vouched_there: false });
            self.write(Frame::Name { key }, Urgency::Normal);
        }
        number
    }

    pub(super) fn vouch(&mut self, name: u32, peer: &Peer) {
        if !std::mem::replace(&mut self.state.names.ours[name as usize].vouched_here, true) {
            self.write(Frame::Vouch { name, signature: *peer.vouch() }, Urgency::Normal);
        }
    }

    pub(super) fn on_name(&mut self, key: PublicKey) -> Result<(), Malformed> {
        if self.state.names.theirs.len() >= MAX_NAMES {
            return Err(Malformed("too many names"));
        }
        let number = self.name(key);
        self.state.names.theirs.push(number);
        Ok(())
    }

    pub(super) fn on_vouch(&mut self, name: u32, signature: &Signature) -> Result<(), Malformed> {
        let names = &mut self.state.names;
        let number = names.translate_one(name)?;
        let name = &mut names.ours[number as usize];
        if name.vouched_there || !name.key.verify(VOUCH_DOMAIN, &self.link.remote.0, signature) {
            return Err(Malformed("a peer's statement is repeated or not signed by it"));
        }
        name.vouched_there = true;
        Ok(())
    }
}
