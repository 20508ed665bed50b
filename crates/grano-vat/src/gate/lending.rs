//! Keeping another node informed of a gate that it holds.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_proto::HoldId;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, Result, Time};
use parking_lot::Mutex;

use crate::gate::tenure::Tenure;
use crate::gate::{Gate, Gates, Lent};
use crate::vat::Vat;
use crate::wait::{any, either};

/// With less than this to go, an expiry is not sent again. The holder is then early by a fiftieth of a second.
const LAST_NOTICE: Duration = Duration::from_secs(2);

pub(crate) fn lost_keepers() -> Error {
    Error::not_delivered("the node that shared this reference has lost touch with its keepers")
}

/// The leaderships that other nodes may hold gates of.
#[derive(Default)]
pub(crate) struct Lenders {
    has_any: AtomicBool,
    all: Mutex<Vec<Arc<Tenure>>>,
}

impl Lenders {
    fn add(&self, tenure: &Arc<Tenure>) {
        let mut all = self.all.lock();
        if !all.iter().any(|known| Arc::ptr_eq(known, tenure)) {
            all.push(tenure.clone());
            self.has_any.store(true, SeqCst);
        }
    }

    /// Whether another node may be about to succeed any of them.
    pub fn may_be_replaced(&self, now: Time) -> bool {
        if !self.has_any.load(SeqCst) {
            return false;
        }
        let mut all = self.all.lock();
        all.retain(|tenure| tenure.has_loans());
        self.has_any.store(!all.is_empty(), SeqCst);
        all.iter().any(|tenure| tenure.may_be_replaced(now))
    }
}

impl Vat {
    /// Serves one hold. The endpoint drops this once the holder can start nothing through the gate.
    pub(crate) async fn lend(self: Arc<Self>, gate: Arc<Gate>, hold: HoldId) {
        let opened = async {
            let (gates, voucher) = (Gates::NONE.with(&gate)?, gate.voucher());
            // A tenant that has gone vouches for nothing, but its gate says why.
            let voucher = voucher.map_err(|error| gates.failure(self.now()).unwrap_or(error))?;
            self.open_loan(&gates, hold, &voucher).await.map(|opened| (gates, voucher, opened))
        };
        let _lent = match opened.await {
            Ok((gates, voucher, (lent, _counted))) => {
                let holders: Vec<_> = gates.tenures().map(|tenure| tenure.holders.clone()).collect();
                let why = self.keep_open(&gates, hold, &voucher).await;
                self.lock().close_loan(hold, gate, why);
                Rule::AwaitHolders.holds().then_some((lent, holders))
            }
            Err(why) => {
                self.lock().close_loan(hold, gate, why);
                None
            }
        };
        pending().await
    }

    /// Says that the gate is open, once that is certain. The results count the loan in the gate, and in its ledger.
    async fn open_loan(
        self: &Arc<Self>,
        gates: &Gates,
        hold: HoldId,
        voucher: &[u8],
    ) -> Result<(Lent, impl Send + use<>)> {
        loop {
            let mut changes: Vec<_> =
                gates.tenures().map(|tenure| tenure.whole().loans_changed.listen()).collect();
            changes.extend(gates.changes().chain([self.ticked.listen()]));
            if let Some(opened) = self.try_to_open(gates, hold, voucher)? {
                return Ok(opened);
            }
            mark("a loan waited for its ledger");
            any(&mut changes).await;
        }
    }

    /// All under the lock, so that no batch renews the gate between the reading of the lease and the counting.
    fn try_to_open(
        self: &Arc<Self>,
        gates: &Gates,
        hold: HoldId,
        voucher: &[u8],
    ) -> Result<Option<(Lent, impl Send + use<>)>> {
        let (lent, vat) = (Lent::new(gates), self.clone());
        let mut counted = scopeguard::guard(Vec::<Arc<Tenure>>::new(), move |tenures| {
            tenures.iter().for_each(|tenure| tenure.close_loan(hold.link(), vat.now()));
        });
        let now = self.now();
        gates.failure(now).map_or(Ok(()), Err)?;
        for tenure in gates.tenures() {
            if !tenure.holds_at(now) || !tenure.open_loan(hold.link()) {
                return Ok(None);
            }
            counted.push(tenure.clone());
            self.common.lenders.add(tenure.whole());
        }
        // Another worker may have renewed the link's loans before these were listed, so they must have held until now.
        let now = self.now();
        if !gates.tenures().all(|tenure| tenure.holds_at(now)) {
            return Ok(None);
        }
        let mut state = self.lock();
        if gates.iter().any(|gate| state.host.has_stopped_lending(gate)) {
            return Ok(None);
        }
        state.open_loan(hold, gates.expiry(), voucher, gates.lineage());
        Ok(Some((lent, counted)))
    }

    /// Returns why the gate has closed.
    async fn keep_open(&self, gates: &Gates, hold: HoldId, voucher: &[u8]) -> Error {
        let tenures = || gates.tenures().filter(|_| Rule::RenewWhileLeading.holds());
        loop {
            let (mut changes, now): (Vec<_>, _) = (gates.changes().collect(), self.now());
            if let Some(why) = gates.failure(now) {
                return why;
            }
            // No loan of the node's is renewed until this one has closed, and a ledger that is stuck will not close it.
            let long_lapse = tenures().map(|tenure| tenure.long_lapse()).min().unwrap_or(Time::NEVER);
            if now >= long_lapse {
                return lost_keepers();
            }
            let expiry = gates.expiry();
            let is_far = expiry != Time::NEVER && expiry - now > LAST_NOTICE;
            let next = if is_far { now + (expiry - now) / 2 } else { expiry };
            either(any(&mut changes), self.timers.until(next.min(long_lapse))).await;
            if (is_far || gates.expiry() > expiry) && gates.failure(self.now()).is_none() {
                self.lock().open_loan(hold, gates.expiry(), voucher, gates.lineage());
            }
        }
    }
}
