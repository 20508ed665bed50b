//! Keeping, passing and watching references, promises and gates.

use grano_wire::{Error, ExportId, Lineage, Note, PublicKey, Result, Time, decode};

use crate::errors::link_ended;
use crate::gatekeeper::{Change, Named};
use crate::host::{Host, Promised};
use crate::ids::{HoldId, Import, LinkId, PeerId, SessionId, WatchId, WatchedSet};
use crate::link::errands::Redeem;
use crate::link::tray::Left;
use crate::node::endpoint::Endpoint;
use crate::steps::crossing::write_gates;
use crate::steps::giving::Place;

impl<H: Host> Endpoint<H> {
    /// A new handle to an import, unless that has been released.
    pub fn another_handle(&mut self, import: Import) -> Option<H::Cap> {
        self.on(import.session.link, |link| link.another_handle(import))?
    }

    /// One handle from [`Host::import`] has been dropped.
    pub fn drop_import(&mut self, import: Import) {
        if self.is_anothers(import.session.link) {
            return self.leave_step(import.session.link, Left::DropImport(import));
        }
        self.on(import.session.link, |link| link.drop_import(import));
    }

    /// The note that an import came with.
    pub fn note_of(&mut self, import: Import) -> Option<Note> {
        self.on(import.session.link, |link| link.note_of(import))?
    }

    /// The guards in this node's own note on `import`. Their makers are asked about them meanwhile.
    pub fn noted_guards(&mut self, import: Import, run: &[u8]) -> Result<Named<H::Gate>> {
        self.on(import.session.link, |link| link.noted_guards(import, run)).ok_or_else(link_ended)?
    }

    /// Hands an import to a peer on this node, so that it uses that peer's session and outlives the giver. `cap`
    /// is a handle to it. It fails if its session has ended, which its holder may not be told before the fence.
    pub fn hand_over(
        &mut self,
        import: Import,
        cap: &H::Cap,
        change: Option<Change<H::Gate>>,
        guards: Named<H::Gate>,
        to: PeerId,
    ) -> Result<H::Cap> {
        self.on(import.session.link, |link| link.hand_over(import, cap, change, guards, to))
            .ok_or_else(link_ended)?
    }

    /// A signed certificate for anyone, as the body of a redemption, with where to present it. For testing
    /// that a host refuses what no honest program sends.
    pub fn sign_certificate(&mut self, import: Import, recipient: PublicKey) -> Result<Vec<u8>> {
        self.on(import.session.link, |link| link.sign_certificate(import, recipient))
            .ok_or_else(link_ended)?
    }

    /// Says that an exported promise has a higher label.
    pub fn relabel(&mut self, link: LinkId, promise: ExportId, label: u64) {
        self.on(link.key, |link| link.relabel(promise, label));
    }

    /// Tells the other side that an exported promise will never settle.
    pub fn break_promise(&mut self, link: LinkId, promise: ExportId, error: Error) {
        self.on(link.key, |link| link.break_promise(promise, error));
    }

    /// Tells the other side what an exported promise has settled on.
    pub fn resolve(&mut self, link: LinkId, promise: ExportId) {
        self.on(link.key, |link| link.resolve(promise));
    }

    /// Puts `tombstone` wherever the session leads to `cap`, and tells the holder. A later sending of `cap` is a new
    /// export. The messages that the host has been given already are for the host to refuse.
    pub fn cut_export(&mut self, session: SessionId, cap: &H::Cap, path: u64, tombstone: &H::Cap) {
        self.on(session.link, |link| link.cut_export(session, cap, path, tombstone));
    }

    /// Breaks one session, and leaves its link alone.
    pub fn break_session(&mut self, session: SessionId, why: &str) {
        self.on(session.link, |link| link.break_session(session, why));
    }

    /// Keeps what a watcher has heard for as long as the import lasts.
    pub fn note_import_failure(&mut self, import: Import, error: Error) {
        self.on(import.session.link, |link| link.note_import_failure(import, error));
    }

    /// What was kept that way.
    pub fn import_failure(&mut self, import: Import) -> Option<Error> {
        self.on(import.session.link, |link| link.import_failure(import))?
    }

    /// The imports for which that may find something.
    pub fn broken_imports(&self) -> crate::BrokenImports {
        self.node.broken_imports.clone()
    }

    /// The watcher has lost interest.
    pub fn unwatch(&mut self, watch: WatchId) {
        self.on(watch.0.key, |link| link.unwatch(watch));
    }

    /// A gate of a watched set has closed.
    pub fn gone(&mut self, set: WatchedSet, error: Error) {
        self.on(set.0.key, |link| link.gone(set, error));
    }

    /// Nothing more can start through a held gate.
    pub fn unhold(&mut self, hold: HoldId) {
        self.on(hold.0.key, |link| link.unhold(hold));
    }

    /// Tells the holder that the gate is open, until it `expires`.
    ///
    /// The holder's clock may run slow, so it is told of a time a little too soon. Repeat this as that nears.
    pub fn open_loan(&mut self, loan: HoldId, expires: Time, voucher: &[u8], lineage: Lineage) {
        self.on(loan.0.key, |link| link.open_loan(loan, expires, voucher, lineage));
    }

    /// Tells the holder that the gate has closed. The loan is dropped when it answers, or else after a term.
    pub fn close_loan(&mut self, loan: HoldId, gate: H::Gate, why: Error) {
        self.on(loan.0.key, |link| link.close_loan(loan, gate, why));
    }

    /// Completes `watcher` with an error when the import breaks. It does not keep the import.
    pub fn watch(&mut self, import: Import, watcher: H::Caller) -> Option<WatchId> {
        self.on_with(import.session.link, watcher, |link, watcher| link.watch(import, watcher))
            .unwrap_or_else(|watcher| {
                self.host.complete(watcher, Err(link_ended()), None);
                None
            })
    }

    /// Guards, as a [note](grano_wire::Note) has them. This node may have stopped holding them when it
    /// comes back.
    pub fn note_guards(&self, guards: &Named<H::Gate>) -> Vec<u8> {
        let mut run = Vec::new();
        write_gates(&self.node, guards, None, &mut run);
        run
    }

    /// Presents what [`Self::sign_certificate`] made, as `holder`, whoever it names.
    pub fn present_certificate(&mut self, holder: PeerId, bytes: &[u8]) -> Result<H::Cap> {
        let ((node, hints, host), redemption): (Place<'_>, _) = decode(bytes)?;
        if node == self.node.key {
            // No refusal, since nobody has judged it. A real hand-off to the host's node needs no certificate.
            return Err(Error::failed("the certificate's host is on this node"));
        }
        let ((cap, resolver), hints) =
            (self.host.promise(Promised::Gift { note: None, is_shut: false }), hints.to_owned());
        let gift = Redeem {
            node,
            hints,
            host,
            beacon: None,
            redemption,
            holder,
            giver: None,
            resolver,
            promise: Some(cap.clone()),
        };
        self.present(Box::new(gift)).map(|()| cap)
    }
}
