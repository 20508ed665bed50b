//! Restoring one tenant from its backup. It arrives as in a move, and the fleet's word that it has no home stands in
//! for a source's.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Result};

use super::archive::{Piece, Reader, damaged};
use super::arriving::{make_room, settle_in};
use super::{Attempt, Offer, Tail, take_page, traces};
use crate::Peer;
use crate::durable::group::Groups;
use crate::durable::term::LeaderTerm;
use crate::durable::{Durable, migration};

/// Takes a peer's [backup](Peer::begin_backup), from [`Node::restore_peer`](crate::Node::restore_peer).
pub struct PeerRestore {
    groups: Arc<Groups>,
    reader: Reader,
    /// A refusal is kept for the end, so that nobody removes a peer for the sake of a damaged file.
    copy: Option<Result<Unfinished>>,
    end: Option<Box<Tail>>,
}

struct Unfinished(Arc<LeaderTerm>, Attempt);

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.moves.give_up(self.1);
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
            match (piece, &self.copy) {
                (Piece::Head(offer), None) => self.copy = Some(self.begin(offer).await),
                (Piece::Page(page), Some(Ok(copy))) => take_page(&self.groups.own, copy.1, page).await?,
                (Piece::Page(_), Some(Err(_))) => {}
                (Piece::End(tail), Some(_)) => self.end = Some(tail),
                _ => return Err(damaged()),
            }
        }
        Ok(())
    }

    async fn begin(&self, mut offer: Offer) -> Result<Unfinished> {
        let (own, term) = (&self.groups.own, self.groups.own.serving().await?);
        ask_fleet(&self.groups, &offer).await?;
        offer.take_older_types(&own.services)?;
        Ok(Unfinished(term.clone(), make_room(own, &term, &offer, None).await?))
    }

    /// Serves the peer, with its grants closed until they are [reopened](Peer::reopen_all).
    pub async fn finish(self) -> Result<Peer> {
        let Self { groups, reader, copy, end } = self;
        let (copy, mut tail) = copy.zip(end).filter(|_| reader.unread.is_empty()).ok_or_else(damaged)?;
        let copy = copy
            .map_err(|why| Error::new(why.kind(), format!("the backup is sound, but {}", why.message())))?;
        let services = groups.own.services.clone();
        let finishing = async move {
            let (own, Unfinished(term, attempt)) = (&groups.own, &copy);
            // Again, now that any other restore of it would hear of this one.
            let moves = ask_fleet(&groups, &tail.offer).await?;
            let older = tail.offer.take_older_types(&own.services)?;
            (tail.arrival.moves, tail.arrival.ledgers_generation) =
                (tail.offer.moves.max(moves + 1), term.generation);
            tail.close(term);
            let peer = {
                let _locks =
                    (own.names.lock(tail.offer.name.clone()).await, term.moves.deciding.lock().await);
                let _not_retiring = term.may_add_peer()?;
                term.moves.while_coming(*attempt, || tail.offer.check_name(own, term))?;
                settle_in(own, term, *attempt, *tail).await?
            };
            for (kind, versions) in older {
                migration::take_older(own, term, &kind, versions).await?;
            }
            Ok(peer)
        };
        services.spawn(finishing).await
    }
}

/// Fails unless every ledger of the fleet says that the tenant has no home. Returns its highest count of moves.
async fn ask_fleet(groups: &Arc<Groups>, Offer { name, tenant, .. }: &Offer) -> Result<u64> {
    let services = &groups.own.services;
    let traces = traces::gather(groups, *tenant).await;
    for (home, trace) in &traces {
        let why = match trace {
            None => {
                return Err(Error::not_delivered(format_args!(
                    "node {home} has not said whether it has {name:?}"
                )));
            }
            Some(trace) if trace.is_home => "has its home there: remove it first, and restore it there",
            Some(_) if *home == services.key => continue,
            Some(trace) if trace.is_coming => "is arriving there",
            // Its word that the tenant is gone would be the last on a ticket.
            Some(trace) if trace.is_removed => "was removed there, so restore it there",
            Some(_) => continue,
        };
        return Err(Error::new(ErrorKind::Invalid, format!("node {home} says that {name:?} {why}")));
    }
    Ok(traces.iter().flat_map(|(_, trace)| trace).map(|trace| trace.moves).max().unwrap_or(0))
}
