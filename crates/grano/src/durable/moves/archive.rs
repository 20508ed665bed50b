//! One tenant's backup: what a move would send, in a file.
//!
//! After its header come pieces. Each has its length, a hash of it and all before it, and its bytes.

use std::iter::once;

use bytes::{Buf, BytesMut};
use grano_ledger::FORMAT_VERSION;
use grano_vat::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::copying::next_page;
use super::neighbours::Mentions;
use super::{Offer, Page, Tail};
use crate::Peer;
use crate::durable::leadership::group::Tenant;
use crate::durable::ledger_error;
use crate::durable::records::{self, from_bytes, to_bytes};

/// The first format that had such backups. Its end has no closing.
const FIRST_FORMAT: u32 = 5;
const PREFIX: usize = size_of::<u32>() + blake3::OUT_LEN;
const LARGEST_PIECE: usize = 2 * grano_ledger::MAX_BATCH;

/// It has the records' format, since an earlier program would drop what it does not know, such as a grant's roles.
fn header(format: u32) -> Vec<u8> {
    [&b"grano tenant"[..], &format.to_be_bytes()].concat()
}

#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    Head(Offer),
    Page(Page),
    End(Box<Tail>),
}

/// The parts of one peer's [backup](Peer::begin_backup), for a [`BackupFile`](crate::BackupFile). Each blocks while it
/// is read.
pub struct PeerBackup(Box<dyn Iterator<Item = Result<Vec<u8>>> + Send>);

impl Iterator for PeerBackup {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        // No end follows a failure, so what was given so far can never be restored.
        Some(self.0.next()?.inspect_err(|_| self.0 = Box::new(std::iter::empty())))
    }
}

impl Peer {
    /// This peer's key and all that it has saved, as of one instant. It is served meanwhile.
    ///
    /// [`Node::restore_peer`](crate::Node::restore_peer) takes it back.
    pub async fn begin_backup(&self) -> Result<PeerBackup> {
        let tenant = Tenant::of(self)?;
        let (services, term) = (tenant.group.services.clone(), tenant.group.serving().await?);
        let beginning = async move {
            let own = tenant.term_in(&term)?;
            let records =
                term.leadership.snapshot(records::belongings(&tenant.key).into()).map_err(ledger_error)?;
            let mut records = records
                .map(|it| it.map(|(key, value)| (key.into(), Some(value.into()))).map_err(ledger_error))
                .peekable();
            // After the snapshot, so that it is decided if any of those grants was reopened.
            let closing = own.closing_of(tenant.key)?;
            let mut mentions = Mentions::new(tenant.space);
            mentions.look_for_neighbours(&term)?;
            let (head, offer) = (Offer::of(&tenant, &term).await?, Offer::of(&tenant, &term).await?);
            // If it had gone, some of its records could have been swept.
            own.settle().await.and(tenant.peer())?;
            let mut offer = Some(offer);
            let rest = std::iter::from_fn(move || match next_page(&mut records, &mut mentions) {
                Ok(page) if page.is_empty() => offer.take().map(|offer| {
                    let neighbours = mentions.whereabouts(&tenant, &term)?;
                    Ok(Piece::End(Box::new(Tail::new(offer, &tenant.secret, closing, neighbours))))
                }),
                page => Some(page.map(Piece::Page)),
            });
            let mut hasher = blake3::Hasher::new();
            let pieces = once(Ok(Piece::Head(head))).chain(rest).map(move |piece| {
                let bytes = to_bytes(&piece?);
                let hash = hasher.update(&bytes).finalize();
                Ok([&(bytes.len() as u32).to_be_bytes()[..], hash.as_bytes(), &bytes].concat())
            });
            Ok(PeerBackup(Box::new(once(Ok(header(FORMAT_VERSION))).chain(pieces))))
        };
        services.finish(beginning).await
    }
}

/// Reads pieces from bytes that come in parts of any size.
#[derive(Default)]
pub(super) struct Reader {
    pub unread: BytesMut,
    has_header: bool,
    hasher: blake3::Hasher,
}

pub(super) fn damaged() -> Error {
    Error::new(
        ErrorKind::Invalid,
        "this is no backup of one peer, or it is damaged, cut short or of a later release",
    )
}

impl Reader {
    /// `None` until more bytes have come.
    pub fn next_piece(&mut self) -> Result<Option<Piece>> {
        if self.unread.len() < PREFIX {
            return Ok(None);
        } else if !std::mem::replace(&mut self.has_header, true) {
            let found = self.unread.split_to(header(FORMAT_VERSION).len());
            return if (FIRST_FORMAT..=FORMAT_VERSION).any(|format| found == header(format)) {
                self.next_piece()
            } else {
                Err(damaged())
            };
        }
        let length = Some((&self.unread[..]).get_u32() as usize)
            .filter(|&it| it <= LARGEST_PIECE)
            .ok_or_else(damaged)?;
        if self.unread.len() < PREFIX + length {
            return Ok(None);
        }
        let (prefix, bytes) = (self.unread.split_to(PREFIX), self.unread.split_to(length));
        let is_sound = prefix.ends_with(self.hasher.update(&bytes).finalize().as_bytes());
        if is_sound { from_bytes(&bytes).map(Some) } else { Err(damaged()) }
    }
}
