//! Opening sessions, and counting their rows.

use grano_wire::{ExportId, PublicKey, Result};

use crate::accounts::Resource;
use crate::errors::absent;
use crate::host::{Host, Origin};
use crate::ids::{PeerId, SessionId, SessionSlot};
use crate::link::state::Link;
use crate::session::{Parties, Session};

impl<H: Host> Link<H> {
    /// The live session between a local peer and a remote one, which is made if need be.
    pub(crate) fn session_with(&mut self, peer: PeerId, remote: PublicKey) -> Result<SessionSlot> {
        let local = self.node.peers.key(peer).ok_or_else(absent)?;
        let parties = Parties { local: self.names.intern(local), remote: self.names.intern(remote) };
        self.names.hold(parties);
        let session = self.session_of(parties);
        self.names.let_go(parties, self.last_tick);
        session
    }

    pub(crate) fn session_of(&mut self, parties: Parties) -> Result<SessionSlot> {
        if let Some(s) = self.sessions.between(parties)
            && !self.break_if_removed(s)
        {
            return if self.sessions[s].is_flushing { Err(absent()) } else { Ok(s) };
        }
        if let Some(ending) = &self.ending {
            return Err(ending.error.clone());
        }
        let peer = self.node.peers.join(self.names.key(parties.local), self.id.key).ok_or_else(absent)?;
        let admitted = self.accounts.admit(peer, Resource::Sessions, 0);
        let shared = admitted
            .and_then(|()| self.open_shared(self.sessions.next_id(), peer, parties).ok_or_else(absent));
        let shared = shared.inspect_err(|_| self.leave_unless_tied(peer))?;
        self.accounts.add(peer, Resource::Sessions, 1);
        self.names.hold(parties);
        let s = self.sessions.insert(Session::new(shared, peer, parties));
        H::whereabouts(&self.sessions[s].shared).note(&self.sessions[s]);
        Ok(s)
    }

    /// The host's own record of a session.
    pub(crate) fn open_shared(
        &mut self,
        id: SessionId,
        peer: PeerId,
        parties: Parties,
    ) -> Option<H::Session> {
        let (local, remote) = (*self.names.key(parties.local), *self.names.key(parties.remote));
        self.host.open_session(id, Origin { peer, local, link: self.id, node: &self.remote, remote })
    }

    /// The session no longer ends with its local peer.
    pub(crate) fn untie_from_peer(&mut self, s: SessionSlot) {
        self.sessions.untie_from_peer(s);
        self.leave_unless_tied(self.sessions[s].peer);
    }

    pub(crate) fn leave_unless_tied(&self, peer: PeerId) {
        if self.sessions.of_peer(peer).next().is_none() {
            self.node.peers.leave(peer, self.id.key);
        }
    }

    /// Counts a new row of the session, and charges its local peer.
    #[inline(always)]
    pub(crate) fn add_row(&mut self, s: SessionSlot, resource: Resource) {
        let session = &mut self.sessions[s];
        session.rows += 1;
        session.count(resource, 1);
        self.accounts.add(session.peer, resource, 1);
    }

    #[inline(always)]
    pub(crate) fn remove_row(&mut self, s: SessionSlot, resource: Resource) {
        let session = &mut self.sessions[s];
        session.count(resource, -1);
        self.accounts.sub(session.peer, resource, 1);
        self.sessions.let_go(s);
    }

    pub(crate) fn remove_export(&mut self, id: ExportId) {
        let Some(export) = self.exports.get(id) else { return };
        let s = export.session();
        if !export.is_indexed() {
            H::forget_export_slot(&H::unpack(export.target()));
        }
        let target = self.exports.remove(id).expect("just found");
        if !self.followers.is_empty() {
            self.followers.remove(&id);
        }
        if self.watched.len() > 0
            && let Some(set) = H::gate_set(&H::unpack(&target))
        {
            self.watched.remove((self.sessions[s].peer, set), id, &mut self.accounts);
        }
        self.forget_following_export(s, id);
        self.remove_row(s, Resource::Exports);
    }
}
