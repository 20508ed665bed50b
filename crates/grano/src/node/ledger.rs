//! What a program can ask of a node's ledger: its named peers, its keepers and its backups.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use grano_vat::{Contact, Error, PublicKey, Result};

use super::{Node, Transport, scout};
use crate::Peer;
use crate::durable::{Backup, Channel, LedgerStatus, LoadCheck, PeerEvents};

impl Node {
    /// The peer of this name, which is created on first use and has the same key ever after.
    ///
    /// A node with keepers can answer only once they are up. This waits up to 30 s for them.
    /// So that no namesake takes a peer's place, it fails for one that has [moved](Self::moved_to), and for one that
    /// this node is serving as a keeper. [`hosted_peers`](Self::hosted_peers) has those.
    pub async fn peer(&self, name: &str) -> Result<Peer> {
        self.durable().peer(name).await
    }

    /// Finds the peer of this name anywhere in the [fleet](crate::NodeBuilder::fleet), or adds it at a node with room.
    ///
    /// It never makes a second peer of one name, however often it is called, and on however many nodes at once. It asks
    /// every ledger, so a node may be down only if a keeper serves for it. [`peer`](Self::peer) asks none.
    ///
    /// # Errors
    ///
    /// After 15 s it names the ledger that has not answered. Whatever the error, it is safe to call again.
    pub async fn add_to_fleet(&self, name: &str) -> Result<crate::Placement> {
        self.durable().add_to_fleet(name).await
    }

    /// The peer of this name, if there is one.
    pub async fn find_peer(&self, name: &str) -> Result<Option<Peer>> {
        self.durable().find_peer(name).await
    }

    /// This node's own peers, in order of name.
    pub async fn peers(&self) -> Result<Vec<Peer>> {
        self.durable().peers().await
    }

    /// Removes a peer for good, with its key, tickets and saved objects, and breaks every
    /// reference to it. Returns whether there was one.
    ///
    /// If a keeper has just served the peer, this waits up to 10 s until that must have stopped. It waits up to 18.4 s
    /// for a silent keeper that may still be delivering what the peer had sent. While a keeper serves the peer, this asks that keeper.
    ///
    /// # Errors
    ///
    /// It first waits up to 12 s for the peer's [posts](crate::Post) to be delivered, and is `Refused` if any is left.
    /// Only the alarms that an object has set for itself, and that are not due, end with it.
    pub async fn remove_peer(&self, name: &str) -> Result<bool> {
        Ok(self.durable().remove_peer(name, crate::durable::Removal::UnlessPostsWait).await?.is_some())
    }

    /// Like [`remove_peer`](Self::remove_peer), but drops the posts that are left. Returns how many, if there was such a peer.
    pub async fn remove_peer_dropping_posts(&self, name: &str) -> Result<Option<u64>> {
        self.durable().remove_peer(name, crate::durable::Removal::DroppingPosts).await
    }

    /// Like [`remove_peer_dropping_posts`](Self::remove_peer_dropping_posts), for a peer that is about to be
    /// [restored](Self::restore_peer). Until then it is only unreachable, so that no other peer's ticket, saved reference
    /// or post ends. Its name stays taken, unless it is removed after all.
    pub async fn withdraw_peer(&self, name: &str) -> Result<Option<u64>> {
        self.durable().remove_peer(name, crate::durable::Removal::ForRestore).await
    }

    /// Makes another node of the [fleet](crate::NodeBuilder::fleet) the home of a peer that this one serves.
    ///
    /// Its key, grants, saved objects, saved references and posts go with it, and its tickets follow. It is served
    /// here while they are copied. Then its live references break, as in a restart, and this handle is of no more use.
    ///
    /// # Errors
    ///
    /// After [`OutcomeUnknown`](crate::ErrorKind::OutcomeUnknown) the two nodes finish the move or undo it by
    /// themselves. After any other error the peer is still here, and has lost nothing.
    pub async fn move_peer(&self, peer: &Peer, to: PublicKey) -> Result<()> {
        self.durable().move_peer(peer, to).await
    }

    /// The node that the peer of this name has [moved](Self::move_peer) to from here. It may have moved on since.
    pub async fn moved_to(&self, name: &str) -> Result<Option<PublicKey>> {
        self.durable().moved_to(name).await
    }

    /// Serves an [arriving](LedgerStatus::arriving) peer without the word of the node that it was leaving. Returns
    /// whether there was one.
    ///
    /// Use it only if that node's ledger is lost for good. The peer may have revoked grants there since, so they are
    /// all closed until they are [reopened](Peer::reopen_all).
    ///
    /// It fails if a node of the fleet says that it has the peer. If the peer has moved there, the copy here is dropped.
    /// So it is if the peer has since been removed, unless a restore came between, which may have left this copy the newer.
    pub async fn force_arrival(&self, name: &str) -> Result<bool> {
        self.durable().force_arrival(name).await
    }

    /// Tells of named peers coming to this node and leaving it, starting with those that are here.
    ///
    /// They include the peers that this node takes over as a keeper. Use it to start and stop
    /// whatever work goes with a peer.
    pub fn peer_events(&self) -> PeerEvents {
        self.durable().peer_events()
    }

    /// This node's own ledger, and then each one that it keeps.
    pub fn ledger_status(&self) -> Vec<LedgerStatus> {
        self.durable().ledger_status()
    }

    /// Waits until the ledger has stopped and only a restart can help, as after a write to a full disk.
    ///
    /// The node then serves no ticket and keeps nobody's ledger, so a program under a supervisor should exit.
    pub async fn ledger_failure(&self) -> Error {
        self.durable().ledger_failure().await
    }

    /// The named peers that are here right now, taken-over ones included. This never waits.
    pub fn hosted_peers(&self) -> Vec<Peer> {
        self.durable().hosted_peers()
    }

    /// Hands every ledger that this node serves to another member, and serves none until
    /// [`undrain`](Self::undrain). Tickets go on working there. References opened here break.
    ///
    /// A node that has peers of its own and no keepers refuses, and moves nothing.
    ///
    /// It first finishes the one-way messages that the node has accepted. If a tenant is still behind after the
    /// [grace](crate::NodeBuilder::grace), it gives up, loses nothing, and names that tenant.
    pub async fn drain(&self) -> Result<()> {
        self.durable().drain().await
    }

    /// Takes this node's peers back after a [`drain`](Self::drain).
    pub fn undrain(&self) {
        self.durable().undrain();
    }

    /// Moves this node's ledger off one keeper, dead or alive, and onto a running node of its fleet, or one that names
    /// this one in [`keeps_for`](crate::NodeBuilder::keeps_for). That node must answer at the address in `new`.
    pub async fn replace_keeper(&self, old: PublicKey, new: Contact) -> Result<()> {
        if matches!(self.0.transport, Transport::Sockets(_)) {
            self.durable().spawn(scout::check_address(new.clone())).await?;
        }
        self.durable().replace_keeper(old, new).await
    }

    /// Replaces the node's [fleet](crate::NodeBuilder::fleet), as when a node has joined it.
    pub fn set_fleet(&self, fleet: crate::Fleet) {
        self.durable().set_fleet(fleet);
    }

    /// The node's fleet, with the addresses that it knows its nodes to have now.
    pub fn fleet(&self) -> crate::Fleet {
        self.durable().fleet()
    }

    /// Adds a node to the fleet of every node in this one's. Returns those that have yet to take the change, and why.
    ///
    /// Those take it by themselves, within seconds of being able to. When the new node starts, it asks its keepers to keep for it.
    pub async fn add_node(&self, node: Contact) -> Result<Vec<(PublicKey, Error)>> {
        self.durable().add_node(node).await
    }

    /// Has `answer` reply to what the nodes of the fleet [ask](Self::ask_node) this one. No other node can ask.
    ///
    /// It runs on tokio's threads, to its end even if the asker gives up. It replaces any earlier one, and is dropped
    /// when the node stops.
    pub fn answer_fleet<F>(&self, answer: impl Fn(Vec<u8>) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Vec<u8>>> + Send + 'static,
    {
        self.durable().answer_fleet(Channel::Program, Arc::new(move |question| Box::pin(answer(question))));
    }

    /// Asks the program of a node of the fleet, which may be this one, and waits that long for its [answer](Self::answer_fleet).
    ///
    /// This needs no ticket and no ledger, so it works on a node that cannot serve its tenants.
    pub async fn ask_node(&self, node: PublicKey, question: Vec<u8>, patience: Duration) -> Result<Vec<u8>> {
        self.durable().ask_node(Channel::Program, node, question, patience).await
    }

    /// Has `keeper` agree to keep for a node that was [added](Self::add_node) and has yet to start, so that it does not
    /// retire meanwhile.
    pub async fn engage_keeper(&self, keeper: Contact, home: Contact) -> Result<()> {
        self.durable().engage_keeper(keeper, home).await
    }

    /// Retires a node for good: this one, or a lost one whose ledger this one serves as its keeper.
    ///
    /// Other nodes take its place as a keeper, and its peers [move](Self::move_peer) to `heirs`, or with none to the
    /// whole fleet in turn. Then it is taken out of every node's fleet. Returns the nodes that have yet to take that
    /// change, and why. They catch up by themselves. After an error, call it again.
    pub async fn retire_node(&self, node: PublicKey, heirs: &[PublicKey]) -> Result<Vec<(PublicKey, Error)>> {
        self.durable().retire_node(node, heirs).await
    }

    /// Makes the ledger of `home` go on without the members that do not answer.
    ///
    /// They may have held revocations that this node lacks, in which case every grant is closed
    /// until [`reopen_grants`](Self::reopen_grants). Use it only if they are gone for good. It is refused if a node of
    /// the fleet serves that ledger, and this copy is too old to know that node.
    ///
    /// A ledger that closes its grants then asks the fleet which of its peers have moved, and goes on without those
    /// members. If its status says that it waits for other nodes, forcing it again goes on without those too. A peer
    /// that had moved to any of them then has two homes.
    ///
    /// If this node's status says that its records and another member's are of different histories, this
    /// sets its own aside, as a backup in the data folder, and takes the others'.
    pub async fn force_ledger(&self, home: PublicKey) -> Result<()> {
        self.durable().force_ledger(home).await
    }

    /// [Reopens](Peer::reopen) every grant of this node's peers that the latest restore closed, and returns how many.
    ///
    /// That includes any that was revoked after the backup was made, so revoke those again first.
    ///
    /// A peer that was restored by itself, or has moved here since this node's restore, is left out once it has minted
    /// or reopened a grant. Use [`Peer::reopen_all`] for that.
    pub async fn reopen_grants(&self) -> Result<usize> {
        self.durable().reopen_grants().await
    }

    /// The saved objects that this node serves and cannot load, as after a bad upgrade. This never waits.
    ///
    /// When a node begins to serve a ledger it loads each saved object once, in the background, and logs
    /// those that fail. It takes every peer and type in turn, so a fault that is common shows at once.
    pub fn load_check(&self) -> LoadCheck {
        self.durable().load_check()
    }

    /// Whether a restore has closed all of this node's grants, and none of their peers has reopened or minted one since.
    pub fn are_grants_closed(&self) -> bool {
        self.durable().are_grants_closed()
    }

    /// Writes this running node's key and ledger to one file, which is as secret as they are.
    ///
    /// It holds all that was saved before the call, in this node's ledger and in those that it keeps.
    ///
    /// # Errors
    ///
    /// If the node cannot make sure of that within 5 s, because it is catching up or is cut off.
    pub async fn backup(&self, file: impl AsRef<Path>) -> Result<()> {
        self.durable().backup(file).await
    }

    /// Begins to bring one peer back from its [backup](Peer::begin_backup). Other peers go on as they are.
    ///
    /// Every node of the fleet must say that the peer has no home there. One that was removed comes back only
    /// on the node that removed it. If it still lives here, this makes every other check, and then says to
    /// [withdraw](Self::withdraw_peer) it.
    pub fn restore_peer(&self) -> crate::PeerRestore {
        self.durable().restore_peer()
    }

    /// A [backup](Self::backup) a part at a time, for sending elsewhere. It takes no room on this node's disk.
    pub async fn begin_backup(&self) -> Result<Backup> {
        self.durable().begin_backup().await
    }
}
