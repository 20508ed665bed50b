//! Calls with a key. The first one's turn saves a receipt with its change, and repeats are answered from that.
//!
//! | Key, after `d` peer | Value |
//! |---|---|
//! | `k` call | [`Receipt`] |
//! | `e` time, call | nothing: that receipt was written then |
//!
//! A call is the hash of its object, its grant and its key.

use std::collections::HashMap;

use bytes::Bytes;
use grano_ledger::Batch;
use grano_vat::{Error, Payload, Result, turn};
use serde::{Deserialize, Serialize};

use super::drafts::Desk;
use super::{DAY, Millis, invalid, millis};
use crate::durable::outbox::Outbox;
use crate::durable::records::{self, Space};
use crate::durable::term::LeaderTerm;

const KEPT: Millis = 30 * DAY;

/// The longest result or error that a receipt holds.
const MAX_RESULT: usize = 64 << 10;

/// How many receipts an object remembers before it drops those that the ledger shows.
const REMEMBERED: usize = 256;

type Hash = [u8; 24];

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Receipt {
    /// Of the method's name and its arguments.
    message: Hash,
    result: Result<Bytes, String>,
}

/// A call, and its receipt.
pub(super) type Entry = (Hash, Receipt);

/// An object's receipts that may have yet to commit.
#[derive(Default)]
pub(super) struct Recent(HashMap<Hash, Receipt>);

/// A call whose key is new.
pub(super) struct FirstCall {
    call: Hash,
    message: Hash,
}

pub(super) fn hash(bytes: &[u8]) -> Hash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer")
}

fn receipt_key(space: Space, call: &[u8]) -> Vec<u8> {
    [space.all(), b"k", call].concat()
}

fn by_time(space: Space) -> Vec<u8> {
    [space.all(), b"e"].concat()
}

impl FirstCall {
    /// Fails with the answer to the running call, if its method must not run.
    pub fn check(key: &str, message: Hash) -> Result<Self, Result<Payload>> {
        if key.is_empty() {
            return Err(Err(invalid("this call's key is empty")));
        }
        let look = |desk: &mut Desk| {
            let Outbox { term, tenant, name, .. } = &*desk.outbox;
            // Only this tenant's grant has a name that no restart or move changes, and that is known here.
            let grant = turn::callers_grant().and_then(crate::GrantId::of_gate_tag);
            let call = hash(&records::to_bytes(&(name, grant.map(|id| id.0), key)));
            let recent = desk.books.pages().keyed.0.get(&call).cloned();
            Ok((
                call,
                recent.map_or_else(|| term.read(&receipt_key(tenant.space, &call)), |it| Ok(Some(it)))?,
            ))
        };
        let unsaved = || Err(invalid("only a saved object can have a `#[once]` parameter"));
        match Desk::with(look).unwrap_or_else(unsaved).map_err(Err)? {
            (call, None) => Ok(Self { call, message }),
            (_, Some(receipt)) if receipt.message != message => {
                Err(Err(invalid("this key has been used for another method or other arguments")))
            }
            (_, Some(receipt)) => {
                Err(receipt.result.map(|it| Payload::of_bytes(it.into())).map_err(Error::failed))
            }
        }
    }

    /// Has the turn's save record what the method returned.
    pub fn finish(self, result: &Result<Payload>) {
        let result = match result {
            Ok(Payload { bytes, caps }) if caps.is_empty() && bytes.len() <= MAX_RESULT => {
                Ok(bytes.clone().into())
            }
            // A reference would not outlast a restart, and would lack the gates of a repeat.
            Ok(_) => Err(format!(
                "this call has run, but its result had a reference or over {MAX_RESULT} bytes, and was not kept"
            )),
            Err(error) => Err(error.message()[..error.message().floor_char_boundary(MAX_RESULT)].to_owned()),
        };
        Desk::with(|desk| {
            desk.keyed = Some(Box::new((self.call, Receipt { message: self.message, result })))
        });
    }
}

impl Recent {
    pub fn write(&mut self, (call, receipt): Entry, outbox: &Outbox, batch: &mut Batch) {
        let (term, space) = (&outbox.term, outbox.tenant.space);
        if self.0.len().is_multiple_of(REMEMBERED) {
            self.0.retain(|call, _| term.read(&receipt_key(space, call)) != Ok(Some(())));
        }
        batch.put(&receipt_key(space, &call), &records::to_bytes(&receipt));
        batch.put(&[&by_time(space)[..], &millis(term.core.date()).to_be_bytes(), &call].concat(), &[]);
        self.0.insert(call, receipt);
    }
}

/// The keys of the receipts that have been kept for long enough. It blocks.
pub(super) fn outdated(term: &LeaderTerm, space: Space) -> impl Iterator<Item = Result<Vec<u8>>> + use<> {
    let end = millis(term.core.date()).saturating_sub(KEPT).to_be_bytes();
    let all = term.scan_after(by_time(space), None, 1);
    all.take_while(move |entry| !entry.as_ref().is_ok_and(|(key, _)| key[..] >= end[..])).flat_map(
        move |entry| {
            let receipt = entry.clone().map(|(key, _)| receipt_key(space, &key[end.len()..]));
            [receipt, entry.map(|(key, _)| [by_time(space), key].concat())]
        },
    )
}
