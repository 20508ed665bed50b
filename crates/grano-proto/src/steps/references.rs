//! References as they cross a link, in each direction. This is where exports and imports are counted.

use grano_wire::{
    Barrier, Content, Descriptor, Error, ExportId, Frame, KeptNote, MAX_BATCH, MAX_NOTED_BYTES,
    MAX_REFERENCES, Malformed, Marks, Note, ObjectId, Payload, Record, Result, Time, Tree, buffer, put,
};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::gatekeeper::{Change, Named};
use crate::host::{Described, Hand, Host};
use crate::ids::{Import, Lane};
use crate::link::lanes::Waiter;
use crate::rules::{Rule, mark};

/// The most that one frame's descriptors and certificates take. Hints and gates are of others' choosing.
const MAX_DESCRIBED: usize = MAX_BATCH / 2;

/// Descriptors for the frame that is written next.
pub(crate) struct Written<H: Host> {
    pub bytes: Vec<u8>,
    /// The size of their certificates.
    pub certified: usize,
    pub is_ordered: bool,
    /// The last one that was an export in the frame's own session.
    pub own_export: Option<(H::Cap, ObjectId)>,
}

impl<H: Host> Written<H> {
    pub fn is_hand_off(&self) -> bool {
        self.certified > 0
    }
}

/// An import, how its gates are to change, and the guards that its recipient inherits.
type Passed<G> = (Import, Option<Change<G>>, Named<G>);

/// The waiting messages that a reference must not overtake.
#[derive(Clone, Copy)]
pub(crate) enum Behind {
    /// Those that were sent before the message with this number, which carries it.
    Message(u64),
    All,
    /// It has waited for its turn already.
    Nothing,
}

/// The batch that a frame came in.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub link: u32,
    pub batch: u64,
    pub stamp: Time,
    pub echo: Time,
    pub certificates: &'a Tree<'a>,
    pub signature: &'a Option<[u8; 64]>,
    /// Who gets the objects of this node's that the frame passes back.
    pub recipient: Hand,
}

/// Sending.
impl<H: Host> Endpoint<H> {
    /// Checks the quotas that sending these references would use. Describing them later cannot fail.
    #[inline(always)]
    pub(crate) fn admit_references(&mut self, s: u32, payload: &Payload<H::Cap>) -> Result<()> {
        if payload.caps.is_empty() { Ok(()) } else { self.admit_each_reference(s, payload) }
    }

    fn admit_each_reference(&mut self, s: u32, payload: &Payload<H::Cap>) -> Result<()> {
        let session = &self.sessions[s];
        for cap in &payload.caps {
            let (cap, host, path) = match self.host.describe(cap, &session.shared) {
                Described::Object { cap, host, path, .. } => (cap, host, path),
                Described::Promise { cap, path, .. } => (cap, session.peer, path),
                Described::Import(import, outward, guards) => {
                    let Some(giver) = self.live_session(import.session) else { continue };
                    if self.sessions[giver].link != session.link {
                        self.accounts.admit(self.sessions[giver].peer, Resource::Certificates, 0)?;
                    }
                    if !guards.is_empty() {
                        self.admit_crossings(s, guards.len() * payload.caps.len())?;
                    }
                    if let Some(outward) = outward {
                        self.admit_crossings(giver, outward.gates.len() * payload.caps.len())?;
                    }
                    continue;
                }
                Described::Broken(_) => continue,
            };
            let held = session.exports as usize;
            let admitted = match self.config.quotas.exports_per_session {
                quota if held < quota => self.accounts.admit_many(
                    host,
                    Resource::Exports,
                    payload.caps.len(),
                    Resource::Exports.bytes(held),
                ),
                quota => {
                    Err(Error::overloaded(format_args!("the other peer holds its quota of {quota} exports")))
                }
            };
            admitted.or_else(|error| self.find_export(s, path, &cap).map(drop).ok_or(error))?;
        }
        Ok(())
    }

    /// Describes the references of a frame.
    #[inline(always)]
    pub(crate) fn describe(&mut self, s: u32, caps: &[H::Cap], behind: Behind) -> Written<H> {
        let mut out = Written { bytes: Vec::new(), certified: 0, is_ordered: false, own_export: None };
        if !caps.is_empty() {
            self.describe_each(s, caps, behind, &mut out);
        }
        out
    }

    fn describe_each(&mut self, s: u32, caps: &[H::Cap], behind: Behind, out: &mut Written<H>) {
        out.bytes = buffer(96 * caps.len());
        self.links[self.sessions[s].link].log.weigh(caps.len());
        for cap in caps {
            if let Err(error) = self.describe_one(s, cap, behind, out) {
                put(&Descriptor::Broken((&error.for_unsent()).into()), &mut out.bytes);
            }
        }
    }

    fn describe_one(&mut self, s: u32, cap: &H::Cap, behind: Behind, out: &mut Written<H>) -> Result<()> {
        let l = self.sessions[s].link;
        if out.bytes.len() + out.certified > MAX_DESCRIBED {
            return Err(Error::overloaded("the references of one message take too much room"));
        }
        match self.host.describe(cap, &self.sessions[s].shared) {
            Described::Object { cap, host, object, path, note } => {
                let holder = if host == self.sessions[s].peer {
                    out.own_export = Some((cap.clone(), object));
                    s
                } else {
                    self.session_with(l, host, *self.links[l].names.key(self.sessions[s].parties.remote))?
                };
                self.host.handed(
                    host,
                    object,
                    [Hand::ThisNode, Hand::Session(self.session_id(holder))],
                    false,
                );
                let (export, _) = self.export(holder, path, cap);
                let (session, follows_break) = self.pair(holder);
                out.is_ordered |= follows_break;
                Descriptor::SenderHosted { session, export, object, note }.put(&mut out.bytes);
            }
            Described::Import(import, outward, guards) => {
                return self.describe_import(s, cap, (import, outward.map(Change::Out), guards), behind, out);
            }
            Described::Promise { cap, path } => {
                mark("a promise was exported");
                let (promise, is_new) = self.export(s, path, cap.clone());
                if is_new {
                    let watcher =
                        self.host.follow(&cap, false, &self.sessions[s].shared, (self.link_id(l), promise));
                    self.links[l].followers.insert(promise, watcher);
                }
                put(&Descriptor::SenderPromise { promise }, &mut out.bytes);
            }
            Described::Broken(error) => return Err(error),
        }
        Ok(())
    }

    fn describe_import(
        &mut self,
        s: u32,
        cap: &H::Cap,
        (import, change, guards): Passed<H::Gate>,
        behind: Behind,
        out: &mut Written<H>,
    ) -> Result<()> {
        let (l, lane) = (self.sessions[s].link, self.lane_of(import)?);
        let host_link = self.sessions[lane.session].link;
        let number = match behind {
            // Each link numbers its own messages.
            Behind::Message(number) if host_link == l => number,
            Behind::Message(_) | Behind::All => u64::MAX,
            Behind::Nothing => 0,
        };
        if self.queue(lane).is_some_and(|queue| queue.has_before(number)) && Rule::PassInTurn.holds() {
            // A barrier cannot name messages that have no batch yet.
            mark("a reference waited behind its giver's messages");
            let (promise, _) = self.links[l].exports.insert(s, None, H::pack(cap.clone()));
            self.add_row(s, Resource::Exports);
            let link = self.link_id(l);
            self.pass_in_turn(lane, Waiter::Pass { link, promise });
            put(&Descriptor::SenderPromise { promise }, &mut out.bytes);
            return Ok(());
        }
        let (mut gates, note) = (Vec::new(), self.note_after(import, change.as_ref()));
        let crossing = self.write_crossing(lane.session, change.as_ref(), &mut gates);
        if host_link == l {
            let barrier = self.barrier(lane);
            let log = &self.links[l].log;
            let (after, is_ordered) = log.follow(barrier.after, log.open_number());
            out.is_ordered |= is_ordered;
            let barrier = Barrier { after, ..barrier };
            self.links[l].log.note_use(import.export);
            put(&Descriptor::ReceiverHosted { export: import.export, barrier, crossing }, &mut out.bytes);
        } else {
            let recipient = *self.links[l].names.key(self.sessions[s].parties.remote);
            let certificate = self.certify(import, recipient, crossing)?;
            let certificate = certificate.encode();
            out.certified += certificate.len();
            let certificate = self.links[l].log.add_certificate(&certificate);
            let mut named = Vec::new();
            if !guards.is_empty() {
                self.name_gates(s, &guards, &mut named);
            }
            let (link, marks) = (&self.links[host_link], Marks::new(note, &named));
            let (node, host) = (link.remote, *link.names.key(self.sessions[lane.session].parties.remote));
            let (hints, beacon) = (&link.hints, self.beacon_of(host_link));
            Descriptor::ThirdPartyHosted { certificate, node, hints, host, marks, beacon }
                .put(&mut out.bytes);
        }
        Ok(())
    }

    /// The note that an import came with.
    pub fn note_of(&self, import: Import) -> Option<Note> {
        let notes = &self.links[self.sessions[self.sessions.find(import.session.0)?].link].notes;
        if notes.is_empty() { None } else { notes.get(&import.export).map(|(note, _)| note.note()) }
    }

    /// The note that its recipient should expect.
    pub(crate) fn note_after(&self, import: Import, change: Option<&Change<H::Gate>>) -> Option<Note> {
        match change {
            None => self.note_of(import),
            Some(Change::Out(outward)) => outward.note.clone(),
            Some(Change::Back) => None,
        }
        .map(|note| note.advice())
    }

    /// The lane of an import that can be passed on.
    pub(crate) fn lane_of(&self, import: Import) -> Result<Lane> {
        let s = self.sessions.find(import.session.0);
        let s = s.ok_or_else(|| Error::not_delivered("the link to that node has ended"))?;
        let ending = self.links[self.sessions[s].link].ending.as_ref().map(|ending| &ending.error);
        self.sessions[s]
            .failure()
            .or(ending)
            .cloned()
            .map_or(Ok(Lane { session: s, object: import.object }), Err)
    }

    pub(crate) fn find_export(&self, s: u32, path: u64, cap: &H::Cap) -> Option<ExportId> {
        let (exports, is_same) =
            (&self.links[self.sessions[s].link].exports, |old: &H::Packed| H::is_same(&H::unpack(old), cap));
        let remembered = H::export_slot(cap).flatten().and_then(|slot| exports.find_at(slot, s, is_same));
        remembered.or_else(|| exports.find(s, path, is_same))
    }

    /// Counts one more sending. Also returns whether that made a row.
    fn export(&mut self, s: u32, path: u64, cap: H::Cap) -> (ExportId, bool) {
        let known = self.find_export(s, path, &cap);
        let exports = &mut self.links[self.sessions[s].link].exports;
        if let Some(export) = known {
            return (exports.resend(export), false);
        }
        let remembers = H::export_slot(&cap) == Some(None);
        let (export, slot) = exports.insert(s, (!remembers).then_some(path), H::pack(cap.clone()));
        if remembers {
            H::set_export_slot(&cap, Some(slot));
        }
        self.plan_burial(self.sessions[s].link, &cap);
        self.add_row(s, Resource::Exports);
        (export, true)
    }

    pub(crate) fn on_release(&mut self, l: u32, export: ExportId, count: u32) -> Result<(), Malformed> {
        // A promise's export ends with its Resolve, and a broken session's exports end by lingering.
        let exports = &mut self.links[l].exports;
        let is_live = exports.get(export).is_some_and(|row| self.sessions[row.session()].is_live());
        if is_live && exports.release(export, count)? {
            self.remove_export(l, export);
        }
        Ok(())
    }
}

/// Receiving.
impl<H: Host> Endpoint<H> {
    /// Whether the session's local peer has room for a message's references, and its body came whole.
    #[inline(always)]
    pub(crate) fn admit_content(&self, s: u32, content: &Content<'_>, is_whole: bool) -> Result<()> {
        let session = &self.sessions[s];
        if !is_whole {
            Err(Error::overloaded("the node's memory budget has no more room for large messages"))
        } else if content.references.is_empty() {
            Ok(())
        } else {
            self.accounts.admit(session.peer, Resource::Imports, session.received_bytes())
        }
    }

    /// Resolves a message's references for the local peer of session `s`.
    #[inline(always)]
    pub(crate) fn read(
        &mut self,
        context: &Context<'_>,
        s: u32,
        content: Content<'_>,
        bytes: Vec<u8>,
    ) -> Result<Payload<H::Cap>, Malformed> {
        let caps = if content.references.is_empty() {
            Vec::new()
        } else {
            self.read_each(context, s, content.references)?
        };
        Ok(Payload { bytes, caps })
    }

    fn read_each(
        &mut self,
        context: &Context<'_>,
        s: u32,
        mut references: &[u8],
    ) -> Result<Vec<H::Cap>, Malformed> {
        let mut caps = Vec::with_capacity(1);
        while !references.is_empty() {
            if caps.len() == MAX_REFERENCES {
                return Err(Malformed("too many references"));
            }
            caps.push(self.read_one(context, s, Descriptor::next(&mut references)?)?);
        }
        Ok(caps)
    }

    pub(crate) fn read_one(
        &mut self,
        context: &Context<'_>,
        s: u32,
        descriptor: Descriptor<'_>,
    ) -> Result<H::Cap, Malformed> {
        let l = context.link;
        Ok(match descriptor {
            Descriptor::SenderHosted { session, export, object, note } => {
                let link = &self.links[l];
                let (parties, own) = (link.names.parties(session)?, self.sessions[s].parties);
                if parties.local != own.local
                    || !link.names.is_vouched(parties.remote)
                    || export == ExportId::ROOT
                {
                    return Err(Malformed("an export to another peer, or from one that has not vouched"));
                }
                let holder = if parties == own {
                    Ok(s)
                } else if link.is_stale(parties) {
                    Err(Error::not_delivered("the session with the object's host has broken"))
                } else {
                    self.session_of(l, parties)
                };
                match holder {
                    Ok(holder) => {
                        note.map_or(Ok(()), |note| self.keep_note(holder, export, note))?;
                        self.import(holder, export, object)
                    }
                    Err(error) => {
                        self.write(l, &Frame::Release { export, count: 1 }, false, None);
                        H::broken(error)
                    }
                }
            }
            Descriptor::ReceiverHosted { barrier, .. } if barrier.after.batch() >= context.batch => {
                return Err(Malformed("a barrier that names a later batch"));
            }
            Descriptor::ReceiverHosted { export, barrier, crossing } => {
                self.come_home(s, export, barrier, crossing, context.recipient).unwrap_or_else(H::broken)
            }
            Descriptor::ThirdPartyHosted { certificate, node, hints, host, marks, beacon } => {
                self.receive_gift(context, s, certificate as usize, (node, hints, host), beacon, marks)?
            }
            Descriptor::SenderPromise { promise } => self.import_promise(s, promise)?,
            Descriptor::Broken(fault) => H::broken(fault.into()),
        })
    }

    fn keep_note(&mut self, s: u32, export: ExportId, note: Note) -> Result<(), Malformed> {
        let (session, bytes) = (&self.sessions[s], note.inherited.len());
        if bytes > MAX_NOTED_BYTES {
            return Err(Malformed("a note that no giver would write"));
        }
        let link = &mut self.links[session.link];
        let host = *link.names.key(session.parties.remote);
        let charge = (bytes > 0).then(|| link.gates.tabs.of(host).charge(bytes));
        link.notes.insert(export, (KeptNote::new(note), charge));
        Ok(())
    }

    /// Gives back what was counted for a frame that goes unread. Nothing is redeemed.
    pub(crate) fn discard(&mut self, l: u32, references: &[u8]) -> Result<(), Malformed> {
        for descriptor in Descriptor::each(references) {
            if let Descriptor::SenderHosted { export, .. }
            | Descriptor::SenderPromise { promise: export, .. } = descriptor?
            {
                mark("an unread export was released");
                self.write(l, &Frame::Release { export, count: 1 }, false, None);
            }
        }
        Ok(())
    }

    /// A new handle, for an export that has just been sent or for a root.
    pub(crate) fn import(&mut self, s: u32, export: ExportId, object: ObjectId) -> H::Cap {
        let session = &self.sessions[s];
        let sendings = u32::from(export != ExportId::ROOT);
        if self.links[session.link].imports.receive(s, session.holder, (export, object), sendings).1 {
            self.add_row(s, Resource::Imports);
        }
        let import = Import { session: self.session_id(s), export, object };
        self.host.import(&self.sessions[s].shared, import)
    }

    pub(crate) fn import_row(&self, s: u32, import: Import) -> Option<u32> {
        let session = &self.sessions[s];
        self.links[session.link].imports.find(s, session.holder, import.export, import.object)
    }

    /// A new handle to an import, unless that has been released.
    pub fn another_handle(&mut self, import: Import) -> Option<H::Cap> {
        let s = self.sessions.find(import.session.0)?;
        let row = self.import_row(s, import)?;
        self.links[self.sessions[s].link].imports.add_handle(row);
        Some(self.host.import(&self.sessions[s].shared, import))
    }

    /// One handle from [`Host::import`] has been dropped.
    pub fn drop_import(&mut self, import: Import) {
        let Some(s) = self.sessions.find(import.session.0) else { return };
        if let Some(row) = self.import_row(s, import) {
            self.links[self.sessions[s].link].imports.drop_handle(row);
        }
    }
}
