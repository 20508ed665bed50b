//! Each machine's real transport, driven as the runtime drives it, but with no TCP to fall back on.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use grano_runtime::OutputRule;
use grano_transport::{Socket, Transport};
use grano_vat::{LinkId, TICK, Vat};

use super::medium::{Climate, Medium, listener};
use super::path::Paths;
use super::{Network, Ready, machine_of};
use crate::machine::{Machine, key};

const REDIAL: Duration = Duration::from_millis(150);
/// How long a new connection has to prove itself.
const PROBATION: Duration = Duration::from_secs(1);
/// The last is more than any honest node says for long.
const LAGS_MS: [u64; 5] = [0, 4, 60, 300, 100_000];

pub struct Datagrams {
    medium: Medium,
    /// Absent until a node's process has had its first turn.
    stations: Vec<Option<Station>>,
    rng: Rng,
}

struct Station {
    transport: Transport,
    output: OutputRule<LinkId>,
    routes: BTreeMap<LinkId, Route>,
    /// When the transport's timer is due.
    due: Duration,
    /// It says that it is behind, by an amount that keeps changing.
    is_strained: bool,
}

#[derive(Default)]
struct Route {
    machine: Option<usize>,
    opened: Duration,
    next_dial: Duration,
}

impl Station {
    fn new(node: usize, machine: &Machine, climate: Climate, rng: &mut Rng) -> Station {
        let random = std::array::from_fn(|_| rng.u8(..));
        let transport = Transport::new(machine.vat.clone(), &key(node, None), random);
        let (output, routes, is_strained) =
            (OutputRule::default(), BTreeMap::new(), rng.f64() < climate.strain);
        Station { transport, output, routes, due: Duration::ZERO, is_strained }
    }

    /// Dials for a link that needs it, or closes one that has ended.
    fn look_after(
        &mut self,
        link: LinkId,
        (vat, machines): (&Vat, &[Machine]),
        socket: &mut dyn Socket,
        now: Duration,
    ) {
        let Some(status) = vat.links().status(link).filter(|status| !status.is_closed) else {
            self.routes.remove(&link);
            return self.transport.close(socket, vat.now(), link);
        };
        if !status.is_bound {
            self.transport.flush(socket, vat.now(), link, true);
        }
        let route = self.routes.entry(link).or_default();
        route.machine = route.machine.or_else(|| machine_of(vat, link, machines));
        let is_sound = now < route.opened + PROBATION || !status.until_overdue.is_zero();
        let is_connected = is_sound && self.transport.proven(link).is_some();
        if let Some(machine) = route.machine.filter(|_| !is_connected && now >= route.next_dial) {
            route.next_dial = now + REDIAL;
            self.transport.dial(socket, vat.now(), link, listener(machine));
        }
    }
}

impl Datagrams {
    pub fn new(nodes: usize, paths: Paths, climate: Climate, mut rng: Rng, trace: bool) -> Datagrams {
        let medium = Medium::new(nodes, paths, climate, rng.fork(), trace);
        Datagrams { medium, stations: (0..nodes).map(|_| None).collect(), rng }
    }
}

impl Network for Datagrams {
    fn paths(&mut self) -> &mut Paths {
        &mut self.medium.paths
    }

    fn neighbours(&self, node: usize) -> Vec<usize> {
        self.stations[node]
            .iter()
            .flat_map(|it| it.routes.values())
            .filter_map(|route| route.machine)
            .collect()
    }

    fn reset(&mut self, node: usize, _other: usize) {
        self.medium.rebind(node);
    }

    fn unplug(&mut self, node: usize) {
        self.stations[node] = None;
        self.medium.rebind(node);
    }

    fn next_event(&self, machines: &[Machine]) -> Option<Duration> {
        let next = |(node, station): (usize, &Option<Station>)| {
            let due = self.medium.next_arrival(node).into_iter().fold(station.as_ref()?.due, Duration::min);
            Some(due.max(machines[node].paused_until))
        };
        self.stations.iter().enumerate().filter_map(next).min()
    }

    fn receive(&mut self, node: usize, machines: &[Machine], now: Duration) -> bool {
        let station = self.stations[node].get_or_insert_with(|| {
            // Nobody was listening.
            while self.medium.read(node, now).is_some() {}
            Station::new(node, &machines[node], self.medium.climate, &mut self.rng)
        });
        let mut is_active = now >= station.due;
        while let Some((address, mut bytes)) = self.medium.read(node, now) {
            let (socket, time) = (&mut self.medium.socket(node, now), machines[node].vat.now());
            let link = station.transport.receive(socket, time, address, &mut bytes);
            link.into_iter().for_each(|link| station.output.heard(link));
            // Its timers may have changed.
            (is_active, station.due) = (true, now);
        }
        is_active
    }

    fn has_output(&self, node: usize) -> bool {
        self.stations[node].as_ref().is_some_and(|station| station.output.deadline().is_some())
    }

    fn flush(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let Some(station) = &mut self.stations[node] else { return };
        let (vat, socket) = (&*machines[node].vat, &mut self.medium.socket(node, now));
        let Ready { unconnected, urgent, ordinary } =
            Ready::take(&machines[node], &mut station.output, |link| station.transport.path(vat.now(), link));
        urgent.into_iter().for_each(|link| station.transport.flush(socket, vat.now(), link, true));
        unconnected.into_iter().for_each(|link| station.look_after(link, (vat, machines), socket, now));
        ordinary.into_iter().for_each(|link| station.transport.flush(socket, vat.now(), link, false));
        station.transport.send(socket, vat.now());
        while let Some(link) = station.transport.next_changed() {
            if station.transport.proven(link).is_some() {
                station.routes.entry(link).or_default().opened = now;
            }
            station.look_after(link, (vat, machines), socket, now);
        }
        // The machine's clock may be slow.
        let wait = (station.transport.deadline() - vat.now()).min(TICK).mul_f64(1.005);
        station.due = now + wait + Duration::from_micros(10);
    }

    fn maintain(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let Some(station) = &mut self.stations[node] else { return };
        if station.is_strained && self.rng.usize(..8) == 0 {
            station.transport.set_lag(Duration::from_millis(LAGS_MS[self.rng.usize(..LAGS_MS.len())]));
        }
        for link in station.routes.keys().copied().collect::<Vec<_>>() {
            station.look_after(
                link,
                (&machines[node].vat, machines),
                &mut self.medium.socket(node, now),
                now,
            );
        }
    }

    fn meddle(&mut self, node: usize, now: Duration) {
        self.medium.eavesdropper.meddle(node).into_iter().for_each(|packet| self.medium.inject(packet, now));
    }

    fn race(&mut self, node: usize, count: usize) {
        self.medium.eavesdropper.races.insert(node, count);
    }

    fn violation(&self) -> Option<String> {
        self.medium.eavesdropper.violation()
    }
}
