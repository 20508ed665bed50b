//! The first worker's part: giving links to the others, and taking them back.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use grano_transport::{Address, Socket as _, Transport};
use grano_vat::{Env, LinkId, Time, WorkerId};
use mio::Token;
use tracing::debug;

use super::balance::{Balance, FULL, Move, Reading};
use super::lodgers::{HEAVY_LATELY, Lodgers};
use super::{Crew, FIRST};
use crate::desk::{Berth, Letter, SPAN, Tenancy, Traffic};
use crate::network::Route;
use crate::socket;
use crate::tcp::TcpTransport;
use crate::udp::UdpSockets;

/// Each takes several system calls.
const MOVES_PER_TURN: usize = 8;
const LODGERS_PER_TURN: usize = 64;
/// A worker with more letters than this has two turns' worth waiting.
const MANY_LETTERS: usize = 256;
/// Beside a crowd, a link with less traffic than this is not worth a review.
const LIGHT_LATELY: u64 = HEAVY_LATELY / 8;
/// The pause after a worker or a socket could not be made.
const RETRY: Duration = Duration::from_secs(1);

/// What carries the first worker's links.
pub(crate) struct Transports<'a> {
    pub(crate) datagrams: &'a mut Transport,
    pub(crate) sockets: &'a mut UdpSockets,
    pub(crate) tcp: &'a mut TcpTransport,
    pub(crate) routes: &'a HashMap<LinkId, Route>,
}

/// The one way by which a link gets through.
enum Way {
    Datagrams(Address),
    /// With when its route next has something to do, such as trying datagrams again.
    Stream(Token, Time),
}

impl Transports<'_> {
    /// Only a link that has one may leave the first worker.
    fn way(&self, link: LinkId) -> Option<Way> {
        let route = self.routes.get(&link)?;
        match self.datagrams.steady_address(link) {
            Some(address) => route.streams.is_empty().then_some(Way::Datagrams(address)),
            None => route.settled_stream().map(|(token, errand)| Way::Stream(token, errand)),
        }
    }
}

/// A link that has had traffic lately, or that another worker has.
struct Place {
    worker: WorkerId,
    traffic: Traffic,
    /// Its traffic in the last few reviews.
    lately: u64,
    is_recalled: bool,
    has_socket: bool,
    /// When it must visit the first worker.
    errand: Time,
}

impl Place {
    fn new(worker: WorkerId, traffic: Traffic, lately: u64) -> Self {
        Self { worker, traffic, lately, is_recalled: false, has_socket: false, errand: Time::NEVER }
    }

    /// The kernel compares each datagram for the shared socket with every other socket at its port. A crowd has too
    /// many datagrams for that, so beside one only heavy links have sockets.
    fn deserves_socket(&self, lodgers: &Lodgers) -> bool {
        lodgers.len() == 0 || self.lately >= if self.has_socket { LIGHT_LATELY } else { HEAVY_LATELY }
    }
}

pub(crate) struct Spreading {
    crew: Arc<Crew>,
    places: HashMap<LinkId, Place>,
    lodgers: Lodgers,
    /// How many links each worker has been given. The first's count stays zero.
    given: Vec<usize>,
    /// The links that will go to another worker, once the first has them.
    plan: Vec<(LinkId, WorkerId)>,
    balance: Balance,
    last_review: Time,
    /// How many more UDP sockets may be made for single links.
    spare_sockets: usize,
    is_restless: bool,
}

impl Spreading {
    pub(crate) fn new(crew: Arc<Crew>, is_restless: bool) -> Self {
        let (places, plan, balance) = Default::default();
        let (given, last_review) = (vec![0; crew.first.max_workers()], crew.vat.now());
        Self {
            crew,
            places,
            lodgers: Lodgers::new(given.len()),
            given,
            plan,
            balance,
            last_review,
            spare_sockets: socket::descriptors() / 4,
            is_restless,
        }
    }

    /// Counts a packet that the first worker has taken or sent.
    #[inline]
    pub(crate) fn count(&mut self, link: LinkId, bytes: usize) {
        if self.given.len() > 1 {
            let new = || Place::new(FIRST, Traffic::default(), 0);
            self.places.entry(link).or_insert_with(new).traffic.count(bytes);
        }
    }

    fn worker_of(&self, link: LinkId) -> WorkerId {
        self.lodgers.home(link).or_else(|| Some(self.places.get(&link)?.worker)).unwrap_or(FIRST)
    }

    pub(crate) fn lodgers(&self) -> usize {
        self.lodgers.len()
    }

    /// Whether the datagrams that have been passed on to a crowd's workers are piling up.
    pub(crate) fn is_backlogged(&self) -> bool {
        self.lodgers.len() > 0 && self.crew.envs().skip(1).any(|env| env.desk.letters.len() > MANY_LETTERS)
    }

    pub(crate) fn is_away(&self, link: LinkId) -> bool {
        self.worker_of(link) != FIRST
    }

    /// For a datagram of a link that is away.
    pub(crate) fn pass_on(&self, link: LinkId, address: Address, datagram: &[u8]) {
        self.crew.env(self.worker_of(link)).leave(Letter::Datagram(address, datagram.to_vec()));
    }

    /// Asks for a link back, if it is away.
    pub(crate) fn recall(&mut self, link: LinkId) {
        if let Some(place) = self.places.get_mut(&link).filter(|it| it.worker != FIRST && !it.is_recalled) {
            place.is_recalled = true;
            self.crew.env(place.worker).leave(Letter::GiveBack(link));
        } else if let Some(worker) = self.lodgers.home(link) {
            self.crew.env(worker).leave(Letter::GiveBack(link));
        }
    }

    /// Has one of a crowd's links, which needs nothing just now, go to another worker for good.
    pub(crate) fn lodge(&mut self, link: LinkId) {
        if self.given.len() > 1 && self.places.get(&link).is_none_or(|it| it.lately < HEAVY_LATELY) {
            self.lodgers.arrivals.push_back(link);
        }
    }

    pub(crate) fn has_letters(&self) -> bool {
        !self.crew.first.desk.letters.is_empty()
    }

    /// Takes what the other workers have left. Returns the links that have come back.
    pub(crate) fn read_letters(
        &mut self,
        Transports { datagrams, sockets, tcp, .. }: Transports<'_>,
        heard: &mut dyn FnMut(LinkId),
    ) -> Vec<LinkId> {
        let mut returned = Vec::new();
        for _ in 0..self.crew.first.desk.letters.len() {
            match self.crew.first.desk.letters.pop() {
                Some(Letter::Returned(connections, berth, Tenancy { traffic, .. })) => {
                    let link = connections.link;
                    datagrams.attach(connections);
                    match berth {
                        Berth::Udp(socket) => {
                            self.spare_sockets += 1;
                            sockets.retire(socket);
                        }
                        Berth::Web(socket) => _ = sockets.web.adopt(socket),
                        Berth::Tcp(stream) => tcp.adopt(stream),
                        Berth::Shared => {}
                    }
                    if let Some(worker) = self.lodgers.remove(link) {
                        let lately = traffic.take();
                        self.places.insert(link, Place::new(worker, traffic, lately));
                    }
                    self.place(link, FIRST);
                    self.crew.vat.links().carry(link);
                    returned.push(link);
                }
                Some(Letter::Unknown(link)) if !self.is_away(link) => self.crew.vat.links().carry(link),
                Some(Letter::Datagram(address, mut bytes)) => match datagrams.link_away(&bytes) {
                    Some(link) => self.pass_on(link, address, &bytes),
                    None => {
                        _ = datagrams
                            .receive(sockets, self.crew.vat.now(), address, &mut bytes)
                            .map(&mut *heard)
                    }
                },
                Some(Letter::Output(address, bytes, size)) => sockets.send(address, &bytes, size),
                _ => {}
            }
        }
        returned
    }

    fn place(&mut self, link: LinkId, worker: WorkerId) {
        let place = self.places.get_mut(&link).expect("a link that moves has a place");
        let before = std::mem::replace(&mut place.worker, worker);
        place.is_recalled = false;
        if worker == FIRST {
            (place.has_socket, place.errand) = (false, Time::NEVER);
        }
        let (other, change) = if worker == FIRST { (before, -1) } else { (worker, 1) };
        self.count_given(other, change);
    }

    fn count_given(&mut self, other: WorkerId, change: isize) {
        let given = &mut self.given[usize::from(other.0)];
        *given = given.strict_add_signed(change);
        self.crew.env(other).desk.is_needed.store(*given > 0, Relaxed);
        self.crew.first.pool.set_workers(1 + self.given.iter().filter(|&&links| links > 0).count());
    }

    /// Call it each turn.
    pub(crate) fn spread(&mut self, now: Time, mut transports: Transports<'_>) {
        // They are read after the moves, and so by the links' new workers.
        for (address, bytes) in transports.datagrams.take_first_datagrams() {
            self.crew.first.desk.put(Letter::Datagram(address, bytes));
        }
        if self.given.len() > 1 && now >= self.last_review + SPAN {
            let has_crowd = transports.datagrams.totals().connections + self.lodgers.len()
                > self.crew.vat.config().eager_links;
            self.review(now, has_crowd && !self.is_restless, |link| {
                transports.way(link).is_some() && !transports.datagrams.is_new(link)
            });
        }
        if self.plan.is_empty() && self.lodgers.arrivals.is_empty() || self.crew.vat.has_results() {
            return;
        }
        for _ in 0..LODGERS_PER_TURN {
            let is_balanced = |link| self.places.get(&link).is_some_and(|it| it.worker != FIRST);
            let Some(link) = self.lodgers.next_arrival(is_balanced) else { break };
            if let Err(error) = self.give(link, self.lodgers.emptiest(), true, &mut transports) {
                debug!(%error, "cannot start another worker");
                self.lodgers.arrivals.clear();
            }
        }
        let mut plan = std::mem::take(&mut self.plan);
        let due: Vec<_> =
            plan.extract_if(.., |(link, _)| !self.is_away(*link)).take(MOVES_PER_TURN).collect();
        self.plan = plan;
        for (link, worker) in due {
            if let Err(error) = self.give(link, worker, false, &mut transports) {
                debug!(%error, "cannot give a link to another worker");
                (self.plan, self.last_review) = (Vec::new(), now + RETRY);
                return;
            }
        }
    }

    fn give(
        &mut self,
        link: LinkId,
        worker: WorkerId,
        is_lodger: bool,
        transports: &mut Transports<'_>,
    ) -> std::io::Result<()> {
        // A link that this node has dialled is patient for the other end's sake. No review would see to a stream's errand.
        let may_lodge = |way: &Way| matches!(way, Way::Datagrams(Address { local: Some(_), .. }));
        let way = transports.way(link).filter(|it| !is_lodger || may_lodge(it));
        let traffic = match is_lodger {
            true => Some(Traffic::default()),
            false => self.places.get(&link).map(|place| place.traffic.clone()),
        };
        let Some((way, traffic)) = way.zip(traffic) else { return Ok(()) };
        while self.crew.others().count() < worker.0.into() {
            self.crew.grow(transports.datagrams, &transports.sockets.web)?;
        }
        let Some(berth) = self.berth(link, &way, worker, is_lodger, transports)? else { return Ok(()) };
        let address = if let Way::Datagrams(address) = way { Some(address) } else { None };
        debug!(address = ?address.map(|it| it.remote), worker = worker.0, "a link has gone to another worker");
        if is_lodger {
            self.places.remove(&link);
            self.lodgers.add(link, worker);
            self.count_given(worker, 1);
        } else {
            self.place(link, worker);
        }
        self.crew.first.counters.links_moved.add(1);
        self.crew.env(worker).leave(Letter::Carry(
            transports.datagrams.send_away(link),
            berth,
            Tenancy { address, traffic, is_lodger },
        ));
        Ok(())
    }

    /// Takes out the socket that goes with a link, unless that has closed.
    fn berth(
        &mut self,
        link: LinkId,
        way: &Way,
        worker: WorkerId,
        is_lodger: bool,
        Transports { datagrams, sockets, tcp, .. }: &mut Transports<'_>,
    ) -> std::io::Result<Option<Berth>> {
        let place = self.places.get_mut(&link).filter(|_| !is_lodger);
        Ok(match (way, place) {
            (&Way::Stream(token, errand), place) => place
                .and_then(|place| tcp.send_away(token).map(Berth::Tcp).inspect(|_| place.errand = errand)),
            _ if datagrams.datagrams(link).is_relayed => Some(Berth::Shared),
            (Way::Datagrams(address), _) if address.is_websocket() => {
                let worker = self.crew.env(worker).clone();
                sockets.web.send_away(self.crew.vat.now(), address.remote, worker).map(Berth::Web)
            }
            (&Way::Datagrams(address), Some(place))
                if place.deserves_socket(&self.lodgers) && self.spare_sockets > 0 =>
            {
                let socket = sockets.dedicate(address)?;
                self.spare_sockets -= 1;
                place.has_socket = true;
                Some(Berth::Udp(socket))
            }
            _ => Some(Berth::Shared),
        })
    }

    fn review(&mut self, now: Time, has_crowd: bool, is_steady: impl Fn(LinkId) -> bool) {
        let reviews = (now - std::mem::replace(&mut self.last_review, now)).div_duration_f32(SPAN) as u32;
        let loads = self
            .crew
            .envs()
            .map(|env| (env.desk.load(), env.desk.waits()))
            .chain(std::iter::repeat((0., 0.)));
        let mut workers: Vec<_> = loads
            .take(self.given.len())
            .map(|(load, waits)| Reading { load, waits, links: Vec::new() })
            .collect();
        let may_give = self.is_restless || workers[0].load >= FULL;
        // These come back, to leave their sockets or for an errand, and go again.
        let mut visitors = Vec::new();
        self.places.retain(|&link, place| {
            place.lately = place.lately * 3 / 4 + place.traffic.take();
            let is_undeserving = place.has_socket && !place.deserves_socket(&self.lodgers);
            if !place.is_recalled && (is_undeserving || now >= place.errand) {
                visitors.push(Move::Link { link, to: place.worker.0.into() });
            }
            if has_crowd && place.worker == FIRST && place.lately < LIGHT_LATELY {
                return false;
            }
            if place.worker != FIRST || may_give && is_steady(link) {
                workers[usize::from(place.worker.0)].links.push((link, place.lately));
            }
            place.worker != FIRST || place.lately > 0
        });
        let instant = std::time::Instant::now();
        self.balance.usage = self.crew.envs().filter(|env| env.desk.is_needed()).map(|env| env.desk.shortage.usage(instant)).fold((0., 0.), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        self.crew.envs().for_each(|env| env.desk.shortage.2.store(self.balance.ceiling.is_some(), Relaxed));
        self.balance.stride = self.crew.first.efforts.longest_stride();
        let moves =
            if self.is_restless { at_random(&workers) } else { self.balance.review(workers, reviews) };
        let mut moved = HashSet::default();
        let mut plan = Vec::new();
        for step in moves.into_iter().chain(visitors) {
            match step {
                Move::Link { link, to } if moved.insert(link) => {
                    self.recall(link);
                    plan.extend((to > 0).then_some((link, WorkerId(to as u8))));
                }
                Move::Link { .. } => {}
                Move::Tasks { from, to } => {
                    self.crew.env(WorkerId(from as u8)).desk.relief.store(to as u8 + 1, Relaxed);
                }
            }
        }
        self.plan.retain(|it| !moved.contains(&it.0));
        self.plan.append(&mut plan);
    }
}

/// See [`NetConfig::has_restless_workers`](crate::NetConfig).
fn at_random(workers: &[Reading<LinkId>]) -> Vec<Move<LinkId>> {
    let links = workers.iter().enumerate().flat_map(|(at, it)| it.links.iter().map(move |link| (at, link.0)));
    let chosen = links.filter(|&(at, _)| rand::random_ratio(1, if at == 0 { 2 } else { 8 }));
    let any = || rand::random_range(0..workers.len().min(4));
    chosen
        .map(|(_, link)| Move::Link { link, to: any() })
        .chain([Move::Tasks { from: any(), to: any() }])
        .collect()
}
