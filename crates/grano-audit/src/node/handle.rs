//! One reference in one holder's hands, and the random things that the holder does with it.

use std::time::Duration;

use futures_util::FutureExt;
use grano::{CallOptions, ErrorKind, Promise, Ref, Reply, Ticket};
use grano_vat::probe;
use grano_vat::untyped::AsCap;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::ballast::Ballast;
use super::client::{self, Counter, Pass, any_counter, millis_below, noted, roll};
use super::identity;
use super::objects::{Cell, Voucher, me};
use crate::record::{Authority, Event, Id, Origin, Seen, Stamp, Stay, log, new_id, now, span};

/// How many times a reference is derived or passed on, at most.
const DEEPEST: u32 = 4;

/// A handle on its way to another holder.
#[derive(grano::Data)]
pub struct Gift {
    cell: Ref<Cell>,
    pub handle: Id,
    authority: Authority,
    depth: u32,
    /// Now and then the message that carries a reference is a large one.
    ballast: Ballast,
}

impl Gift {
    pub fn outright(self) -> Self {
        Self { cell: Ref::outright(&self.cell), ..self }
    }

    /// Call this in the method that it came to.
    pub fn accept(self) -> Handle {
        Self { cell: Ref::while_shared(&self.cell), ..self }.borrow()
    }

    /// The same, without asking to keep it.
    pub fn borrow(self) -> Handle {
        self.ballast.weigh(Stamp { handle: self.handle, seq: 0 });
        Handle::hold(self.handle, self.cell, self.authority, self.depth, client::stay_of(&me()))
    }
}

pub struct Handle {
    pub cell: Ref<Cell>,
    pub next: Stamp,
    pub authority: Authority,
    depth: u32,
    stay: Stay,
    watcher: JoinHandle<()>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.watcher.abort();
        self.glance();
        log(Event::Dropped { handle: self.next.handle });
    }
}

pub fn issue(authority: &Authority, origin: Origin) -> Id {
    let handle = new_id();
    log(Event::Issued { handle, authority: authority.clone(), origin });
    handle
}

pub fn log_answer(stamp: Stamp, seen: grano::Result<Seen>) {
    log(Event::Answered { stamp, outcome: seen.map(Some).map_err(Into::into) });
}

fn await_answer(stamp: Stamp, reply: Reply<Seen>) {
    reply.on_reply(move |seen| log_answer(stamp, seen));
}

/// A note's bytes. One in `rarity` has up to `most`.
fn padding(stamp: Stamp, rarity: u64, most: u64) -> Vec<u8> {
    let bytes = if roll(rarity) == 0 { roll(most) as usize } else { 16 };
    if bytes > 16 {
        log(Event::Bulky { stamp, bytes });
    }
    vec![stamp.seq as u8; bytes]
}

impl Handle {
    pub fn obtain(authority: Authority, origin: Origin, stay: Stay, get: impl FnOnce() -> Ref<Cell>) -> Self {
        Self::hold(issue(&authority, origin), get(), authority, 0, stay)
    }

    pub fn hold(handle: Id, cell: Ref<Cell>, authority: Authority, depth: u32, stay: Stay) -> Self {
        let (is_settled, lodging) = stay.parts();
        log(Event::Held { handle, is_settled, lodging });
        let broken = cell.broken();
        let watcher = tokio::spawn(async move {
            let why = broken.await;
            log(Event::Tallied { handle, lost: why.lost().total() });
            log(Event::Broke { handle, failure: why.into() })
        });
        Self { cell, next: Stamp { handle, seq: 0 }, authority, depth, stay, watcher }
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
            if self.depth < DEEPEST && roll(10) == 0 && !client::is_resting() {
                identity::meet(self).await;
            }
        });
    }

    fn step(&mut self) {
        self.usual_step();
        match roll(400) {
            0 => self.trade(Ballast::any_size(), 0),
            1 => self.trade(0, Ballast::any_size()),
            2..6 if self.authority.is_saved => {
                let stamp = self.stamp(true);
                await_answer(stamp, self.cell.botch(stamp));
            }
            6..10 if self.depth < DEEPEST => {
                let Some(counter) = any_counter() else { return };
                counter.desk.relay(self.give()).on_reply(|taken| _ = noted("passing a reference", taken));
            }
            10..18 => self.hurry(),
            18..26 => self.cancel(),
            26 => self.subscribe(millis_below(1000)),
            _ => {}
        }
    }

    fn usual_step(&mut self) {
        let may_branch = self.depth < DEEPEST;
        match roll(100) {
            0..8 if may_branch => self.pass_on(),
            8..10 if may_branch => self.itself().exercise(),
            10..12 if may_branch => self.another_object().exercise(),
            12..14 if may_branch => self.borrow().exercise(),
            14..16 if may_branch => self.bounce().exercise(),
            16 => self.certify(),
            17 => client::impersonate(&self.cell, self.authority.clone()),
            18..21 => self.linger(),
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

    pub fn stamp(&mut self, wants_reply: bool) -> Stamp {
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
        let ballast = padding(stamp, 300, 1_500_000);
        if wants_reply {
            await_answer(stamp, self.cell.note(stamp, ballast));
        } else if let Err(error) = self.cell.oneway().note(stamp, ballast) {
            log_answer(stamp, Err(error));
        }
    }

    pub fn grind(&mut self) {
        let stamp = self.stamp(true);
        await_answer(stamp, self.cell.grind(stamp));
    }

    pub fn linger(&mut self) {
        let stamp = self.stamp(true);
        await_answer(stamp, self.cell.linger(stamp));
    }

    /// Sends and asks for this many bytes.
    pub fn trade(&mut self, sent: usize, wanted: usize) {
        let stamp = self.stamp(true);
        self.cell.trade(stamp, Ballast::new(stamp, sent), wanted).on_reply(move |reply| {
            log_answer(stamp, reply.inspect(|(_, ballast)| ballast.weigh(stamp)).map(|(seen, _)| seen));
        });
    }

    /// A write that may have to wait, behind a slow call or for its own bulk.
    fn waiting_write(&mut self) -> (Stamp, Vec<u8>) {
        if roll(2) == 0 {
            self.linger();
        }
        let stamp = self.stamp(true);
        (stamp, padding(stamp, 20, 500_000))
    }

    pub fn hurry(&mut self) {
        self.write_within(millis_below(40));
    }

    pub fn write_within(&mut self, timeout: Duration) {
        let (stamp, ballast) = self.waiting_write();
        log(Event::Deadline { stamp, due: now() + span(timeout) });
        await_answer(stamp, CallOptions::new().timeout(timeout).apply(|| self.cell.note(stamp, ballast)));
    }

    pub fn cancel(&mut self) {
        let ((stamp, ballast), delay) = (self.waiting_write(), millis_below(30));
        let (reply, canceller) = CallOptions::new().cancellable(|| self.cell.note(stamp, ballast));
        await_answer(stamp, reply);
        let cancel = move || {
            log(Event::Cancelling { stamp });
            canceller.cancel();
        };
        match roll(3) {
            0 => cancel(),
            _ => drop(tokio::spawn(sleep(delay).map(move |()| cancel()))),
        }
    }

    pub fn send_large(&mut self) {
        let stamp = self.stamp(false);
        if let Err(error) = self.cell.oneway().trade(stamp, Ballast::new(stamp, Ballast::any_size()), 0) {
            log_answer(stamp, Err(error));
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

    pub fn give(&self) -> Gift {
        self.give_as(self.authority.clone())
    }

    /// For a gift that gains gates on its way.
    pub fn give_as(&self, authority: Authority) -> Gift {
        let handle = issue(&authority, Origin::Passed(self.next));
        let size = if roll(100) == 0 { Ballast::any_size() / 4 } else { 0 };
        let ballast = Ballast::new(Stamp { handle, seq: 0 }, size);
        Gift { cell: self.cell.clone(), handle, authority, depth: self.depth + 1, ballast }
    }

    /// For a way that is closed to it: nothing that its recipient sends may arrive.
    pub fn smuggle(&self, cell: Ref<Cell>) -> Gift {
        let (handle, authority) = (issue(&self.authority, Origin::Forged), self.authority.clone());
        Gift { cell, handle, authority, depth: DEEPEST, ballast: Ballast::new(Stamp { handle, seq: 0 }, 0) }
    }

    pub fn pass_to(&self, counter: &Counter) {
        counter.take(self.give());
    }

    fn derive(
        &mut self,
        authority: Authority,
        call: impl FnOnce(&Ref<Cell>, Stamp) -> Promise<Cell>,
    ) -> Self {
        let stamp = self.stamp(true);
        let handle = issue(&authority, Origin::Returned(stamp));
        let promise = call(&self.cell, stamp);
        let cell = promise.clone().into_ref();
        tokio::spawn(async move {
            let outcome = promise.await.map(|_| None).map_err(Into::into);
            log(Event::Answered { stamp, outcome });
        });
        Self::hold(handle, cell, authority, self.depth + 1, self.stay)
    }

    pub fn itself(&mut self) -> Self {
        self.derive(self.authority.clone(), |cell, stamp| cell.itself(stamp))
    }

    fn another_object(&mut self) -> Self {
        match roll(4) {
            0 => self.give_away(),
            1 => self.fork(),
            _ => self.fetch().unwrap_or_else(|| self.fork()),
        }
    }

    pub fn fork(&mut self) -> Self {
        let object = new_id();
        self.derive(self.authority.returned(object), |cell, stamp| cell.fork(stamp, object))
    }

    pub fn give_away(&mut self) -> Self {
        let object = new_id();
        self.derive(self.authority.given(object), |cell, stamp| cell.give_away(stamp, object))
    }

    fn may_fetch(&self) -> bool {
        !self.authority.membranes().is_empty() && client::may_lend(&self.authority.gates)
    }

    /// Gets another tenant's object through a membrane, if there is one.
    pub fn fetch(&mut self) -> Option<Self> {
        let is_other = |counter: &Counter| counter.tenant != self.authority.tenant;
        let counter = any_counter().filter(is_other)?;
        self.fetch_from(counter.tenant, counter.ticket)
    }

    pub fn fetch_from(&mut self, tenant: Id, desk: Ticket) -> Option<Self> {
        let object = self.may_fetch().then(new_id)?;
        let authority = self.authority.fetched(object, tenant);
        Some(self.derive_from_afar(authority, |cell, stamp| cell.fetch(stamp, desk, object)))
    }

    /// Has the host open a ticket, and gets the result through a membrane.
    pub fn reopen(&mut self, Pass { ticket, authority }: Pass) -> Option<Self> {
        let authority = self.may_fetch().then(|| self.authority.reopened(&authority))?;
        Some(self.derive_from_afar(authority, |cell, stamp| cell.reopen(stamp, ticket)))
    }

    /// Passes `other` in, and gets it back with this authority.
    pub fn echo(&mut self, other: &Self, authority: Authority) -> Self {
        self.derive_from_afar(authority, |cell, stamp| cell.bounce(stamp, &other.cell))
    }

    /// For a result that the call's target does not make itself.
    fn derive_from_afar(
        &mut self,
        authority: Authority,
        call: impl FnOnce(&Ref<Cell>, Stamp) -> Promise<Cell>,
    ) -> Self {
        let stamp = self.stamp(false);
        let handle = issue(&authority, Origin::Returned(stamp));
        let promise = call(&self.cell, stamp);
        // Any other error may be the other tenant's, and is judged as the new handle's.
        tokio::spawn(promise.clone().into_future().map(move |outcome| match outcome {
            Err(error) if error.kind() == ErrorKind::Overloaded => log_answer(stamp, Err(error)),
            _ => {}
        }));
        Self::hold(handle, promise.into_ref(), authority, self.depth + 1, self.stay)
    }

    /// Passes a new object in, which the host then uses for `length`.
    pub fn subscribe(&mut self, length: Duration) {
        let Some(counter) = any_counter() else { return };
        let (mut listener, is_outright) = (client::make(&counter), roll(4) == 0);
        (0..roll(3)).for_each(|_| listener.note(false));
        let gift = listener.give_as(self.authority.passed_in(&listener.authority, is_outright));
        let stamp = self.stamp(true);
        await_answer(stamp, self.cell.subscribe(stamp, self.authority.tenant, gift, is_outright, length));
    }

    pub fn hand(&mut self, gift: Gift, is_outright: bool, length: Duration) {
        let stamp = self.stamp(true);
        await_answer(stamp, self.cell.hand(stamp, gift, is_outright, length));
    }

    pub fn borrow(&mut self) -> Self {
        self.borrow_for(Some(millis_below(600)))
    }

    pub fn borrow_for(&mut self, lifetime: Option<Duration>) -> Self {
        let gate = new_id();
        self.derive(self.authority.through(gate), |cell, stamp| cell.lend(stamp, gate, lifetime))
    }

    /// Passes the reference home, and gets it back as a result.
    pub fn bounce(&mut self) -> Self {
        self.derive(self.authority.clone(), |cell, stamp| cell.bounce(stamp, cell))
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
