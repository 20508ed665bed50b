//! Restoring one tenant from its backup. It arrives as in a move, and the fleet's word that it has no home stands in
//! for a source's.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Result};

use super::archive::{Piece, Reader, damaged};
use super::arriving::make_room;
use super::lines::moves_after_restore;
use super::rehearsal::Rehearsal;
use super::traces::{self, Trace, Traces};
use super::{Attempt, Offer, Tail, take_page};
use crate::Peer;
use crate::durable::Durable;
use crate::durable::disk::Margin;
use crate::durable::leadership::group::Groups;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::Space;

/// Takes a peer's [backup](Peer::begin_backup), from [`Node::restore_peer`](crate::Node::restore_peer).
pub struct PeerRestore {
    groups: Arc<Groups>,
    reader: Reader,
    /// A refusal is kept for the end, so that nobody removes a peer for the sake of a damaged file.
    copy: Option<Result<Unfinished>>,
    end: Option<Box<Tail>>,
}

struct Unfinished {
    term: Arc<LeaderTerm>,
    attempt: Attempt,
    rehearsal: Option<Rehearsal>,
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.term.moves.give_up(self.attempt);
        if self.rehearsal.is_some() {
            self.term.forget_memory(Space::of(&self.attempt.tenant));
        }
    }
}

impl Durable {
    pub fn restore_peer(&self) -> PeerRestore {
        PeerRestore { groups: self.groups.clone(), reader: Reader::default(), copy: None, end: None }
    }
}

impl PeerRestore {
    /// Takes the next bytes of the backup. After an error, begin again.
    pub async fn append(mut self, bytes: &[u8]) -> Result<Self> {
        self.reader.unread.extend_from_slice(bytes);
        let services = self.groups.own.services.clone();
        services.spawn(async move { self.take_pieces().await.map(|()| self) }).await
    }

    async fn take_pieces(&mut self) -> Result<()> {
        while let Some(piece) = self.reader.next_piece()? {
            match (piece, &mut self.copy) {
                (Piece::Head(offer), None) => self.copy = Some(self.begin(offer).await),
                (Piece::Page(mut page), Some(Ok(copy))) => {
                    if let Some(rehearsal) = &mut copy.rehearsal {
                        page = rehearsal.for_scratch(page, Space::of(&copy.attempt.tenant))?;
                    }
                    take_page(&self.groups.own, copy.attempt, page, Margin::Spare).await?;
                }
                (Piece::Page(_), Some(Err(_))) => {}
                (Piece::End(tail), Some(_)) => self.end = Some(tail),
                _ => return Err(damaged()),
            }
        }
        Ok(())
    }

    async fn begin(&self, mut offer: Offer) -> Result<Unfinished> {
        let (own, term) = (&self.groups.own, self.groups.own.serving().await?);
        let migrates = !offer.take_outdated(own, &term).await?.0.is_empty();
        let (offer, rehearsal) = match ask_fleet(&self.groups, &offer).await? {
            Home::Here => (offer.for_scratch(), Some(Rehearsal::new(Space::of(&offer.tenant), migrates))),
            Home::Nowhere(_) => (offer, None),
        };
        Ok(Unfinished { attempt: make_room(own, &term, &offer, None).await?, term, rehearsal })
    }

    /// Serves the peer, with its grants closed until they are [reopened](Peer::reopen_all).
    pub async fn finish(self) -> Result<Peer> {
        let Self { groups, reader, copy, end } = self;
        let (copy, mut tail) = copy.zip(end).filter(|_| reader.unread.is_empty()).ok_or_else(damaged)?;
        let copy = copy.map_err(though_sound)?;
        let services = groups.own.services.clone();
        let finishing = async move {
            let (own, Unfinished { term, attempt, rehearsal }) = (&groups.own, &copy);
            let outdated = tail.offer.take_outdated(own, term).await?;
            let tried = outdated.try_on(own, term, &attempt.tenant).await.map_err(though_sound)?;
            let _not_retiring = term.may_add_peer()?;
            // Again, now that any other restore of it would hear of this one.
            let (Home::Nowhere(traces), None) = (ask_fleet(&groups, &tail.offer).await?, rehearsal) else {
                let why = format!(
                    "{:?} has its home here: remove it first, with `--for-restore` (`Node::withdraw_peer`)",
                    tail.offer.name
                );
                return Err(though_sound(Error::new(ErrorKind::Invalid, why)));
            };
            traces::undo_removals(&groups, &tail.offer, &traces).await?;
            let moves = traces.values().map(|trace| trace.moves).max().unwrap_or(0);
            (tail.arrival.moves, tail.arrival.ledgers_generation) =
                (moves_after_restore(moves.max(tail.offer.moves)), term.generation);
            let _locks = (own.names.lock(tail.offer.name.clone()).await, term.moves.deciding.lock().await);
            term.moves.while_coming(*attempt, || tail.offer.check_name(own, term))?;
            tried.settle_in(own, term, *attempt, *tail).await
        };
        services.spawn(finishing).await
    }
}

fn though_sound(refusal: Error) -> Error {
    Error::new(refusal.kind(), format!("the backup is sound, but {}", refusal.message()))
}

enum Home {
    Here,
    Nowhere(Traces),
}

/// Fails unless every other ledger of the fleet says that the tenant has no home there.
async fn ask_fleet(groups: &Arc<Groups>, offer: &Offer) -> Result<Home> {
    let (traces, name) = (traces::gather(groups, offer, None).await?, &offer.name);
    for (home, trace) in &traces {
        let why = match trace {
            _ if *home == groups.own.home => continue,
            Trace { is_home: true, .. } => {
                "has its home there. Try this there, and if that says so, remove it first"
            }
            Trace { is_coming: true, .. } => "is arriving there",
            // Its word that the tenant is gone would be the last on a ticket.
            Trace { is_removed: true, .. } => "was removed there, so restore it there",
            _ => continue,
        };
        return Err(Error::new(ErrorKind::Invalid, format!("node {home} says that {name:?} {why}")));
    }
    Ok(match traces.get(&groups.own.home) {
        Some(Trace { is_home: true, .. }) => Home::Here,
        _ => Home::Nowhere(traces),
    })
}
