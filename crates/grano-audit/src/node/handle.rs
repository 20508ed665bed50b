//! One reference in one holder's hands, and the random things that the holder does with it.

use std::time::Duration;

use grano::{Promise, Ref, Reply};
use grano_vat::probe;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::client::{self, Counter, any_counter, millis_below, noted, roll};
use super::objects::{Cell, Voucher};
use crate::record::{Authority, Event, Id, Origin, Seen, Stamp, log, new_id, now};

/// How many times a reference is derived or passed on, at most.
const DEEPEST: u32 = 4;

pub struct Handle {
    cell: Ref<Cell>,
    next: Stamp,
    authority: Authority,
    depth: u32,
    is_settled: bool,
    watcher: JoinHandle<()>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.watcher.abort();
        log(Event::Dropped { handle: self.next.handle });
    }
}

fn issue(authority: &Authority, origin: Origin) -> Id {
    let handle = new_id();
    log(Event::Issued { handle, authority: authority.clone(), origin });
    handle
}

fn await_answer(stamp: Stamp, reply: Reply<Seen>) {
    reply.on_reply(move |seen| log(Event::Answered { stamp, outcome: seen.map(Some).map_err(Into::into) }));
}

impl Handle {
    pub fn obtain(
        authority: Authority,
        origin: Origin,
        is_settled: bool,
        get: impl FnOnce() -> Ref<Cell>,
    ) -> Self {
        Self::hold(issue(&authority, origin), get(), authority, 0, is_settled)
    }

    pub fn hold(handle: Id, cell: Ref<Cell>, authority: Authority, depth: u32, is_settled: bool) -> Self {
        log(Event::Held { handle, is_settled });
        let broken = cell.broken();
        let watcher = tokio::spawn(async move { log(Event::Broke { handle, failure: broken.await.into() }) });
        Self { cell, next: Stamp { handle, seq: 0 }, authority, depth, is_settled, watcher }
    }

    pub fn try_once(mut self) {
        self.peek();
    }

    /// Uses the reference for a while, and drops it. A few holders stay long enough to outlast a fault.
    pub fn exercise(mut self) {
        let (steps, patience) = match roll(12) {
            0 => (25, 2500),
            1..4 => (1 + roll(3), 1),
            _ => (2 + roll(10), 150),
        };
        // The first step is taken at once, so that it is pipelined behind whatever brought the reference.
        self.step();
        tokio::spawn(async move {
            for _ in 1..steps {
                if roll(2) == 0 {
                    sleep(millis_below(patience)).await;
                }
                if client::is_resting() {
                    break;
                }
                self.step();
            }
        });
    }

    fn step(&mut self) {
        let may_branch = self.depth < DEEPEST;
        match roll(100) {
            0..8 if may_branch => self.pass_on(),
            8..10 if may_branch => self.derive(self.authority.clone(), |cell, stamp| cell.itself(stamp)),
            10..12 if may_branch => self.fork(),
            12..14 if may_branch => self.borrow(),
            14..16 if may_branch => self.bounce(),
            16 => self.certify(),
            17 => client::impersonate(&self.cell, self.authority.clone()),
            18..21 => {
                let stamp = self.stamp(true);
                await_answer(stamp, self.cell.linger(stamp));
            }
            21..45 => (0..=roll(4)).for_each(|_| self.note(false)),
            45..75 => self.note(true),
            75 if may_branch => self.write_then_share(),
            76..78 => {
                let stamp = self.stamp(true);
                await_answer(stamp, self.cell.toil(stamp));
            }
            _ => self.peek(),
        }
    }

    fn stamp(&mut self, wants_reply: bool) -> Stamp {
        let stamp = self.next;
        self.next.seq += 1;
        log(Event::Sent { stamp, wants_reply });
        stamp
    }

    pub fn peek(&mut self) {
        let stamp = self.stamp(true);
        await_answer(stamp, self.cell.peek(stamp));
    }

    pub fn note(&mut self, wants_reply: bool) {
        let stamp = self.stamp(wants_reply);
        // A few are large enough to be sent in chunks, and to use up a session's credit.
        let ballast = vec![stamp.seq as u8; if roll(300) == 0 { roll(1_500_000) as usize } else { 16 }];
        if wants_reply {
            await_answer(stamp, self.cell.note(stamp, ballast));
        } else if let Err(error) = self.cell.oneway().note(stamp, ballast) {
            log(Event::Answered { stamp, outcome: Err(error.into()) });
        }
    }

    fn pass_on(&self) {
        any_counter().inspect(|counter| self.pass_to(counter));
    }

    /// Hands the reference off behind more messages than one turn runs, which the recipient must not pass.
    fn write_then_share(&mut self) {
        (0..roll(150)).for_each(|_| self.note(false));
        self.pass_on();
    }

    pub fn pass_to(&self, counter: &Counter) {
        let handle = issue(&self.authority, Origin::Passed(self.next));
        let taken = counter.desk.take(&self.cell, handle, self.authority.clone(), self.depth + 1);
        taken.on_reply(|taken| _ = noted("passing a reference", taken));
    }

    fn derive(&mut self, authority: Authority, call: impl FnOnce(&Ref<Cell>, Stamp) -> Promise<Cell>) {
        let stamp = self.stamp(true);
        let handle = issue(&authority, Origin::Returned(stamp));
        let promise = call(&self.cell, stamp);
        let cell = promise.clone().into_ref();
        tokio::spawn(async move {
            let outcome = promise.await.map(|_| None).map_err(Into::into);
            log(Event::Answered { stamp, outcome });
        });
        Self::hold(handle, cell, authority, self.depth + 1, self.is_settled).exercise();
    }

    fn fork(&mut self) {
        let (object, tenant) = (new_id(), self.authority.tenant);
        let authority = Authority { object, is_saved: false, tenant, gates: Vec::new() };
        self.derive(authority, |cell, stamp| cell.fork(stamp, object));
    }

    fn borrow(&mut self) {
        let gate = new_id();
        self.derive(self.authority.through(gate), |cell, stamp| cell.lend(stamp, gate, millis_below(600)));
    }

    /// Passes the reference home, and gets it back as a result.
    fn bounce(&mut self) {
        self.derive(self.authority.clone(), |cell, stamp| cell.bounce(stamp, cell));
    }

    /// Sends a certificate to its recipient, who may be late, and to a thief.
    fn certify(&mut self) {
        let (Some(named), Some(thief)) = (any_counter(), any_counter()) else { return };
        let (recipient, certificate, began) = (named.ticket.host(), new_id(), now());
        let Ok(bytes) = probe::certify(self.cell.as_cap(), recipient) else { return };
        log(Event::Certified { certificate, after: self.next, began });
        self.peek();
        let voucher =
            Voucher { certificate, bytes, authority: self.authority.clone(), recipient: recipient.0 };
        let delay = client::cert_ttl().mul_f64(roll(130) as f64 / 100.0);
        if thief.tenant != named.tenant {
            noted("passing a certificate", thief.desk.oneway().redeem(voucher.clone(), Duration::ZERO));
        }
        noted("passing a certificate", named.desk.oneway().redeem(voucher, delay));
    }
}
