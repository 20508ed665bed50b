//! Calls on held references: background trains and re-exports.

use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use grano::{Error, ErrorKind, Ref, Result};
use serde_json::json;

use super::objects::{Notice, Read, Receipt, Request, SMALL, Write};
use super::padded::Padded;
use super::tenant::{Held, Tenant};
use super::{Plant, Run, Work};
use crate::check::{Claim, ClaimKind, Count, Kind, Promise, Stamp};
use crate::clock::Nanos;
use crate::workload::MessageRow;

impl Run {
    /// Numbers the next message on a handle. It must be sent before any other on that handle.
    pub(super) fn stamp(&self, holder: u32, held: &mut Held) -> Stamp {
        let label = &mut held.label;
        let mut stamp = Stamp::new(self.index, label.object());
        stamp.number = self.numbers[stamp.target.node as usize].fetch_add(1, Relaxed) + 1;
        stamp.previous = std::mem::replace(&mut label.previous, stamp.number);
        stamp.stalled = self.claim_stalled(label.host, stamp.target).into();
        // Broken stays broken.
        if label.is_condemned() && Ref::failure(&held.reference).is_some() {
            stamp = stamp.forbidden(Promise::P2);
        }
        self.note(|| {
            json!({"event": "send", "peer": holder, "target": stamp.target.to_string(),
                "number": stamp.number, "previous": stamp.previous})
        });
        stamp
    }

    /// Tells the checker what the sender was told of a message's fate.
    pub(super) fn note_fate(&self, stamp: &Stamp, error: Option<&Error>) {
        self.end_stall_of(stamp);
        self.note(|| {
            json!({"event": "result", "target": stamp.target.to_string(), "number": stamp.number,
                "error": error.map(|error| format!("{:?}", error.kind()))})
        });
        let kind = match error.map(Error::kind) {
            None | Some(ErrorKind::Failed) => return,
            Some(ErrorKind::Overloaded | ErrorKind::Invalid) => ClaimKind::Declined,
            Some(ErrorKind::OutcomeUnknown) => ClaimKind::BrokenAt,
            Some(_) => ClaimKind::NeverDelivered,
        };
        if stamp.number != 0 {
            self.claim(Claim::on_message(kind, stamp.target.node, stamp.number, self.now()));
        }
    }

    /// Checks that a reply is the one to this request.
    pub(super) fn check_reply(&self, request: &Request, reply: Result<Padded<Receipt>>) -> Result<()> {
        let stamp = &request.stamp;
        self.note_fate(stamp, reply.as_ref().err());
        let Padded { header, size } = reply?;
        let expected = Receipt { object: stamp.target, number: stamp.number };
        if header != expected || size != request.reply_bytes.max(size_of::<Receipt>() as u32) {
            self.records.violation(Promise::P1, || {
                let (ours, theirs) = (stamp.number, header.number);
                format!(
                    "message {ours} to {} got the reply of {} to message {theirs}",
                    stamp.target, header.object
                )
            });
        }
        Ok(())
    }

    /// Makes a small call now, which must be delivered `after` another peer's write, if any. The future is its checked result.
    pub(super) fn small_call(
        &'static self,
        holder: u32,
        held: &mut Held,
        after: Option<Write>,
    ) -> impl Future<Output = Result<()>> + use<> {
        let request = Request::small(self.stamp(holder, held));
        let reply = match after {
            None => held.reference.call(request),
            Some(write) => held
                .reference
                .call_after(Padded { header: Read { write, request: request.header }, size: SMALL }),
        };
        async move { self.check_reply(&request.header, reply.await) }
    }

    /// Sends a one-way message now. Returns its number, unless it failed at once.
    pub(super) fn tell(
        &self,
        holder: u32,
        held: &mut Held,
        size: u32,
        scheduled: Nanos,
        is_background: bool,
    ) -> Option<u32> {
        let (peers, stale) =
            ([holder, held.label.host, held.label.host], self.is_stale(holder, &held.label, scheduled));
        let (operation, stamp) =
            (self.begin(Kind::OneWay, scheduled, peers, stale), self.stamp(holder, held));
        let notice =
            Padded { header: Notice { operation, stamp, is_background: is_background.into() }, size };
        let Err(error) = held.reference.oneway().tell(notice) else { return Some(stamp.number) };
        self.note_fate(&stamp, Some(&error));
        self.end(&operation, Kind::OneWay, Some(&error), self.now());
        None
    }

    /// Sends a train on the reference in `hot`, or else on the ordinary pick. False if there is none.
    pub(super) fn send_train(
        &'static self,
        tenant: &'static Tenant,
        row: &MessageRow,
        hot: Option<usize>,
        scheduled: Nanos,
        random: &mut Rng,
    ) -> bool {
        let mut place =
            hot.and_then(|hot| tenant.places.filled(hot)).or_else(|| tenant.places.pick_target(random));
        let Some((place, held)) = place.as_mut().and_then(|place| Some((place.number, place.get()?))) else {
            return false;
        };
        let peers = [tenant.index, held.label.host, held.label.host];
        let stale = self.is_stale(tenant.index, &held.label, scheduled);
        let kind =
            if self.is_busy_host(held.label.object().node as usize) { Kind::BusyCall } else { Kind::Call };
        for _ in 0..row.train {
            let Ok(reply_bytes) = u32::try_from(row.reply_bytes) else {
                if self.tell(tenant.index, held, row.request_bytes, scheduled, true).is_none() {
                    self.condemn_if_broken(tenant, place, held);
                }
                continue;
            };
            let stamp = self.stamp(tenant.index, held);
            let operation = self.begin(kind, scheduled, peers, stale);
            let request = Request { stamp, reply_bytes };
            let reply = held.reference.call(Padded { header: request, size: row.request_bytes });
            let pending = self.pending(Work::Call);
            reply.on_reply(move |mut reply| {
                if self.strikes(Plant::FalseInvalid) {
                    reply = Err(Error::new(ErrorKind::Invalid, "planted"));
                }
                let result = self.check_reply(&request, reply);
                self.end(&operation, kind, result.as_ref().err(), self.now());
                match result {
                    Ok(()) => self.records.count(Count::MessagesDone),
                    // A call that fails at once gets here with its place still locked.
                    Err(_) => _ = self.repairers.next().spawn(self.inspect(tenant, place..place + 1)),
                }
                drop(pending);
            });
        }
        true
    }

    /// Sends `self` on a slot and drops it. The returned reference refills the slot.
    pub(super) fn reexport(&'static self, tenant: &'static Tenant, scheduled: Nanos) -> bool {
        let slot = tenant.places.pick_slot(&mut tenant.random());
        let Some((place, mut held)) = slot.and_then(|mut it| Some((it.number, tenant.take(&mut it)?))) else {
            return false;
        };
        let holder = tenant.index;
        let stale = self.is_stale(holder, &held.label, scheduled);
        let operation =
            self.begin(Kind::Upkeep, scheduled, [holder, held.label.host, held.label.host], stale);
        let stamp = self.stamp(holder, &mut held);
        let request = Padded { header: Request { stamp, reply_bytes: 0 }, size: SMALL };
        let returned = held.reference.itself(request);
        let Held { reference, label } = held;
        drop(reference);
        self.count_drop(scheduled);
        self.work(Work::Call, async move {
            let result = returned.await;
            let now = self.now();
            self.note_fate(&stamp, result.as_ref().err());
            self.end(&operation, Kind::Upkeep, result.as_ref().err(), now);
            match result {
                Ok(reference) if !label.is_condemned() => self.fill(tenant, place, Held { reference, label }),
                result => {
                    if result.is_err_and(|error| error.is_broken()) {
                        self.count_broken_handle(holder, &label, now);
                    }
                    self.claim(Claim::on_object(ClaimKind::Abandoned, label.object(), now));
                    self.refill(tenant, place);
                }
            }
        });
        true
    }
}
