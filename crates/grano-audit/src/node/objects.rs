//! The objects under test. Each writes down every stamped message as its method starts.

use std::time::Duration;

use grano::{
    Data, Decided, Error, GrantId, Mint, Peer, Promise, Ref, Reply, Result, Table, This, Ticket, Unsaved,
};
use grano_vat::untyped::Raw;

use super::ballast::Ballast;
use super::client::{self, Pass, noted};
use super::closing::Closing;
use super::handle::{Gift, Handle};
use super::identity::Shelf;
use super::{archives, polls, posts, sharing, swamp, tills, visitor};
use crate::record::{Authority, Event, Id, Origin, Seen, Stamp, Time, log, log_at, new_id, now, span};

#[derive(Data)]
pub struct Cell {
    id: Id,
    #[trace(skip)]
    notes: Table<u64, Stamp>,
    /// Set only by a method that then panics.
    #[trace(skip)]
    botched: Option<Stamp>,
    #[trace(skip)]
    life: Unsaved<Option<Life>>,
    /// A cycle that only the collector can free.
    knot: Unsaved<Option<Ref<Cell>>>,
}

/// Reports the end of a cell that is only in memory.
struct Life(Id);

impl Drop for Life {
    fn drop(&mut self) {
        log(Event::Freed { object: self.0 });
    }
}

pub fn me() -> Peer {
    Peer::current().expect("methods run as their host")
}

#[grano::object]
impl Cell {
    pub(super) fn new(id: Id) -> Self {
        Self { id, notes: Table::new(), botched: None, life: Unsaved(None), knot: Unsaved(None) }
    }

    pub(super) fn live(host: &Peer, id: Id) -> Ref<Cell> {
        let (is_settled, lodging) = client::stay_of(host).parts();
        log(Event::Made { object: id, is_settled, lodging });
        host.host(Cell { life: Unsaved(Some(Life(id))), ..Cell::new(id) })
    }

    fn witness(&self, stamp: Stamp) {
        self.witness_at(now(), stamp);
    }

    fn witness_at(&self, at: Time, stamp: Stamp) {
        let thread = rustix::thread::gettid().as_raw_nonzero().get();
        log_at(at, Event::Delivered { stamp, object: self.id, thread });
        if let Some(stamp) = self.botched {
            log(Event::Survived { stamp });
        }
    }

    fn seen(&self, stamp: Stamp) -> Seen {
        let last = self.notes.values().next_back().copied();
        Seen { stamp, object: self.id, notes: self.notes.len() as u64, last }
    }

    pub fn note(&mut self, stamp: Stamp, ballast: Vec<u8>) -> Seen {
        self.witness(stamp);
        assert!(ballast.iter().all(|&byte| byte == stamp.seq as u8), "a message was damaged");
        self.notes.insert(self.notes.len() as u64, stamp);
        self.seen(stamp)
    }

    /// A large message, a large reply, or both.
    pub fn trade(&self, stamp: Stamp, ballast: Ballast, wanted: usize) -> (Seen, Ballast) {
        self.witness_at(ballast.since, stamp);
        ballast.weigh(stamp);
        (self.seen(stamp), Ballast::new(stamp, wanted))
    }

    /// Changes a row and a field, sends a message, and panics.
    pub fn botch(&mut self, stamp: Stamp) -> Seen {
        self.note(stamp, Vec::new());
        self.botched = Some(stamp);
        let _ = grano::this::<Cell>().oneway().hear_of(stamp);
        log(Event::Panicking { stamp });
        // This passes the panic hook by, which ends the process.
        std::panic::resume_unwind(Box::new("on purpose"))
    }

    pub fn hear_of(&self, stamp: Stamp) {
        log(Event::Survived { stamp });
    }

    pub fn peek(&self, stamp: Stamp) -> Seen {
        self.witness(stamp);
        self.seen(stamp)
    }

    /// Holds the object for a while, so that queues form behind it.
    pub async fn linger(this: &This<Self>, stamp: Stamp) -> Result<Seen> {
        let busy = grano_vat::turn::this().and_then(|this| this.pause());
        let seen = this
            .read(|cell| {
                cell.witness(stamp);
                cell.seen(stamp)
            })
            .await?;
        tokio::time::sleep(Duration::from_millis(20)).await;
        // The pause ends as the answer leaves. A panic before that would have the answer withheld.
        grano_vat::Responder::callback(move |_| drop(busy)).reply(Ok(grano_vat::Payload::default()));
        Ok(seen)
    }

    /// Holds its worker for long enough that the node calls others.
    pub fn toil(&self, stamp: Stamp) -> Seen {
        self.witness(stamp);
        std::thread::sleep(Duration::from_millis(15));
        self.seen(stamp)
    }

    /// Holds its worker too briefly for that, so a node with one takes at most a thousand of these a second.
    pub fn grind(&self, stamp: Stamp) -> Reply<Seen> {
        self.witness(stamp);
        let follows_gap = swamp::note_grind(stamp);
        std::thread::sleep(Duration::from_millis(1));
        // So that the kill finds a call open on each reference that has a gap.
        if follows_gap { Reply::later(std::future::pending()) } else { Reply::now(self.seen(stamp)) }
    }

    pub async fn poll(this: &This<Self>, stamp: Stamp, wait: Duration) -> Result<Seen> {
        let seen = this.read(|cell| {
            cell.witness(stamp);
            cell.seen(stamp)
        });
        let (seen, ()) = tokio::join!(biased; seen, polls::wait_for_news(stamp, wait));
        seen
    }

    pub fn poll_later(&self, stamp: Stamp, wait: Duration) -> Reply<Seen> {
        self.witness(stamp);
        let seen = self.seen(stamp);
        Reply::later(async move {
            tokio::time::sleep(wait).await;
            log(Event::Replying { stamp });
            Ok(seen)
        })
    }

    pub fn notes(&self) -> Vec<Stamp> {
        self.notes.values().copied().collect()
    }

    pub fn itself(&mut self, stamp: Stamp) -> Ref<Cell> {
        self.witness(stamp);
        *self.knot = self.life.is_some().then(grano::this);
        grano::this()
    }

    pub fn fork(&self, stamp: Stamp, id: Id) -> Ref<Cell> {
        self.witness(stamp);
        Cell::live(&me(), id)
    }

    pub fn give_away(&self, stamp: Stamp, id: Id) -> Ref<Cell> {
        Ref::outright(&self.fork(stamp, id))
    }

    /// Returns a new object of another tenant.
    pub fn fetch(&self, stamp: Stamp, desk: Ticket, id: Id) -> Promise<Cell> {
        self.witness(stamp);
        me().open::<Desk>(&desk).make(id)
    }

    /// Returns what a ticket opens, which has gates of its own.
    pub fn reopen(&self, stamp: Stamp, ticket: Ticket) -> Ref<Cell> {
        self.witness(stamp);
        me().open::<Cell>(&ticket).into_ref()
    }

    pub fn subscribe(
        &self,
        stamp: Stamp,
        tenant: Id,
        listener: Gift,
        is_outright: bool,
        length: Duration,
    ) -> Seen {
        self.witness(stamp);
        let listener = if is_outright { listener.outright() } else { listener };
        tokio::spawn(sharing::notify(me(), tenant, listener.accept(), length));
        self.seen(stamp)
    }

    /// Takes a reference, and uses it for `length`.
    pub fn hand(&self, stamp: Stamp, gift: Gift, is_outright: bool, length: Duration) -> Seen {
        self.witness(stamp);
        sharing::take_in(if is_outright { gift.outright() } else { gift }.accept(), length);
        self.seen(stamp)
    }

    /// Stores a reference without asking to keep it.
    pub fn misplace(&self, gift: Gift) -> Ref<Drawer> {
        Ref::new(Drawer(gift.borrow()))
    }

    /// Returns a reference that the caller has passed, which may be to an object anywhere.
    pub fn bounce(&self, stamp: Stamp, other: Ref<Cell>) -> Ref<Cell> {
        self.witness(stamp);
        other
    }

    /// A reference that is revoked after `lifetime`, or never.
    pub fn lend(&self, stamp: Stamp, gate: Id, lifetime: Option<Duration>) -> Result<Ref<Cell>> {
        self.witness(stamp);
        log(Event::Lent { gate });
        let (lent, revoker) = grano::this::<Cell>().revocable()?;
        if let Some(lifetime) = lifetime {
            tokio::spawn(async move {
                tokio::time::sleep(lifetime).await;
                let closing = Closing::begin(gate);
                revoker.revoke().await;
                closing.acknowledge();
            });
        }
        Ok(lent)
    }

    /// A ticket that depends on the ticket that the call came through.
    pub fn sublet(&self, parent: Authority) -> Reply<Pass> {
        let ticket = me().mint_for(&grano::this::<Cell>(), &self.id.to_string());
        Reply::later(async move { mint(ticket.under(&grano::access()?), parent.reshared(), None).await })
    }

    /// Makes a saved cell, and a ticket for it.
    pub fn issue(&self, authority: Authority, is_outright: bool) -> Reply<Pass> {
        Reply::later(create(authority, is_outright, None))
    }

    pub fn issue_in_a_task(&self, authority: Authority) -> Reply<Pass> {
        let task = me().spawn(create(authority, false, None));
        Reply::later(async { task.await? })
    }

    /// Has another tenant do so.
    pub fn issue_at(&self, desk: Ticket, authority: Authority) -> Reply<Pass> {
        Reply::later(me().open::<Desk>(&desk).issue(authority))
    }
}

#[derive(grano::Trace)]
pub struct Drawer(#[trace(skip)] Handle);

#[grano::object]
impl Drawer {
    pub fn try_it(&mut self) {
        self.0.peek();
    }
}

async fn create(authority: Authority, is_outright: bool, lifetime: Option<Duration>) -> Result<Pass> {
    let (peer, key) = (me(), authority.object.to_string());
    peer.create(&key, Cell::new(authority.object)).await?;
    let ticket = peer.mint::<Cell>(&key);
    mint(if is_outright { ticket.outright() } else { ticket.under(&grano::access()?) }, authority, lifetime)
        .await
}

async fn mint(mut mint: Mint<Decided>, parent: Authority, lifetime: Option<Duration>) -> Result<Pass> {
    let gate = new_id();
    if let Some(lifetime) = lifetime {
        // The margins allow for a wall clock that is read apart from ours, and may be rounded.
        let (earliest, margin) = (now() + span(lifetime), span(Duration::from_millis(50)));
        mint = mint.expires_in(lifetime);
        log(Event::Expires { gate, earliest: earliest - margin, latest: now() + span(lifetime) + margin });
    }
    let is_first_contact = client::roll(5) == 0;
    let authority = parent.granted(gate, is_first_contact);
    if is_first_contact {
        mint = mint.first_contact();
    }
    let ticket: Ticket = mint.await?.into_ticket();
    log(Event::Minted { authority: authority.clone(), ticket: ticket.to_string() });
    Ok(Pass { ticket, authority })
}

/// A tenant's front door.
pub struct Desk {
    tenant: Id,
}

#[grano::object]
impl Desk {
    pub(super) fn restore(key: &str) -> Result<Self> {
        Ok(Self { tenant: key.parse().map_err(Error::failed)? })
    }

    pub fn make(&self, id: Id) -> Ref<Cell> {
        Cell::live(&me(), id)
    }

    /// Makes a saved cell, and a ticket for it.
    pub async fn create(&self, lifetime: Option<Duration>) -> Result<Pass> {
        create(Authority { is_saved: true, ..Authority::of(new_id(), self.tenant) }, false, lifetime).await
    }

    pub fn issue(&self, authority: Authority) -> Reply<Pass> {
        Reply::later(create(authority, false, None))
    }

    pub async fn install_till(&self, till: Id) -> Result<Ticket> {
        tills::install(&me(), till).await
    }

    pub async fn install_archive(&self) -> Result<Ticket> {
        archives::install(&me()).await
    }

    pub async fn install_tray(&self) -> Result<Ticket> {
        posts::install(&me()).await
    }

    pub async fn revoke(&self, grant: GrantId, gate: Id) -> Result<()> {
        let closing = Closing::begin(gate);
        me().revoke(grant).await?;
        closing.acknowledge();
        Ok(())
    }

    pub fn take(&self, gift: Gift) {
        gift.accept().exercise();
    }

    pub fn sample(&self, gift: Gift) {
        gift.accept().peek();
    }

    /// Writes, and at once passes the reference to a tenant of this node, in a call pipelined on `open`.
    pub fn relay(&self, gift: Gift) {
        let (mut handle, Some(ticket)) = (gift.accept(), client::next_door()) else { return };
        (0..client::roll(3)).for_each(|_| handle.note(false));
        let gift = handle.give();
        log(Event::Relayed { handle: gift.handle, tenant: self.tenant });
        me().open::<Desk>(&ticket).keep(gift).on_reply(|kept| _ = noted("relaying a reference", kept));
    }

    /// Uses the reference for longer than a guest stays.
    pub fn keep(&self, gift: Gift) {
        let mut handle = gift.accept();
        tokio::spawn(async move {
            for _ in 0..7 {
                handle.peek();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }

    pub fn persist(&self, gift: Gift, length: Duration) {
        sharing::persist(gift.accept(), length);
    }

    pub fn poll(&self, gift: Gift, length: Duration) {
        tokio::spawn(polls::start(gift.accept(), length));
    }

    pub fn shelve(&self, gift: Gift) -> Ref<Shelf> {
        Ref::new(Shelf::new(gift.accept()))
    }

    /// Asks for replies of many sizes, all at once.
    pub fn drain(&self, gift: Gift) {
        let mut handle = gift.accept();
        (0..12).for_each(|_| handle.trade(0, Ballast::any_size() / 4));
    }

    /// Answers once it has begun to send one-way messages, which it does until the reference breaks.
    pub fn pester(&self, gift: Gift, slow_calls: usize) -> Reply<()> {
        // A late answer is dropped if its caller dies, and the first call's end must still be recorded.
        let begun = tokio::spawn(visitor::pester(gift.accept(), slow_calls));
        Reply::later(async { begun.await.map_err(Error::failed) })
    }

    pub fn flood(&self, gifts: Vec<Gift>) {
        tokio::spawn(swamp::flood(gifts.into_iter().map(Gift::accept).collect()));
    }

    pub fn take_ticket(&self, pass: Pass) {
        client::remember(pass);
    }

    /// Redeems a certificate twice at once after `delay`, whoever it names.
    pub fn redeem(&self, voucher: Voucher, delay: Duration) {
        let peer = me();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            let Voucher { certificate, bytes, authority, recipient } = voucher;
            for _ in 0..2 {
                let origin = Origin::Redeemed { certificate, by_recipient: recipient == peer.key().0 };
                let redeem = || Ref::from_cap(grano_vat::probe::redeem(peer.raw(), &bytes));
                Handle::obtain(authority.clone(), origin, client::stay_of(&peer), redeem).try_once();
            }
        });
    }
}

#[derive(Clone, grano::Data)]
pub struct Voucher {
    pub certificate: Id,
    pub bytes: Vec<u8>,
    pub authority: Authority,
    pub recipient: [u8; 32],
}
