//! The load: where new references come from, and the life of tickets.

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use grano::{Node, Peer, PublicKey, Ref, Ticket};
use grano_vat::probe;
use grano_vat::untyped::AsCap;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::handle::{Gift, Handle};
use super::objects::{Cell, Desk};
use super::{DESKS, Phase, Spec, TENANTS, moving, sharing};
use crate::record::{Authority, Event, Gate, Id, Lodging, Origin, Stay, log, new_id};

/// A ticket, and what it should open.
#[derive(Clone, grano::Data)]
pub struct Pass {
    pub ticket: Ticket,
    pub authority: Authority,
}

/// An open desk.
#[derive(Clone)]
pub struct Counter {
    pub desk: Ref<Desk>,
    pub ticket: Ticket,
    pub tenant: Id,
}

impl Counter {
    pub fn take(&self, gift: Gift) {
        self.desk.take(gift).on_reply(|taken| _ = noted("passing a reference", taken));
    }
}

struct Client {
    spec: Spec,
    node: PublicKey,
    me: Peer,
    /// Holds nothing but desks, so any cell that it reaches was reached by a guess.
    intruder: Peer,
    dice: Mutex<StdRng>,
    counters: Mutex<Vec<Option<Counter>>>,
    /// Revoked ones stay here, and go on being tried.
    passes: Mutex<VecDeque<Pass>>,
    is_resting: AtomicBool,
}

static CLIENT: OnceLock<Client> = OnceLock::new();

fn client() -> &'static Client {
    CLIENT.wait()
}

pub fn prepare(node: &Node, spec: &Spec) {
    let seed = spec.seed ^ ((spec.process.node as u64) << 48) ^ ((spec.process.life as u64) << 32);
    CLIENT.get_or_init(|| Client {
        spec: spec.clone(),
        node: node.key(),
        me: node.transient_peer(),
        intruder: node.transient_peer(),
        dice: Mutex::new(StdRng::seed_from_u64(seed)),
        counters: Mutex::new(vec![None; spec.relays.len() * DESKS]),
        passes: Mutex::default(),
        is_resting: AtomicBool::new(false),
    });
}

pub fn roll(sides: u64) -> u64 {
    client().dice.lock().random_range(0..sides)
}

pub fn millis_below(limit: u64) -> Duration {
    Duration::from_millis(roll(limit))
}

pub fn me() -> &'static Peer {
    &client().me
}

pub fn spec() -> &'static Spec {
    &client().spec
}

pub fn cert_ttl() -> Duration {
    client().spec.cert_ttl
}

pub fn is_resting() -> bool {
    client().is_resting.load(Ordering::Relaxed)
}

pub fn has_reached(phase: Phase) -> bool {
    client().spec.folder.has_reached(phase)
}

pub fn stay_of(peer: &Peer) -> Stay {
    let tenant = match peer.name().and_then(|name| name.split_once('-')) {
        Some(("tenant", _)) if peer.home() == Some(client().node) => return Stay::Settled,
        Some(("tenant", _)) => None,
        Some(("guest" | "nomad", id)) => id.parse().ok(),
        _ => return Stay::Visit,
    };
    let home = (0..spec().relays.len()).find(|&node| peer.home() == Some(super::key(node).public()));
    home.map_or(Stay::Visit, |home| Stay::Lodging(Lodging { home, tenant }))
}

pub fn any_counter() -> Option<Counter> {
    if spec().is_patient && has_reached(Phase::Lull) {
        return None;
    }
    let counters = client().counters.lock();
    let open = counters.iter().flatten().filter(|counter| Ref::failure(&counter.desk).is_none());
    open.choose(&mut *client().dice.lock()).cloned()
}

fn home_of(tenant: Id) -> Option<usize> {
    let counters = client().counters.lock();
    Some(counters.iter().position(|it| it.as_ref().is_some_and(|it| it.tenant == tenant))? / DESKS)
}

/// Whether another node may come to hold these gates. Odd nodes' never are, so their keepers acknowledge a
/// revocation as soon as they take over, when only the ledger's lease holds the old home back.
pub fn may_lend(gates: &[Gate]) -> bool {
    gates.iter().all(|gate| home_of(gate.maker).is_some_and(|home| home % 2 == 0))
}

pub fn any_pass() -> Option<Pass> {
    client().passes.lock().make_contiguous().choose(&mut *client().dice.lock()).cloned()
}

pub fn remember(pass: Pass) {
    let mut passes = client().passes.lock();
    passes.push_front(pass);
    passes.truncate(60);
}

/// Writes down the failure of an operation that carries no stamp.
pub fn noted<T>(doing: &str, result: grano::Result<T>) -> Option<T> {
    result.map_err(|error| log(Event::Trouble { doing: doing.into(), failure: error.into() })).ok()
}

pub async fn run(node: &Node, hermit: &Peer) -> Result<()> {
    let spec = &client().spec;
    spec.folder.reached(Phase::Load).await;
    let desks = (0..spec.relays.len() * DESKS).map(keep_desk_open);
    tokio::select! {
        _ = futures_util::future::join_all(desks) => {}
        () = start_references() => {}
        _ = futures_util::future::join_all([1, 2].map(|step| revoke_at_takeovers(node, step))) => {}
        () = super::hermit::run(hermit, spec) => {}
        () = spec.folder.reached(Phase::Rest) => client().is_resting.store(true, Ordering::Relaxed),
    }
    Ok(())
}

/// Opens the desk of a node's first tenant.
pub async fn open_desk(me: &Peer, node: usize) -> Option<Counter> {
    let (tenant, ticket) = client().spec.folder.read_desk(node, 0)?;
    Some(Counter { desk: noted("opening a desk", me.open(&ticket).await)?, ticket, tenant })
}

/// The ticket for a desk whose home is this node.
pub fn next_door() -> Option<Ticket> {
    let spec = &client().spec;
    Some(spec.folder.read_desk(spec.process.node, roll(TENANTS as u64) as usize)?.1)
}

async fn keep_desk_open(slot: usize) {
    let (node, place) = (slot / DESKS, slot % DESKS);
    loop {
        if let Some((tenant, ticket)) = client().spec.folder.read_desk(node, place)
            && let Some(desk) = noted("opening a desk", me().open::<Desk>(&ticket).await)
        {
            client().counters.lock()[slot] = Some(Counter { desk: desk.clone(), ticket, tenant });
            noted::<()>("holding a desk", Err(desk.broken().await));
        }
        sleep(Duration::from_millis(200)).await;
    }
}

async fn start_references() {
    let mut ticks = interval(Duration::from_secs(1) / client().spec.rate);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let Some(counter) = any_counter() else { continue };
        match (roll(21), any_pass()) {
            (0..8, _) => make(&counter).exercise(),
            (8..15, Some(pass)) => open(&pass, &pass.ticket, Origin::Opened).exercise(),
            (15, Some(pass)) => open(&pass, &pass.ticket.with_random_secret(), Origin::Forged).try_once(),
            (16, Some(pass)) => drop(tokio::spawn(revoke(pass))),
            (17, Some(pass)) => drop(me().spawn_own(sublet(pass))),
            (18, Some(pass)) if roll(2) == 0 => drop(me().spawn_own(sublet(pass))),
            (19, _) => share_without_a_ticket(&counter),
            _ => drop(me().spawn_own(create(counter))),
        }
    }
}

pub fn make(counter: &Counter) -> Handle {
    let object = new_id();
    let authority = Authority::of(object, counter.tenant);
    Handle::obtain(authority, Origin::Made, Stay::Settled, || counter.desk.make(object).into_ref())
}

/// Some of these are never revoked, so that only their holders keep the gate.
fn share_without_a_ticket(counter: &Counter) {
    let delay = time_to_revoke();
    sharing::spread(make(counter).borrow_for((roll(3) > 0).then_some(delay)), outlast(delay));
}

/// Some revocations come late enough to find another process in charge.
fn time_to_revoke() -> Duration {
    millis_below(if roll(4) == 0 { cert_ttl().as_millis() as u64 } else { 300 })
}

fn outlast(delay: Duration) -> Duration {
    delay * 5 / 4 + Duration::from_millis(300)
}

fn open(pass: &Pass, ticket: &Ticket, origin: Origin) -> Handle {
    Handle::obtain(pass.authority.clone(), origin, Stay::Settled, || me().open::<Cell>(ticket).into_ref())
}

fn spread(pass: Pass) {
    for counter in [any_counter(), any_counter()].into_iter().flatten() {
        noted("passing a ticket", counter.desk.oneway().take_ticket(pass.clone()));
    }
    remember(pass);
}

async fn create(counter: Counter) {
    let lifetime = (roll(6) == 0).then(|| Duration::from_secs(5 + roll(20)));
    let Some(pass) = noted("creating", counter.desk.create(lifetime).await) else { return };
    spread(pass.clone());
    if let Some(lifetime) = lifetime {
        let lead = Duration::from_millis(500) + millis_below(4500);
        sleep(lifetime - lead).await;
        // Calls that began after the rest would be cut off by the audit's end.
        if !is_resting() {
            sharing::spread(open(&pass, &pass.ticket, Origin::Opened), outlast(lead));
        }
    }
}

async fn sublet(parent: Pass) {
    let (mut minter, is_outright) = (open(&parent, &parent.ticket, Origin::Opened), roll(4) == 0);
    let (way, tenant) = (roll(6), parent.authority.tenant);
    let other = neighbour_or_stranger(tenant).filter(|&(other, _)| other != tenant);
    if let Some(fetched) =
        other.clone().filter(|_| way == 0).and_then(|(other, desk)| minter.fetch_from(other, desk))
    {
        minter = fetched;
    }
    let minted = match (way, other) {
        (4, _) => minter.cell.issue_in_a_task(minter.authority.minted(new_id(), false)),
        (5, Some((tenant, desk))) => {
            minter.cell.issue_at(desk, Authority { tenant, ..minter.authority.minted(new_id(), false) })
        }
        (0..2, _) => minter.cell.issue(minter.authority.minted(new_id(), is_outright), is_outright),
        _ => minter.cell.sublet(parent.authority),
    };
    // This fails whenever the parent is closed or out of reach, or the ticket could outlast it, so a failure is no trouble.
    if let Ok(pass) = minted.await {
        spread(pass);
    }
}

/// A lasting tenant and its desk. Half of the time it has the same home as this one.
fn neighbour_or_stranger(tenant: Id) -> Option<(Id, Ticket)> {
    let spec = &client().spec;
    let node = if roll(2) == 0 { home_of(tenant)? } else { roll(spec.relays.len() as u64) as usize };
    spec.folder.read_desk(node, roll(TENANTS as u64) as usize)
}

fn counter_of(host: PublicKey) -> Option<Counter> {
    let is_open = |counter: &&Counter| counter.ticket.host() == host && Ref::failure(&counter.desk).is_none();
    client().counters.lock().iter().flatten().find(is_open).cloned()
}

async fn revoke(pass: Pass) {
    let gate = pass.authority.grant();
    // Some users are under way when the revocation comes.
    open(&pass, &pass.ticket, Origin::Opened).exercise();
    let (delay, mut share) = (time_to_revoke(), open(&pass, &pass.ticket, Origin::Opened));
    let busy = (roll(3) == 0).then(|| share.fetch().unwrap_or_else(|| share.fork()));
    sharing::spread(share, outlast(delay));
    if roll(8) == 0 && pass.authority.gates.iter().all(|gate| gate.is_membrane) {
        let share = open(&pass, &pass.ticket, Origin::Opened);
        tokio::spawn(moving::wash_in_a_shared_box(share, pass.clone(), outlast(delay)));
    }
    sleep(delay).await;
    let Some(counter) = counter_of(pass.ticket.host()).filter(|_| !is_resting()) else { return };
    busy.into_iter().for_each(sharing::pile_up);
    noted("revoking", counter.desk.revoke(pass.ticket.grant_id(), gate).await);
}

/// Keeps shares of a node that this one keeps for in use, and revokes them the moment that it stands in for that node,
/// which may be running still.
async fn revoke_at_takeovers(node: &Node, step: usize) {
    let spec = &client().spec;
    let home = (spec.process.node + spec.relays.len() - step) % spec.relays.len();
    let desks: Vec<_> = (0..TENANTS).filter_map(|tenant| spec.folder.read_desk(home, tenant)).collect();
    let (home, length) = (super::key(home).public(), cert_ttl() * 2 / 3);
    let mut in_use = VecDeque::new();
    for tick in 0_u64.. {
        sleep(length / 400).await;
        if node.ledger_status().iter().any(|ledger| ledger.home == home && ledger.is_serving) {
            for (Pass { ticket, authority }, desk) in in_use.drain(..) {
                let gate = authority.grant();
                let revoked = me().open::<Desk>(desk).revoke(ticket.grant_id(), gate);
                revoked.on_reply(|revoked| _ = noted("revoking", revoked));
            }
        } else if tick % 30 == 0 {
            let with_desk = |pass: &Pass| {
                let (_, desk) = desks.iter().find(|(tenant, _)| *tenant == pass.authority.tenant)?;
                Some((pass.clone(), desk))
            };
            let Some((pass, desk)) = client().passes.lock().iter().find_map(with_desk) else { continue };
            sharing::spread(open(&pass, &pass.ticket, Origin::Opened), length);
            in_use.push_front((pass, desk));
            in_use.truncate(12);
        }
    }
}

/// Has another peer of this node claim the identifier of `cell`, now and after it may have been released.
pub fn impersonate(cell: &Ref<Cell>, authority: Authority) {
    let (Some(id), Some(counter)) = (probe::export_id(cell.as_cap()), Ref::host(cell).and_then(counter_of))
    else {
        return;
    };
    tokio::spawn(async move {
        let Ok(desk) = client().intruder.open::<Desk>(&counter.ticket).await else { return };
        for guess in [id, id + 1, new_id(), id] {
            if probe::export_id(desk.as_cap()).is_some() {
                let forge = || Ref::from_cap(probe::forge(desk.as_cap(), guess));
                Handle::obtain(authority.clone(), Origin::Forged, Stay::Settled, forge).try_once();
            }
            sleep(millis_below(2000)).await;
        }
    });
}
