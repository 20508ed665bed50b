//! A host with one core and several tenants, and open loops of callers, on virtual time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use grano_vat::{
    Call, Cap, Config, ErrorKind, Method, Pause, Payload, Peer, Responder, Result, Servant, TICK, Time, turn,
};

use crate::net::{GATEWAY, HOST, Net, THIRD, ready};

/// What one method takes, and how many fit in a second.
pub const WORK: Duration = Duration::from_micros(250);
pub const FITS: f64 = 4000.;
const STEP: Duration = Duration::from_millis(1);

#[derive(Clone)]
struct Worker {
    spend: Arc<dyn Fn(Duration) + Send + Sync>,
    unsaved: Unsaved,
}

/// Stands for a ledger that commits one save in each step.
type Unsaved = Arc<Mutex<VecDeque<Pause>>>;

impl Servant for Worker {
    fn method(&self, name: &str) -> Option<Method> {
        let index = ["new", "work", "save", "use", "glance", "try"].iter().position(|it| *it == name)? as u32;
        Some(Method { index, exclusive: false, is_async: false })
    }

    fn call(&self, Call { method, payload, responder }: Call) {
        match method {
            0 => responder.reply(Ok(Payload::of_cap(Cap::new(Box::new(self.clone()))))),
            1 => {
                (self.spend)(WORK);
                responder.reply(Ok(Payload::default()));
            }
            2 => {
                self.unsaved.lock().unwrap().extend(turn::this().unwrap().pause());
                responder.reply(Ok(Payload::default()));
            }
            3 => payload.caps[0].deliver(Payload::call("work"), responder),
            4 => {
                (self.spend)(WORK / 10);
                responder.reply(Ok(Payload::default()));
            }
            _ => drop(payload.caps[0].call(Payload::call("work"))),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Manner {
    Call,
    /// A call that takes a tenth as long.
    Quick,
    /// It makes a call only if `ready` has no wait.
    Polite,
    Send,
    /// A call after which the object waits for the ledger.
    Save,
    /// It hands the object to a third node, which calls it.
    Share,
}

/// What has become of the messages of one stretch of time.
#[derive(Default)]
pub struct Tally {
    pub waits: Vec<Duration>,
    pub refused: usize,
}

/// Some callers, each of whom has objects of her own.
pub struct Callers {
    pub manner: Manner,
    /// By tenant. Tenant n gets 1/n of what the first does.
    pub objects: Vec<Vec<Cap>>,
    tally: Arc<Mutex<Tally>>,
    owed: f64,
}

impl Callers {
    pub fn of(objects: Vec<Vec<Cap>>, manner: Manner) -> Callers {
        Callers { manner, objects, tally: Arc::default(), owed: 0. }
    }

    /// Leaves out the messages that have been sent so far.
    pub fn forget(&mut self) {
        self.tally = Arc::default();
    }

    pub fn refused(&self) -> usize {
        self.tally.lock().unwrap().refused
    }

    pub fn served(&self) -> usize {
        self.tally.lock().unwrap().waits.len()
    }

    pub fn p99(&self) -> Duration {
        let waits = &mut self.tally.lock().unwrap().waits;
        waits.sort();
        waits[waits.len() * 99 / 100]
    }
}

pub struct Stage {
    pub tenants: Vec<Arc<Peer>>,
    bob: Cap,
    unsaved: Unsaved,
    draws: u64,
    next_tick: Time,
    /// This node neither sends nor receives.
    pub cut_off: Option<usize>,
    /// The part of the host's core that other programs take.
    pub stolen: f64,
    pub net: Net,
}

impl Stage {
    pub fn new(tenants: usize) -> Stage {
        Stage::with(tenants, &Config::default())
    }

    pub fn with(tenants: usize, config: &Config) -> Stage {
        let mut net = Net::with(config);
        let worker = Worker { spend: Arc::new(net.nodes[HOST].spender()), unsaved: Unsaved::default() };
        let (tenants, bob) = (net.peers(HOST, tenants), net.peer(THIRD));
        tenants.iter().chain([&bob]).for_each(|it| it.set_root(it.host(Box::new(worker.clone()))));
        let alice = net.peer(GATEWAY);
        net.ask_each(std::slice::from_ref(&bob), &tenants[0], "new");
        let bob = net.ask_each(&[alice], &bob, "new").remove(0);
        Stage {
            tenants,
            bob,
            unsaved: worker.unsaved,
            draws: 0,
            next_tick: Time(0),
            cut_off: None,
            stolen: 0.,
            net,
        }
    }

    /// New peers on `node`, each with this many `objects` at every tenant.
    pub fn callers(&mut self, node: usize, peers: usize, objects: usize, manner: Manner) -> Callers {
        let peers = self.net.peers(node, peers);
        let holders: Vec<_> = peers.iter().cycle().take(peers.len() * objects).cloned().collect();
        Callers::of(self.tenants.iter().map(|it| self.net.ask_each(&holders, it, "new")).collect(), manner)
    }

    fn draw(&mut self) -> f64 {
        self.draws += 1;
        (xxhash_rust::xxh3::xxh3_64(&self.draws.to_le_bytes()) >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn issue(&mut self, callers: &Callers) {
        let weights = || (1..=callers.objects.len()).map(|n| 1. / n as f64);
        let mut point = self.draw() * weights().sum::<f64>();
        let tenant = weights().position(|weight| {
            point -= weight;
            point < 0.
        });
        let objects = &callers.objects[tenant.unwrap_or(0)];
        let object = &objects[(self.draw() * objects.len() as f64) as usize];
        let (vat, tally) = (self.net.nodes[HOST].vat.clone(), callers.tally.clone());
        let sent = vat.now();
        let note = move |result: Result<Payload>| match result {
            Ok(_) => tally.lock().unwrap().waits.push(vat.now() - sent),
            Err(error) if error.kind() == ErrorKind::Overloaded => tally.lock().unwrap().refused += 1,
            Err(_) => tally.lock().unwrap().waits.push(Duration::MAX),
        };
        match callers.manner {
            Manner::Polite if ready(&mut Box::pin(object.ready())).is_none() => {}
            Manner::Call | Manner::Polite => object.deliver(Payload::call("work"), Responder::callback(note)),
            Manner::Quick => object.deliver(Payload::call("glance"), Responder::callback(note)),
            Manner::Save => object.deliver(Payload::call("save"), Responder::callback(note)),
            Manner::Send => note(object.send(Payload::call("work")).map(|()| Payload::default())),
            Manner::Share => {
                let gift = Payload { caps: [object.clone()].into_iter().collect(), ..Payload::call("use") };
                self.bob.deliver(gift, Responder::callback(note));
            }
        }
    }

    /// Each group sends at its multiple of what fits, at random times.
    pub fn run(&mut self, seconds: f64, groups: &mut [(&mut Callers, f64)]) {
        let host = self.net.nodes[HOST].vat.clone();
        for _ in 0..(seconds / STEP.as_secs_f64()) as usize {
            for (callers, times) in groups.iter_mut() {
                callers.owed += *times * FITS * STEP.as_secs_f64();
                while callers.owed > 0. {
                    callers.owed += (1. - self.draw()).ln();
                    self.issue(callers);
                }
            }
            for node in [GATEWAY, THIRD] {
                self.net.nodes[node].spender()(STEP);
                self.net.nodes[node].run();
            }
            self.carry();
            self.unsaved.lock().unwrap().pop_front();
            let end = self.net.nodes[GATEWAY].vat.now();
            self.net.nodes[HOST].spender()(STEP.mul_f64(self.stolen));
            if host.now() < end {
                host.run_until(end, 64);
            }
            self.net.nodes[HOST].spender()(end - host.now());
            if end >= self.next_tick {
                self.next_tick = self.next_tick + TICK;
                self.net.nodes.iter().for_each(|node| node.vat.tick());
            }
        }
    }

    fn carry(&mut self) {
        let nodes = [GATEWAY, THIRD, HOST].into_iter().filter({
            let cut_off = self.cut_off;
            move |&it| Some(it) != cut_off
        });
        for (from, to) in nodes.clone().flat_map(|from| nodes.clone().map(move |to| (from, to))) {
            while let Some(packet) = self.net.intercept(from, to) {
                self.net.deliver(&packet);
            }
        }
    }
}
