//! Copying a tenant's records while they change, whatever their kinds.
//!
//! A watch notes each key of the tenant's that is written. After one pass over all its records, each further pass sends
//! those keys as they are by then.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures_util::{TryStreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{PublicKey, Result};
use grano_vat::dep::Mutex;
use serde_bytes::ByteBuf;
use tokio::sync::SetOnce;

use super::departure::Departure;
use super::neighbours::Mentions;
use super::{Attempt, Moves};
use crate::durable::fleet::requests::Request;
use crate::durable::leadership::tenancy::Tenancy;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::{ledger_error, records};

/// Other tenants' messages and saves may wait behind a page, at both nodes.
const PAGE_BYTES: usize = 256 << 10;
const PAGES_IN_FLIGHT: usize = 8;

/// A key, and its value unless it has been deleted.
type Record = (ByteBuf, Option<ByteBuf>);
pub(in crate::durable) type Page = Vec<Record>;

pub(super) struct Watch {
    tenancy: Arc<Tenancy>,
    prefixes: [Vec<u8>; 3],
    changed: Mutex<BTreeSet<Vec<u8>>>,
    ended: SetOnce<()>,
}

impl Watch {
    pub fn covers(&self, key: &[u8]) -> bool {
        self.prefixes.iter().any(|prefix| key.starts_with(prefix))
    }
}

impl Moves {
    /// `None` if that tenant is moving already.
    pub(super) fn watch(&self, tenancy: Arc<Tenancy>) -> Option<Arc<Watch>> {
        let (mut leaving, prefixes) = (self.leaving.write(), records::belongings(&tenancy.key));
        if leaving.iter().any(|other| other.tenancy.key == tenancy.key) {
            return None;
        }
        let (changed, ended) = Default::default();
        Some(leaving.push_mut(Arc::new(Watch { tenancy, prefixes, changed, ended })).clone())
    }

    pub(super) fn stop_watching(&self, watch: &Arc<Watch>) {
        self.leaving.write().retain(|other| !Arc::ptr_eq(other, watch));
        let _ = watch.ended.set(());
    }

    /// Every write that this does not refuse has been queued once it returns.
    pub(super) fn seal(&self, watch: &Watch) {
        let _no_write = self.leaving.write();
        watch.tenancy.is_sealed.store(true, SeqCst);
    }

    /// Keep the result until the batch is queued.
    pub fn note(&self, writer: &LeaderTerm, batch: &Batch) -> Result<impl Sized + use<'_>> {
        let leaving = self.leaving.read();
        if writer.is_sealed() {
            return Err(moved());
        }
        for watch in &*leaving {
            watch.changed.lock().extend(batch.keys().filter(|key| watch.covers(key)).map(Vec::from));
        }
        Ok(leaving)
    }

    pub(super) fn watch_on(&self, tenant: PublicKey) -> Option<Arc<Watch>> {
        self.leaving.read().iter().find(|watch| watch.tenancy.key == tenant).cloned()
    }

    /// Waits while a tenant is between its cut and its new home.
    pub async fn until_settled(&self, tenant: PublicKey) {
        if let Some(watch) = self.watch_on(tenant).filter(|watch| watch.tenancy.is_sealed.load(SeqCst)) {
            watch.ended.wait().await;
        }
    }
}

impl Departure {
    pub(super) async fn send_all(&self, attempt: Attempt) -> Result<()> {
        self.settle().await?;
        let under = |prefix: Vec<u8>| {
            self.term.scan(prefix.clone()).map(move |record| {
                record.map(|(rest, value)| ([&prefix[..], &rest].concat().into(), Some(value.into())))
            })
        };
        self.send(attempt, Box::new(self.watch.prefixes.clone().map(under).into_iter().flatten())).await
    }

    pub(super) async fn send_changes(&self, attempt: Attempt) -> Result<()> {
        let keys = {
            let _all_are_queued = self.term.moves.leaving.write();
            std::mem::take(&mut *self.watch.changed.lock())
        };
        self.settle().await?;
        let leadership = self.term.leadership.clone();
        let read = move |key: Vec<u8>| {
            let value = leadership.get(&key).map_err(ledger_error)?;
            Ok((key.into(), value.map(Into::into)))
        };
        self.send(attempt, Box::new(keys.into_iter().map(read))).await
    }

    async fn settle(&self) -> Result<()> {
        self.tenant.services().patiently(self.term.write_regardless(Batch::new())?).await
    }

    /// No key comes twice, so the pages may arrive in any order.
    async fn send(
        &self,
        attempt: Attempt,
        records: Box<dyn Iterator<Item = Result<Record>> + Send>,
    ) -> Result<()> {
        self.mentions.lock().look_for_neighbours(&self.term)?;
        let pages = stream::try_unfold(records.peekable(), |mut records| {
            let mentions = self.mentions.clone();
            self.tenant.services().blocking(move || {
                let page = next_page(&mut records, &mut mentions.lock())?;
                Ok((!page.is_empty()).then_some((page, records)))
            })
        });
        pages.try_for_each_concurrent(PAGES_IN_FLIGHT, |page| self.ask(Request::Page(attempt, page))).await
    }
}

/// It is empty at the end.
pub(super) fn next_page(
    records: &mut Peekable<impl Iterator<Item = Result<Record>>>,
    mentions: &mut Mentions,
) -> Result<Page> {
    let (mut page, mut bytes) = (Page::new(), 0);
    let mut fits = |record: &Result<Record>| {
        let is_first = bytes == 0;
        bytes +=
            record.as_ref().map_or(0, |(key, value)| key.len() + value.as_ref().map_or(0, |it| it.len()));
        is_first || bytes <= PAGE_BYTES
    };
    while let Some(record) = records.next_if(&mut fits) {
        let (key, value) = page.push_mut(record?);
        value.iter().for_each(|value| mentions.search(key, value));
    }
    Ok(page)
}
