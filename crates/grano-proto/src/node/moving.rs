//! Giving passes to those who hold a moving peer's objects. See `steps::moving`.

use crate::host::Host;
use crate::ids::PeerId;
use crate::node::endpoint::Endpoint;
use crate::steps::moving::Follower;

impl<H: Host> Endpoint<H> {
    /// The holders of this peer's exports that follow, one link's each time that the result is called.
    pub fn followers_of(
        &self,
        peer: PeerId,
    ) -> impl FnMut(&mut Self) -> Option<Vec<Follower<H::Cap>>> + use<H> {
        let mut links = self.node.peers.links(peer, usize::MAX);
        move |this| Some(this.on(links.pop()?, |link| link.followers_of(peer)).unwrap_or_default())
    }

    /// Whether it has an export that would not follow it, if it moved alone.
    pub fn has_exports_that_stay(&mut self, peer: PeerId) -> bool {
        let links = self.node.peers.links(peer, usize::MAX);
        links.into_iter().any(|link| self.on(link, |link| link.has_exports_that_stay(peer)) == Some(true))
    }

    /// Gives a holder her passes. Returns false if that must be tried again later.
    pub fn say_moved(&mut self, follower: &Follower<Vec<u8>>, address: &[u8]) -> bool {
        let Follower { session, exports, .. } = follower;
        self.on(session.link, |link| link.say_moved(*session, address, exports)).unwrap_or(true)
    }
}
